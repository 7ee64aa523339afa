"""The spill file format. Every method that does I/O blocks, and is called from an I/O thread.

A cache has two files, each in block order. Prefill starts once the small head file is read, and
its first layers hide the time to read the other.

    NAME.kvhead   block 0: first layers | block 1: first layers | ...
    NAME.kv       block 0: other layers | block 1: other layers | ... | manifest, padding, footer

A growing cache overwrites its last, partial block and its manifest. Nothing is synced: the
manifest states which checksums the KV of its tokens has, so any torn state is detected.
"""

import logging
import math
import os
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from stickymoe.kernels.kv_layout import BLOCK_SIZE, LAYOUT_VERSION, get_block_bytes
from stickymoe.kv_cache.block_io import BlockRead, SegmentFile, compute_checksums
from stickymoe.kv_cache.block_mask import BlockMask
from stickymoe.kv_cache.direct_io import (
    ALIGNMENT_BYTES,
    MAX_BUFFERS_PER_CALL,
    map_anonymous_pages,
    open_uncached,
    transfer_buffers,
)
from stickymoe.kv_cache.entry import (
    CacheEntry,
    Checksums,
    LoadProgress,
    Pool,
    SpillFile,
    TokenIds,
    count_blocks,
)
from stickymoe.model.config import ModelConfig
from stickymoe.native.pointer import get_pointer

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 4
_HEAD_LAYER_FRACTION = 1 / 6
_FOOTER = struct.Struct("<IIQ")  # format version, manifest bytes, manifest checksum
_MAX_MANIFEST_BYTES = 4 << 20
_MIN_READ_BYTES = 256 << 10
_WRITE_BUFFER_BYTES = 8 << 20


class DamagedSpillError(OSError):
    """A spill file does not hold what was written to it."""


class _Manifest(msgspec.Struct):
    fingerprint: str
    key: str
    token_ids: bytes
    checksums: bytes
    epoch: str = ""


class _Segment(NamedTuple):
    """The layers in one of a cache's files."""

    suffix: str
    layers: range


