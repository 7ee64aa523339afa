"""Restarts a site on a copy of the compiled-kernel cache in which bits are flipped."""

import os
import random
import shutil
import struct
import tempfile
from collections.abc import Sequence
from pathlib import Path
from unittest.mock import patch

from benchmarks.audit.probes import ProbeRound
from benchmarks.audit.record import Fault
from stickymoe.native.cache_files import get_cache_directory

KERNEL_DAMAGE_ACTION = "corrupt_kernels"
# A coefficient of the exponential's polynomial. Changing it alters replies without a crash.
KERNEL_CONSTANT = struct.pack("f", 0.33984375)
DAMAGED_CONSTANT = struct.pack("f", 0.46484375)
PROBE_COUNT = 48


def plan_kernel_cache_rounds(_rng: random.Random) -> list[list[Fault]]:
    return [[Fault(KERNEL_DAMAGE_ACTION, "expert", phase)] for phase in ("constant", "any_byte")]


class KernelCacheRound(ProbeRound):
    """The check is the audit's comparison of every reply with the reference."""

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        cluster = self.injector.cluster
        site = self.rng.choice(cluster.sites)
        with self.record_fault(fault, site), tempfile.TemporaryDirectory() as directory:
            shutil.copytree(get_cache_directory() / "kernels", Path(directory, "kernels"))
            for path in sorted(Path(directory).rglob("*.nbc")):
                self._corrupt_file(path, fault.phase)
            Path(directory, "models").symlink_to(get_cache_directory() / "models")
            with patch.dict(os.environ, STICKYMOE_CACHE_DIR=directory):
                await cluster.restart(site)
            await self.check_nodes_are_ready("after a start with damaged kernels")
            await self.start_probes(PROBE_COUNT)
            await cluster.restart(site)

    def _corrupt_file(self, path: Path, phase: str) -> None:
        original = path.read_bytes()
        if phase == "constant":
            data = original.replace(KERNEL_CONSTANT, DAMAGED_CONSTANT, 1)
        else:
            data = bytearray(original)
            data[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
        path.write_bytes(data)
        self.coverage[f"kernel files with damage in {phase}"] += data != original
