"""Checks that a restarted node deletes the spilled caches of deleted dialogues."""

import asyncio
import contextlib
import os
import re
from collections.abc import Iterable, Set
from pathlib import Path

from benchmarks.audit.probes import wait_until
from benchmarks.audit.record import Finding
from stickymoe.config.cluster_file import ClusterNode

PURGE_TIMEOUT_S = 30.0
# A spill file ends with a MessagePack manifest, which has 4 bytes per token and a few per block.
MAX_MANIFEST_BYTES = 256 << 10
MANIFEST_KEY_PATTERN = re.compile(rb"\xa3key(?:[\xa0-\xbf]|\xd9.)([\w/-]+)\xa9token_ids", re.DOTALL)


def read_spilled_keys(data_directory: Path) -> set[str]:
    keys: set[str] = set()
    for path in data_directory.glob("kv-cache/*.kv"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - MAX_MANIFEST_BYTES))
            keys.update(key.decode() for key in MANIFEST_KEY_PATTERN.findall(file.read()))
    return keys


async def find_spilled_caches(
    nodes: Iterable[ClusterNode], dialogue_keys: Set[str]
) -> list[tuple[str, str]]:
    """Return a (dialogue key, node name) pair for each cache of `dialogue_keys`."""
    return [
        (key, node.name)
        for node in nodes
        for key in dialogue_keys & await asyncio.to_thread(read_spilled_keys, Path(node.data_dir))
    ]


async def check_caches_are_purged(
    nodes: list[ClusterNode], deleted_keys: Set[str]
) -> list[Finding]:
    """`nodes` have restarted since the deletions."""
    caches: list[tuple[str, str]] = []

    async def are_purged() -> bool:
        caches[:] = await find_spilled_caches(nodes, deleted_keys)
        return not caches

    await wait_until(are_purged, PURGE_TIMEOUT_S)
    return [
        Finding("not_purged", key, f"{node} has its cache {PURGE_TIMEOUT_S:g} s after a restart")
        for key, node in caches
    ]
