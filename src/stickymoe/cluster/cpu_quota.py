"""The CPU time that a container or a systemd unit allows, which the affinity set does not show."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

# Both versions give a quota and a period. "max" or -1 means no quota.
_V1_FILE_NAMES = "cpu.cfs_quota_us", "cpu.cfs_period_us"
_V2_FILE_NAMES = ("cpu.max",)


def read_cpu_quota(root: Path = Path("/")) -> float:
    """Return the lowest quota of this process's cgroup and its ancestors, in cores, or infinity."""
    quotas = [math.inf]
    for directory, file_names in _iterate_cgroups(root):
        with contextlib.suppress(OSError, ValueError):
            text = " ".join((directory / name).read_text() for name in file_names)
            quota_us, period_us = map(int, text.split())
            quotas.append(quota_us / period_us if quota_us > 0 else math.inf)
    return min(quotas)


def _iterate_cgroups(root: Path) -> Iterator[tuple[Path, tuple[str, ...]]]:
    """A container may have its own cgroup at the mount point, which is among the ancestors."""
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or "cpu" in controllers.split(","):
                own_path = PurePosixPath(path.lstrip("/"))
                file_names = _V1_FILE_NAMES if controllers else _V2_FILE_NAMES
                for ancestor in (own_path, *own_path.parents):
                    yield root / "sys/fs/cgroup" / controllers / ancestor, file_names