class SpillStore:
    """`layer_groups` are the units of reading: single layers, unless their blocks are small."""

    def __init__(self, directory: Path, model_config: ModelConfig, fingerprint: str) -> None:
        self._directory = directory
        self._fingerprint = f"{fingerprint}/layout-{LAYOUT_VERSION}"
        self._layers = range(model_config.num_layers)
        self._block_bytes = get_block_bytes(model_config)
        head_layer_count = math.ceil(_HEAD_LAYER_FRACTION * len(self._layers))
        self._head = _Segment(".kvhead", self._layers[:head_layer_count])
        self._tail = _Segment(".kv", self._layers[head_layer_count:])
        self._segments = self._head, self._tail
        group_size = math.ceil(_MIN_READ_BYTES / self._block_bytes)
        self.layer_groups = [
            self._layers[first : first + group_size] for first in self._layers[::group_size]
        ]
        self._mask = BlockMask(model_config)
        buffer_bytes = max(_WRITE_BUFFER_BYTES, len(self._layers) * self._block_bytes)
        self._write_buffer = map_anonymous_pages(buffer_bytes)

    def get_file_bytes(self, block_count: int) -> int:
        """Return an upper bound on the disk space of a cache whose key is under 1 KiB."""
        manifest_bytes_per_block = 4 * BLOCK_SIZE + 8 * len(self._layers)
        kv_bytes_per_block = len(self._layers) * self._block_bytes
        return block_count * (kv_bytes_per_block + manifest_bytes_per_block) + 2 * ALIGNMENT_BYTES

    def write_blocks(
        self,
        file: SpillFile,
        first_block: int,
        pool: Pool,
        block_ids: Sequence[int],
        get_token_count: Callable[[], int],
    ) -> Checksums:
        """Write `block_ids` from index `first_block`, and return the whole cache's checksums.

        Only the KV of the first `get_token_count()` tokens reaches the disk. Another thread must
        lower that count before it reuses a block. One write runs at a time.
        """
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        checksums = np.zeros((first_block + len(block_ids), len(self._layers)), np.uint64)
        if first_block:
            checksums[:first_block] = file.checksums[:first_block]
        for segment in self._segments:
            layers = slice(segment.layers.start, segment.layers.stop)
            runs = self._copy_runs(first_block, pool[layers], block_ids, get_token_count)
            path = self._get_path(file, segment)
            with open_uncached(path, os.O_WRONLY | os.O_CREAT) as descriptor:
                for start, blocks in runs:
                    offset = self._get_offset(segment, start)
                    transfer_buffers(os.pwritev, descriptor, [blocks.reshape(-1).data], offset)
                    written = np.empty(blocks.shape[:2], np.uint64)
                    compute_checksums(
                        get_pointer(blocks), self._block_bytes, written.size, get_pointer(written)
                    )
                    checksums[start:, layers][: len(blocks)] = written
        return checksums

    def write_manifest(self, file: SpillFile, key: str, token_ids: TokenIds, epoch: str) -> None:
        """End both files after the blocks of `token_ids`, which makes the cache recoverable."""
        block_count = count_blocks(len(token_ids))
        checksums = file.checksums[:block_count].tobytes()
        manifest = _Manifest(self._fingerprint, key, token_ids.tobytes(), checksums, epoch)
        encoded = msgspec.msgpack.encode(manifest)
        buffer = _allocate_trailer(len(encoded))
        buffer[: len(encoded)] = encoded
        checksum = xxhash.xxh3_64_intdigest(encoded)
        buffer[-_FOOTER.size :] = _FOOTER.pack(_FORMAT_VERSION, len(encoded), checksum)
        offset = self._get_offset(self._tail, block_count)
        with open_uncached(self._get_path(file, self._tail), os.O_WRONLY) as descriptor:
            transfer_buffers(os.pwritev, descriptor, [buffer], offset)
            os.ftruncate(descriptor, offset + len(buffer))
        os.truncate(self._get_path(file, self._head), self._get_offset(self._head, block_count))

    def plan_read(
        self,
        file: SpillFile,
        first_block: int,
        pool: Pool,
        block_ids: Sequence[int],
        layers: range,
        progress: LoadProgress | None = None,
        token_count: int = 0,
    ) -> BlockRead:
        """Describe the read of a run of blocks into `pool`, which has only `layers`.

        `progress` gets `token_count` for each verified layer, in order.
        """
        checksums = file.checksums[first_block : first_block + len(block_ids)]
        assert len(checksums) == len(block_ids)
        progress = progress or LoadProgress(np.zeros(len(self._layers), np.int64), -1)
        return BlockRead(
            head=self._describe_file(file, self._head),
            tail=self._describe_file(file, self._tail),
            first_layer=layers.start,
            end_layer=layers.stop,
            group_size=len(self.layer_groups[0]),
            first_block=first_block,
            block_count=len(block_ids),
            checksums=checksums,
            pool=pool,
            layer_bytes=pool.shape[1] * self._block_bytes,
            block_bytes=self._block_bytes,
            block_ids=np.array(block_ids, np.int32),
            vectors=np.empty(2 * MAX_BUFFERS_PER_CALL, np.int64),
            kv_lengths=progress.kv_lengths,
            token_count=token_count,
            wakeup_fd=progress.wakeup_fd,
        )

    def delete_file(self, file: SpillFile) -> bool:
        """Return whether both files are gone."""
        is_deleted = True
        for segment in self._segments:
            try:
                self._get_path(file, segment).unlink(missing_ok=True)
            except OSError as error:
                logger.warning("cannot delete a spill file", extra={"error": str(error)})
                is_deleted = False
        return is_deleted

    def recover_entries(self, epoch: str) -> list[CacheEntry]:
        """Return the caches that an earlier process left, oldest first. Delete unusable files."""
        entries = []
        for name in {path.stem for path in self._directory.glob("*.kv*")}:
            try:
                entries.append(self._recover_entry(SpillFile(name), epoch))
            except (OSError, ValueError) as error:
                logger.info("spill file discarded", extra={"error": str(error)})
                self.delete_file(SpillFile(name))
        return sorted(entries, key=lambda entry: entry.last_used_s)

    def _copy_runs(
        self,
        first_block: int,
        pool: Pool,
        block_ids: Sequence[int],
        get_token_count: Callable[[], int],
    ) -> Iterator[tuple[int, Pool]]:
        """Yield each run's first block index, and its copy [block, layer, bytes] in the buffer."""
        if not len(pool):
            return
        layer_count, pool_block_count, block_bytes = pool.shape
        run_length = len(self._write_buffer) // (layer_count * block_bytes)
        for index in range(0, len(block_ids), run_length):
            run_ids = block_ids[index : index + run_length]
            rows = np.add.outer(run_ids, np.arange(layer_count) * pool_block_count)
            blocks = self._write_buffer[: rows.size * block_bytes].reshape(*rows.shape, block_bytes)
            # The default mode copies through a temporary array.
            pool.reshape(-1, block_bytes).take(rows, axis=0, out=blocks, mode="clip")
            # Read after the copy, the count excludes every block that was reused before its end.
            token_count = get_token_count() - (first_block + index) * BLOCK_SIZE
            if token_count <= 0:
                return
            blocks = blocks[: count_blocks(token_count)]
            self._mask.zero_unused_positions(blocks.swapaxes(0, 1), token_count)
            yield first_block + index, blocks

    def _describe_file(self, file: SpillFile, segment: _Segment) -> SegmentFile:
        path = np.frombuffer(bytes(self._get_path(file, segment)) + b"\0", np.uint8)
        return SegmentFile(
            path=path, first_layer=segment.layers.start, end_layer=segment.layers.stop
        )

    def _recover_entry(self, file: SpillFile, epoch: str) -> CacheEntry:
        head_path, path = (self._get_path(file, segment) for segment in self._segments)
        status = path.stat()
        manifest = _read_manifest(path, status.st_size)
        if manifest.fingerprint != self._fingerprint:
            raise DamagedSpillError(f"{path} has the fingerprint {manifest.fingerprint}")
        if manifest.epoch != epoch:
            raise DamagedSpillError(f"{path} has the cache epoch {manifest.epoch!r}, not {epoch!r}")
        token_ids = np.frombuffer(manifest.token_ids, np.int32)
        shape = count_blocks(len(token_ids)), len(self._layers)
        checksums = np.frombuffer(manifest.checksums, np.uint64).reshape(shape)
        file = SpillFile(
            file.name, head_path.stat().st_size + status.st_size, len(token_ids), checksums
        )
        last_used_s = time.monotonic() - max(0.0, time.time() - status.st_mtime)
        return CacheEntry(manifest.key, token_ids, file=file, last_used_s=last_used_s)

    def _get_path(self, file: SpillFile, segment: _Segment) -> Path:
        return self._directory / (file.name + segment.suffix)

    def _get_offset(self, segment: _Segment, block_index: int) -> int:
        return block_index * len(segment.layers) * self._block_bytes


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
