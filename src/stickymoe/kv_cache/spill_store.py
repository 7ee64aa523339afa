"""The spill file format. Every method blocks, and is called from an I/O thread.

One file holds one cache:

    block 0: layer 0, layer 1, ... | block 1: layer 0, ... | manifest, padding, footer

A growing cache overwrites its last, partial block and its manifest. Nothing is synced: the
manifest states which checksums the KV of its tokens has, so any torn state is detected.
"""

import logging
import math
import os
import struct
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from stickymoe.kernels.kv_layout import BLOCK_SIZE, LAYOUT_VERSION, get_block_bytes
from stickymoe.kv_cache.direct_io import (
    ALIGNMENT_BYTES,
    map_anonymous_pages,
    open_uncached,
    transfer_buffers,
)
from stickymoe.kv_cache.entry import CacheEntry, Checksums, Pool, SpillFile, TokenIds, count_blocks
from stickymoe.model.config import ModelConfig

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 1
_SUFFIX = ".kv"
_FOOTER = struct.Struct("<IIQ")  # format version, manifest bytes, manifest checksum
_MAX_MANIFEST_BYTES = 4 << 20
_MIN_READ_BYTES = 256 << 10


class DamagedSpillError(OSError):
    """A spill file does not hold what was written to it."""


class _Manifest(msgspec.Struct):
    fingerprint: str
    key: str
    token_ids: bytes
    checksums: bytes


class SpillStore:
    """`layer_groups` are the units of reloading: single layers, unless their blocks are small."""

    def __init__(self, directory: Path, model_config: ModelConfig, fingerprint: str) -> None:
        self._directory = directory
        self._fingerprint = f"{fingerprint}/layout-{LAYOUT_VERSION}"
        self._layers = range(model_config.num_layers)
        self._block_bytes = get_block_bytes(model_config)
        self._stride_bytes = self._block_bytes * len(self._layers)
        group_size = math.ceil(_MIN_READ_BYTES / self._block_bytes)
        self.layer_groups = [
            self._layers[first : first + group_size] for first in self._layers[::group_size]
        ]

    def get_file_bytes(self, block_count: int) -> int:
        """Return an upper bound on the disk space of a cache whose key is under 1 KiB."""
        manifest_bytes_per_block = 4 * BLOCK_SIZE + 8 * len(self._layers)
        return block_count * (self._stride_bytes + manifest_bytes_per_block) + 2 * ALIGNMENT_BYTES

    def write_blocks(
        self, file: SpillFile, first_block: int, pool: Pool, block_ids: Sequence[int]
    ) -> Checksums:
        """Write `block_ids` from index `first_block`, and return the whole file's checksums."""
        buffers = _get_buffers(pool, block_ids)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with open_uncached(self._get_path(file), os.O_WRONLY | os.O_CREAT) as descriptor:
            transfer_buffers(os.pwritev, descriptor, buffers, first_block * self._stride_bytes)
        checksums = np.append(file.checksums[:first_block], _compute_checksums(buffers))
        return checksums.reshape(-1, len(self._layers))

    def write_manifest(self, file: SpillFile, key: str, token_ids: TokenIds) -> None:
        """End the file after the blocks of `token_ids`, which makes it recoverable."""
        block_count = count_blocks(len(token_ids))
        checksums = file.checksums[:block_count].tobytes()
        manifest = _Manifest(self._fingerprint, key, token_ids.tobytes(), checksums)
        encoded = msgspec.msgpack.encode(manifest)
        buffer = _allocate_trailer(len(encoded))
        buffer[: len(encoded)] = encoded
        checksum = xxhash.xxh3_64_intdigest(encoded)
        buffer[-_FOOTER.size :] = _FOOTER.pack(_FORMAT_VERSION, len(encoded), checksum)
        offset = block_count * self._stride_bytes
        with open_uncached(self._get_path(file), os.O_WRONLY) as descriptor:
            transfer_buffers(os.pwritev, descriptor, [buffer], offset)
            os.ftruncate(descriptor, offset + len(buffer))

    def read_blocks(
        self, file: SpillFile, first_block: int, pool: Pool, block_ids: Sequence[int], layers: range
    ) -> None:
        """Read and verify a run of blocks into `pool`, which has only `layers`. Raises OSError."""
        buffers = _get_buffers(pool, block_ids)
        run_length = len(buffers) if layers == self._layers else len(layers)
        offset = first_block * self._stride_bytes + layers.start * self._block_bytes
        with open_uncached(self._get_path(file), os.O_RDONLY) as descriptor:
            for start in range(0, len(buffers), run_length):
                transfer_buffers(os.preadv, descriptor, buffers[start : start + run_length], offset)
                offset += self._stride_bytes
        expected = file.checksums[first_block : first_block + len(block_ids), layers]
        if not np.array_equal(_compute_checksums(buffers), expected.ravel()):
            raise DamagedSpillError(f"checksum mismatch in {layers} of {self._get_path(file)}")

    def delete_file(self, file: SpillFile) -> None:
        try:
            self._get_path(file).unlink(missing_ok=True)
        except OSError as error:
            logger.warning("cannot delete a spill file", extra={"error": str(error)})

    def recover_entries(self) -> list[CacheEntry]:
        """Return the caches that an earlier process left, oldest first. Delete unusable files."""
        entries = []
        for path in self._directory.glob(f"*{_SUFFIX}"):
            try:
                entries.append(self._recover_entry(path))
            except (OSError, ValueError) as error:
                logger.info("spill file discarded", extra={"error": str(error)})
                self.delete_file(SpillFile(path.stem))
        return sorted(entries, key=lambda entry: entry.last_used_s)

    def _recover_entry(self, path: Path) -> CacheEntry:
        status = path.stat()
        manifest = _read_manifest(path, status.st_size)
        if manifest.fingerprint != self._fingerprint:
            raise DamagedSpillError(f"{path} has the fingerprint {manifest.fingerprint}")
        token_ids = np.frombuffer(manifest.token_ids, np.int32)
        shape = count_blocks(len(token_ids)), len(self._layers)
        checksums = np.frombuffer(manifest.checksums, np.uint64).reshape(shape)
        file = SpillFile(path.stem, status.st_size, len(token_ids), checksums)
        last_used_s = time.monotonic() - max(0.0, time.time() - status.st_mtime)
        return CacheEntry(manifest.key, token_ids, file=file, last_used_s=last_used_s)

    def _get_path(self, file: SpillFile) -> Path:
        return self._directory / (file.name + _SUFFIX)


