"""Kernels that checksum KV blocks, and read them from a spill file (journal/kv-spill.md).

A reload never needs the GIL. In Python, each system call and each finished layer
would wait for a busy event loop to release it.
"""

import fcntl
import os

import numpy as np

from stickymoe.kv_cache.direct_io import MAX_BUFFERS_PER_CALL
from stickymoe.model.hashing import GOLDEN_GAMMA
from stickymoe.native.atomic import fetch_and_add
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import declare_function, eventfd_write
from stickymoe.native.pointer import Pointer, cast_pointer, get_address
from stickymoe.native.struct import Struct

READ_INTACT, READ_FAILED, READ_MISMATCHED = range(3)

_open = declare_function("open")
_close = declare_function("close")
_fcntl = declare_function("fcntl")
_read = declare_function("read")
_write = declare_function("write")
_preadv = declare_function("preadv")
_posix_fadvise = declare_function("posix_fadvise")
_OPEN_FLAGS = os.O_RDONLY | os.O_CLOEXEC
_F_SETFL, _O_DIRECT, _FADV_DONTNEED = fcntl.F_SETFL, os.O_DIRECT, os.POSIX_FADV_DONTNEED
_KEY_STEP, _LOW_HALF, _HALF_BITS = np.uint64(GOLDEN_GAMMA), np.uint64(2**32 - 1), np.uint64(32)


class SegmentFile(Struct):
    """A file with the layers from `first_layer` to `end_layer` of each block in turn."""

    path: Pointer[np.uint8]
    first_layer: int
    end_layer: int


class BlockRead(Struct):
    """Reads the layers from `first_layer` to `end_layer` of a run of blocks into `pool`."""

    head: SegmentFile
    tail: SegmentFile
    first_layer: int
    end_layer: int
    group_size: int
    """So many layers are read at once."""
    first_block: int
    block_count: int
    checksums: Pointer[np.uint64]
    """By [block of the run, layer of the model]."""
    pool: Pointer[np.uint8]
    """Begins with `first_layer`."""
    layer_bytes: int
    block_bytes: int
    block_ids: Pointer[np.int32]
    vectors: Pointer[np.int64]
    """Room for `MAX_BUFFERS_PER_CALL` of `struct iovec`."""
    kv_lengths: Pointer[np.int64]
    """Each layer's element is increased by `token_count` once the layer is verified."""
    token_count: int
    wakeup_fd: int
    """An eventfd that is written after each group of layers, or -1."""
    status: int
    """One of the `READ_` constants, once the read has ended."""


@kernel
def _compute_checksum(block: Pointer[np.uint8], byte_count: int) -> np.uint64:
    """Sum the product of each keyed word's halves, and the word with its halves swapped.

    The key depends on the word's index. No change to one half of a word can cancel out.
    """
    words, total = cast_pointer(block, np.uint64), np.uint64(0)
    key = _KEY_STEP
    for index in range(byte_count // 8):
        word = words[index]
        keyed = word ^ key
        total += (keyed & _LOW_HALF) * (keyed >> _HALF_BITS)
        total += (word << _HALF_BITS) | (word >> _HALF_BITS)
        key += _KEY_STEP
    return total


@kernel
def compute_checksums(
    blocks: Pointer[np.uint8], block_bytes: int, block_count: int, checksums: Pointer[np.uint64]
) -> None:
    for index in range(block_count):
        checksums[index] = _compute_checksum(blocks + index * block_bytes, block_bytes)


@kernel
def _get_block(read: BlockRead, block_index: int, layer: int) -> Pointer[np.uint8]:
    offset: int = read.block_ids[block_index] * read.block_bytes
    return read.pool + ((layer - read.first_layer) * read.layer_bytes + offset)


@kernel
def _read_vectors(read: BlockRead, descriptor: int, vector_count: int, offset: int) -> bool:
    byte_count = vector_count * read.block_bytes
    if _preadv(descriptor, read.vectors, vector_count, offset) == byte_count:
        return True
    _fcntl(descriptor, _F_SETFL, 0)  # The device may need a coarser alignment for O_DIRECT.
    return _preadv(descriptor, read.vectors, vector_count, offset) == byte_count


@kernel
def _read_group(
    read: BlockRead, file: SegmentFile, descriptor: int, first_layer: int, end_layer: int
) -> bool:
    """Use one system call for each range that is contiguous in the file."""
    vector_count = first_row = 0
    for block_index in range(read.block_count):
        block_row = (read.first_block + block_index) * (file.end_layer - file.first_layer)
        for layer in range(first_layer, end_layer):
            row = block_row + layer - file.first_layer
            is_full = vector_count == MAX_BUFFERS_PER_CALL
            if vector_count and (is_full or row != first_row + vector_count):
                if not _read_vectors(read, descriptor, vector_count, first_row * read.block_bytes):
                    return False
                vector_count = 0
            first_row = row - vector_count
            read.vectors[2 * vector_count] = get_address(_get_block(read, block_index, layer))
            read.vectors[2 * vector_count + 1] = read.block_bytes
            vector_count += 1
    return _read_vectors(read, descriptor, vector_count, first_row * read.block_bytes)


@kernel
def _read_segment(read: BlockRead, file: SegmentFile, descriptor: int) -> int:
    end_layer = min(read.end_layer, file.end_layer)
    for first_layer in range(max(read.first_layer, file.first_layer), end_layer, read.group_size):
        group_end = min(first_layer + read.group_size, end_layer)
        if not _read_group(read, file, descriptor, first_layer, group_end):
            return READ_FAILED
        for layer in range(first_layer, group_end):
            for index in range(read.block_count):
                checksum = _compute_checksum(_get_block(read, index, layer), read.block_bytes)
                if checksum != read.checksums[index * read.tail.end_layer + layer]:
                    return READ_MISMATCHED
            fetch_and_add(read.kv_lengths + layer, read.token_count)
        if read.wakeup_fd >= 0:
            eventfd_write(read.wakeup_fd, 1)
    return READ_INTACT


@kernel
def _read_file(read: BlockRead, file: SegmentFile) -> int:
    if max(read.first_layer, file.first_layer) >= min(read.end_layer, file.end_layer):
        return READ_INTACT
    descriptor = _open(file.path, _OPEN_FLAGS)
    if descriptor < 0:
        return READ_FAILED
    _fcntl(descriptor, _F_SETFL, _O_DIRECT)
    status = _read_segment(read, file, descriptor)
    _posix_fadvise(descriptor, 0, 0, _FADV_DONTNEED)  # Without O_DIRECT, the pages were cached.
    _close(descriptor)
    return status


@kernel
def serve_block_reads(request_fd: int, result_fd: int, address: Pointer[np.int64]) -> None:
    """Run each `BlockRead` whose address `request_fd` gives, and write that to `result_fd`."""
    byte_count = -1
    while byte_count != 0:
        byte_count = _read(request_fd, address, 8)
        if byte_count > 0:  # A signal interrupts the call.
            read = cast_pointer(address[0], BlockRead)[0]
            read.status = _read_file(read, read.head)
            if read.status == READ_INTACT:
                read.status = _read_file(read, read.tail)
            _write(result_fd, address, 8)
