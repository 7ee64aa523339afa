"""Searches the files of running nodes for the text, token ids and KV of deleted dialogues."""

import asyncio
import contextlib
import os
import re
import time
from collections.abc import Iterable, Iterator, Sequence, Set
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.audit.conversation_checker import convert_user_deletions, list_deleted_conversations
from benchmarks.audit.disks import MESSAGE_MARKER_PATTERN, list_deleted_keys
from benchmarks.audit.record import Finding, Operation
from benchmarks.audit.stored_text import append_decompressed_text
from stickymoe.config.cluster_file import ClusterNode

PURGE_TIMEOUT_S = 30.0
SCAN_INTERVAL_S = 0.5
# A spill file ends with a MessagePack manifest, which has 4 bytes per token and a few per block.
MAX_MANIFEST_FRACTION = 0.01
MAX_TRAILER_BYTES = 8192
MANIFEST_KEY_PATTERN = re.compile(rb"\xa3key(?:[\xa0-\xbf]|\xd9.)([\w/-]+)\xa9token_ids", re.DOTALL)
# A KV chunk is four 64-bit words, which hold values of eight positions.
CHUNK_HASH_FACTORS = np.random.default_rng(0).integers(
    1 << 63, size=4, dtype=np.uint64
) | np.uint64(1)


class Residue(NamedTuple):
    key: str
    node: ClusterNode
    path: Path


def read_keys(path: Path) -> set[str]:
    """Return the keys of the dialogues and conversations whose text or token ids are in a file."""
    with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
        if path.suffix in (".kv", ".kvhead"):
            kv_bytes = int(os.fstat(file.fileno()).st_size * (1 - MAX_MANIFEST_FRACTION))
            file.seek(max(0, kv_bytes - MAX_TRAILER_BYTES))
        data = append_decompressed_text(file.read())
        # Without their zero bytes, a synthetic model's token ids of any width equal the text.
        markers = MESSAGE_MARKER_PATTERN.findall(data.translate(None, b"\0"))
        return {
            key.decode() for key in (*map(b"/".join, markers), *MANIFEST_KEY_PATTERN.findall(data))
        }
    return set()


async def find_residue(
    nodes: Iterable[ClusterNode], keys: Set[str] | None = None, file_pattern: str = "*"
) -> list[Residue]:
    """Return the files that hold any of `keys`, or with None, any key."""

    def scan_files() -> Iterator[Residue]:
        for node in nodes:
            for path in Path(node.data_dir).rglob(file_pattern):
                yield from (Residue(key, node, path) for key in read_keys(path))

    residue = await asyncio.to_thread(list, scan_files())
    return [item for item in residue if keys is None or item.key in keys]


async def check_purge(
    nodes: Sequence[ClusterNode],
    operations: Sequence[Operation],
    context: str,
    timeout_s: float = PURGE_TIMEOUT_S,
) -> list[Finding]:
    """`nodes` are running and connected, so they must purge all that `operations` have deleted."""
    deadline = time.monotonic() + timeout_s
    keys = list_deleted_keys(convert_user_deletions(operations))
    keys |= list_deleted_conversations(operations)
    while True:
        is_last_scan = time.monotonic() >= deadline
        residue = await find_residue(nodes, keys)
        if is_last_scan or not residue:
            return [
                Finding(
                    "not_purged", key, f"in {path.name} at {node.name}, {timeout_s:g} s {context}"
                )
                for key, node, path in residue
            ]
        await asyncio.sleep(SCAN_INTERVAL_S)


def read_kv_chunks(path: Path) -> set[int]:
    """Return the hashes of a spill file's 32-byte chunks, except those of padding."""
    with contextlib.suppress(FileNotFoundError):
        data = path.read_bytes()
        words = np.frombuffer(data, np.uint64, len(data) // 32 * 4).reshape(-1, 4)
        return set((words[np.diff(words).all(axis=1)] @ CHUNK_HASH_FACTORS).tolist())
    return set()


def find_kv_chunks(nodes: Iterable[ClusterNode], chunks: Set[int], min_mtime_s: float) -> set[int]:
    """Return those of `chunks` that are in any spill file written since `min_mtime_s`."""
    found_chunks: set[int] = set()
    for node in nodes:
        for path in Path(node.data_dir).rglob("*.kv"):
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_mtime >= min_mtime_s:
                    found_chunks |= read_kv_chunks(path) & chunks
    return found_chunks