def _get_buffers(pool: Pool, block_ids: Sequence[int]) -> list[memoryview]:
    memory, layers = pool.reshape(-1).data, range(len(pool))
    layer_bytes, block_bytes = pool[0].size, pool.shape[2]
    starts = (layer * layer_bytes + block * block_bytes for block in block_ids for layer in layers)
    return [memory[start : start + block_bytes] for start in starts]


def _compute_checksums(buffers: Sequence[memoryview]) -> Checksums:
    # Unlike `map`, a comprehension lets the event loop's thread take the GIL between buffers.
    return np.array([xxhash.xxh3_64_intdigest(buffer) for buffer in buffers], np.uint64)


def _allocate_trailer(manifest_bytes: int) -> memoryview:
    page_count = math.ceil((manifest_bytes + _FOOTER.size) / ALIGNMENT_BYTES)
    return map_anonymous_pages(page_count * ALIGNMENT_BYTES).data


def _read_manifest(path: Path, file_bytes: int) -> _Manifest:
    with open_uncached(path, os.O_RDONLY) as descriptor:
        buffer = _allocate_trailer(0)
        transfer_buffers(os.preadv, descriptor, [buffer], file_bytes - len(buffer))
        version, manifest_bytes, checksum = _FOOTER.unpack(buffer[-_FOOTER.size :])
        if version != _FORMAT_VERSION or manifest_bytes > _MAX_MANIFEST_BYTES:
            raise DamagedSpillError(f"{path} has no footer of format version {_FORMAT_VERSION}")
        buffer = _allocate_trailer(manifest_bytes)
        transfer_buffers(os.preadv, descriptor, [buffer], file_bytes - len(buffer))
    if xxhash.xxh3_64_intdigest(buffer[:manifest_bytes]) != checksum:
        raise DamagedSpillError(f"checksum mismatch in the manifest of {path}")
    return msgspec.msgpack.decode(buffer[:manifest_bytes], type=_Manifest)
