"""The spill file format: describes the jobs that use the files, and recovers them at a start.

A cache has two files, each in block order. Prefill starts once the small head file is read, and
its first layers hide the time to read the other.

    NAME.kvhead   block 0: first layers | block 1: first layers | ...
    NAME.kv       block 0: other layers | block 1: other layers | ... | trailer
    trailer       checksums by block and layer, manifest, padding, footer

A growing cache overwrites its last, partial block and its trailer. Nothing is synced: the
trailer states which checksums the KV of its tokens has, so any torn state is detected.

A cache with a shared prefix has a hole for those blocks. Its manifest names another pair of files
that has them, and no trailer.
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
from numpy.typing import NDArray

from stickymoe.kernels.kv_layout import BLOCK_SIZE, LAYOUT_VERSION, get_block_bytes
from stickymoe.kernels.memory import map_anonymous_pages
from stickymoe.kv_cache.block_mask import compute_byte_positions
from stickymoe.kv_cache.checksums import compute_checksum
from stickymoe.kv_cache.direct_io import (
    ALIGNMENT_BYTES,
    MAX_BUFFERS_PER_CALL,
    allocate_aligned_bytes,
)
from stickymoe.kv_cache.disk_jobs import (
    DELETE_FILES,
    MEASURE_DISK,
    READ_BLOCKS,
    WRITE_BLOCKS,
    BlockRead,
    BlockRun,
    BlockWrite,
    CacheFiles,
    DiskMeasurement,
    FileDeletion,
)
from stickymoe.kv_cache.entry import (
    PREFIX_FILE_TAG,
    CacheEntry,
    Checksums,
    LoadProgress,
    Pool,
    PrefixFile,
    SpillFile,
    TokenIds,
    count_blocks,
)
from stickymoe.kv_cache.provenance import Provenance
from stickymoe.model.config import ModelConfig
from stickymoe.native.pointer import Pointer, get_pointer

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 5
_HEAD_LAYER_FRACTION = 1 / 6
_SUFFIXES = ".kvhead", ".kv"
_FOOTER = struct.Struct("<IHHQ")  # format version, block count, trailer pages, trailer checksum
_MIN_READ_BYTES = 512 << 10
_WRITE_BUFFER_BYTES = 8 << 20
_STATVFS_WORDS = 32


class DamagedSpillError(OSError):
    """A spill file does not hold what was written to it."""


class _Manifest(msgspec.Struct):
    key: str
    token_ids: bytes
    provenance_tag: str
    fingerprint: str
    prefix_name: str = ""
    prefix_block_count: int = 0


def describe_blocks(
    pool: Pool, block_ids: Sequence[int] | NDArray[np.int32], first_layer: int = 0
) -> BlockRun:
    """`pool` begins with `first_layer`."""
    layer_count, block_count, block_bytes = pool.shape
    return BlockRun(
        pool=pool,
        first_layer=first_layer,
        end_layer=first_layer + layer_count,
        layer_bytes=block_count * block_bytes,
        block_bytes=block_bytes,
        block_ids=np.array(block_ids, np.int32),
        block_count=len(block_ids),
    )


class SpillStore:
    """`layer_groups` are the units of reading: single layers, unless their blocks are small."""

    def __init__(self, directory: Path, model_config: ModelConfig, fingerprint: str) -> None:
        self._directory = directory
        self._directory_path = _encode_path(str(directory))
        self._fingerprint = f"{fingerprint}/layout-{LAYOUT_VERSION}"
        self._layers = range(model_config.num_layers)
        self._block_bytes = get_block_bytes(model_config)
        self._head_layer_count = math.ceil(_HEAD_LAYER_FRACTION * len(self._layers))
        group_size = math.ceil(_MIN_READ_BYTES / self._block_bytes)
        self.layer_groups = [
            self._layers[first : first + group_size] for first in self._layers[::group_size]
        ]
        self.byte_positions = get_pointer(compute_byte_positions(model_config))
        self._write_buffer_bytes = max(_WRITE_BUFFER_BYTES, len(self._layers) * self._block_bytes)
        self._write_buffer = get_pointer(map_anonymous_pages(self._write_buffer_bytes))
        self._write_vectors = get_pointer(np.zeros(2, np.int64))

    def get_file_bytes(self, block_count: int) -> int:
        """Return an upper bound on the disk space of a cache whose key is under 1 KiB."""
        trailer_bytes_per_block = 4 * BLOCK_SIZE + 8 * len(self._layers)
        kv_bytes_per_block = len(self._layers) * self._block_bytes
        return block_count * (kv_bytes_per_block + trailer_bytes_per_block) + 2 * ALIGNMENT_BYTES

    def plan_write(
        self,
        file: SpillFile,
        source: BlockRun,
        key: str,
        token_ids: TokenIds,
        provenance_tag: str,
        intact_count: NDArray[np.int64],
    ) -> tuple[BlockWrite, Checksums]:
        """Describe the write of the last blocks of `token_ids`. One write runs at a time.

        The files end after them. The returned checksums are those of the whole cache afterwards.
        """
        block_count = count_blocks(len(token_ids))
        first_block = block_count - source.block_count
        manifest = _Manifest(key, token_ids.tobytes(), provenance_tag, self._fingerprint)
        if prefix := file.prefix:
            manifest.prefix_name = prefix.file.name
            manifest.prefix_block_count = file.first_own_block
        encoded = msgspec.msgpack.encode(manifest)
        offset = 8 * block_count * len(self._layers)
        page_count = math.ceil((offset + 4 + len(encoded) + _FOOTER.size) / ALIGNMENT_BYTES)
        trailer = allocate_aligned_bytes(page_count * ALIGNMENT_BYTES)
        checksums = trailer[:offset].view(np.uint64).reshape(block_count, len(self._layers))
        if first_block:
            checksums[:first_block] = file.checksums[:first_block]
        struct.pack_into(f"<I{len(encoded)}s", trailer.data, offset, len(encoded), encoded)
        _FOOTER.pack_into(trailer.data, -_FOOTER.size, _FORMAT_VERSION, block_count, page_count, 0)
        write = BlockWrite(
            kind=WRITE_BLOCKS,
            files=self._describe_files(file),
            first_block=first_block,
            source=source,
            token_count=len(token_ids),
            intact_count=intact_count,
            byte_positions=self.byte_positions,
            buffer=self._write_buffer,
            buffer_bytes=self._write_buffer_bytes,
            trailer=trailer,
            trailer_bytes=len(trailer),
            vectors=self._write_vectors,
        )
        return write, checksums

    def plan_read(
        self,
        file: SpillFile,
        first_block: int,
        target: BlockRun,
        progress: LoadProgress | None = None,
        token_count: int = 0,
        pending_counts: NDArray[np.int64] | None = None,
    ) -> BlockRead:
        """`progress` gets `token_count` for each verified layer. See `file.split_blocks`."""
        checksums = file.checksums[first_block : first_block + target.block_count]
        assert len(checksums) == target.block_count
        if file.prefix and first_block < file.first_own_block:
            file = file.prefix.file
        progress = progress or LoadProgress(np.zeros(len(self._layers), np.int64), -1)
        if pending_counts is None:
            pending_counts = np.ones(len(self._layers), np.int64)
        return BlockRead(
            kind=READ_BLOCKS,
            files=self._describe_files(file),
            first_block=first_block,
            target=target,
            group_size=len(self.layer_groups[0]),
            checksums=checksums,
            vectors=np.empty(2 * MAX_BUFFERS_PER_CALL, np.int64),
            kv_lengths=progress.kv_lengths,
            token_count=token_count,
            pending_counts=pending_counts,
            wakeup_fd=progress.wakeup_fd,
        )

    def plan_deletion(self, file: SpillFile) -> FileDeletion:
        return FileDeletion(kind=DELETE_FILES, files=self._describe_files(file))

    def plan_measurement(self) -> DiskMeasurement:
        statistics = np.zeros(_STATVFS_WORDS, np.int64)
        return DiskMeasurement(
            kind=MEASURE_DISK, directory=self._directory_path, statistics=statistics
        )

    def delete_files(self, name: str) -> None:
        """Blocks. It is for the times before and after the I/O threads."""
        for suffix in _SUFFIXES:
            try:
                (self._directory / (name + suffix)).unlink(missing_ok=True)
            except OSError as error:
                logger.warning("cannot delete a spill file", extra={"error": str(error)})

    def recover_entries(self, provenance: Provenance) -> list[CacheEntry]:
        """Return the caches that an earlier process left, oldest first. Delete unusable files."""
        entries, prefixes = [], dict[str, PrefixFile]()
        names = {path.stem for path in self._directory.glob("*.kv*")}
        prefix_names = {name for name in names if name.startswith(PREFIX_FILE_TAG)}
        for name in names - prefix_names:
            try:
                entries.append(self._recover_entry(name, provenance, prefixes))
            except (OSError, ValueError) as error:
                logger.info("spill file discarded", extra={"error": str(error)})
                self.delete_files(name)
        for name in prefix_names - prefixes.keys():
            self.delete_files(name)
        return sorted(entries, key=lambda entry: entry.last_used_s)

    def _describe_files(self, file: SpillFile) -> CacheFiles:
        head_path, tail_path = (
            _encode_path(f"{self._directory}/{file.name}{suffix}") for suffix in _SUFFIXES
        )
        return CacheFiles(
            directory=self._directory_path,
            head_path=head_path,
            tail_path=tail_path,
            head_layer_count=self._head_layer_count,
            layer_count=len(self._layers),
        )

    def _recover_entry(
        self, name: str, provenance: Provenance, prefixes: dict[str, PrefixFile]
    ) -> CacheEntry:
        head_path, path = (self._directory / (name + suffix) for suffix in _SUFFIXES)
        status = path.stat()
        trailer, block_count = _read_trailer(path, status.st_size)
        offset = 8 * block_count * len(self._layers)
        manifest_bytes = int.from_bytes(trailer[offset : offset + 4], "little")
        manifest = msgspec.msgpack.decode(trailer[offset + 4 :][:manifest_bytes], type=_Manifest)
        if manifest.fingerprint != self._fingerprint:
            raise DamagedSpillError(f"{path} has the fingerprint {manifest.fingerprint}")
        source_sites = provenance.parse_tag(manifest.provenance_tag)
        token_ids = np.frombuffer(manifest.token_ids, np.int32)
        shape = count_blocks(len(token_ids)), len(self._layers)
        checksums = np.frombuffer(trailer[:offset], np.uint64).reshape(shape)
        file = SpillFile(name, head_path.stat().st_size + status.st_size, len(token_ids), checksums)
        if prefix_name := manifest.prefix_name:
            prefix_count = manifest.prefix_block_count
            sizes = self.get_file_bytes(prefix_count), prefix_count * BLOCK_SIZE
            file.prefix = prefixes.setdefault(
                prefix_name, PrefixFile(SpillFile(prefix_name, *sizes))
            )
            file.size_bytes = self.get_file_bytes(max(block_count - prefix_count, 0))
        last_used_s = time.monotonic() - max(0.0, time.time() - status.st_mtime)
        return CacheEntry(
            manifest.key, token_ids, file=file, last_used_s=last_used_s, source_sites=source_sites
        )


def get_disk_sizes(measurement: DiskMeasurement) -> tuple[int, int]:
    """Return the total and the available bytes, from `f_frsize`, `f_blocks` and `f_bavail`."""
    statistics = measurement.statistics
    return statistics[1] * statistics[2], statistics[1] * statistics[4]


def _encode_path(path: str) -> Pointer[np.uint8]:
    return get_pointer(np.frombuffer(os.fsencode(path) + b"\0", np.uint8))


def _read_trailer(path: Path, file_bytes: int) -> tuple[bytes, int]:
    """Return the verified trailer, and its block count."""
    with path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        footer = os.pread(file.fileno(), _FOOTER.size, file_bytes - _FOOTER.size)
        version, block_count, page_count, checksum = _FOOTER.unpack(footer)
        if version != _FORMAT_VERSION or not page_count:
            raise DamagedSpillError(f"{path} has no footer of format version {_FORMAT_VERSION}")
        trailer_bytes = page_count * ALIGNMENT_BYTES
        trailer = os.pread(file.fileno(), trailer_bytes, file_bytes - trailer_bytes)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    pointer = get_pointer(np.frombuffer(trailer, np.uint8))
    if compute_checksum(pointer, len(trailer) - 8) != checksum:
        raise DamagedSpillError(f"checksum mismatch in the trailer of {path}")
    return trailer, block_count
