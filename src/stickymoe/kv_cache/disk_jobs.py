"""The jobs that `block_io` runs on I/O threads."""

import numpy as np

from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct

READ_BLOCKS, COPY_BLOCKS, WRITE_BLOCKS, DELETE_FILES, MEASURE_DISK = range(5)
# Values of `DiskJob.status`, besides 0 and the values of `errno`.
SHORT_TRANSFER, CHECKSUM_MISMATCH = -1, -2


class DiskJob(Struct):
    kind: int
    status: int


class CacheFiles(Struct):
    """The paths end with a zero byte. Each file has its layers of each block in turn."""

    directory: Pointer[np.uint8]
    head_path: Pointer[np.uint8]
    tail_path: Pointer[np.uint8]
    head_layer_count: int
    layer_count: int


class BlockRun(Struct):
    """The blocks `block_ids` of a pool that has the layers from `first_layer` to `end_layer`."""

    pool: Pointer[np.uint8]
    first_layer: int
    end_layer: int
    layer_bytes: int
    block_bytes: int
    block_ids: Pointer[np.int32]
    block_count: int


class BlockRead(DiskJob):
    """Reads and verifies the files' blocks from index `first_block` into `target`."""

    files: CacheFiles
    first_block: int
    target: BlockRun
    group_size: int
    """So many layers are read at once."""
    checksums: Pointer[np.uint64]
    """By [block of the run, layer of the model]."""
    vectors: Pointer[np.int64]
    """Room for `MAX_BUFFERS_PER_CALL` of `struct iovec`."""
    kv_lengths: Pointer[np.int64]
    """Each layer's element is increased by `token_count` once the layer is verified."""
    token_count: int
    pending_counts: Pointer[np.int64]
    """By layer, the jobs of one load that have yet to verify it. The last one reports it."""
    wakeup_fd: int
    """An eventfd that is written after each group of layers, or -1."""
    first_layer_ns: int
    last_layer_ns: int
    """Both are the monotonic times at which that layer was reported."""


class BlockCopy(DiskJob):
    """Copies `source` to the first blocks of `target`, and zeroes it after `token_count`."""

    source: BlockRun
    target: BlockRun
    token_count: int
    byte_positions: Pointer[np.uint8]


class BlockWrite(DiskJob):
    """Writes `source` to the files from index `first_block`, and then `trailer` after it."""

    files: CacheFiles
    first_block: int
    source: BlockRun
    token_count: int
    intact_count: Pointer[np.int64]
    """Only so many tokens reach the disk. Below `token_count`, the trailer is left out."""
    byte_positions: Pointer[np.uint8]
    buffer: Pointer[np.uint8]
    buffer_bytes: int
    trailer: Pointer[np.uint8]
    """Begins with the checksums by [block, layer], and ends with its own. The job adds both."""
    trailer_bytes: int
    vectors: Pointer[np.int64]


class FileDeletion(DiskJob):
    files: CacheFiles


class DiskMeasurement(DiskJob):
    directory: Pointer[np.uint8]
    statistics: Pointer[np.int64]
    """Room for a `struct statvfs`."""
