"""Kernels that read, write and delete spill files, and copy blocks (journal/kv-spill.md).

They never need the GIL. In Python, each system call and each finished layer would wait for a busy
event loop to release it. Functions that do I/O return a `DiskJob.status`.
"""

import errno
import fcntl
import os

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.block_mask import zero_block_tail
from stickymoe.kv_cache.checksums import compute_checksum
from stickymoe.kv_cache.direct_io import MAX_BUFFERS_PER_CALL
from stickymoe.kv_cache.disk_jobs import (
    CHECKSUM_MISMATCH,
    COPY_BLOCKS,
    DELETE_FILES,
    READ_BLOCKS,
    SHORT_TRANSFER,
    WRITE_BLOCKS,
    BlockCopy,
    BlockRead,
    BlockRun,
    BlockWrite,
    DiskJob,
    DiskMeasurement,
    FileDeletion,
)
from stickymoe.native.atomic import fetch_and_add
from stickymoe.native.compiler import kernel
from stickymoe.native.errno import get_errno
from stickymoe.native.job_threads import return_job, take_job
from stickymoe.native.libc import copy_elements, declare_function, eventfd_write, get_monotonic_ns
from stickymoe.native.pointer import Pointer, cast_pointer, get_address

_open = declare_function("open")
_close = declare_function("close")
_fcntl = declare_function("fcntl")
_fdatasync = declare_function("fdatasync")
_ftruncate = declare_function("ftruncate")
_mkdir = declare_function("mkdir")
_preadv = declare_function("preadv")
_pwritev = declare_function("pwritev")
_posix_fadvise = declare_function("posix_fadvise")
_statvfs = declare_function("statvfs")
_unlink = declare_function("unlink")
_READ_FLAGS, _WRITE_FLAGS = os.O_RDONLY | os.O_CLOEXEC, os.O_WRONLY | os.O_CLOEXEC
_F_GETFL, _F_SETFL, _O_CREAT, _O_DIRECT = fcntl.F_GETFL, fcntl.F_SETFL, os.O_CREAT, os.O_DIRECT
_EINVAL, _ENOENT, _FADV_DONTNEED = errno.EINVAL, errno.ENOENT, os.POSIX_FADV_DONTNEED


@kernel
def _open_uncached(path: Pointer[np.uint8], flags: int) -> int:
    descriptor = _open(path, flags, 0o600)
    if descriptor >= 0:
        _fcntl(descriptor, _F_SETFL, _O_DIRECT)
    return descriptor


@kernel
def _close_uncached(descriptor: int) -> None:
    """Without O_DIRECT, the pages were cached."""
    if not _fcntl(descriptor, _F_GETFL, 0) & _O_DIRECT:
        _fdatasync(descriptor)
        _posix_fadvise(descriptor, 0, 0, _FADV_DONTNEED)
    _close(descriptor)


@kernel
def _transfer_vectors(
    descriptor: int, vectors: Pointer[np.int64], vector_count: int, offset: int, is_write: bool
) -> int:
    """All vectors have the same length."""
    for _ in range(2):
        if is_write:
            byte_count = _pwritev(descriptor, vectors, vector_count, offset)
        else:
            byte_count = _preadv(descriptor, vectors, vector_count, offset)
        if byte_count >= 0:
            return 0 if byte_count == vector_count * vectors[1] else SHORT_TRANSFER
        status: int = get_errno()
        if status != _EINVAL:
            return status
        _fcntl(descriptor, _F_SETFL, 0)  # The device may need a coarser alignment for O_DIRECT.
    return _EINVAL


@kernel
def _get_block(run: BlockRun, block_index: int, layer: int) -> Pointer[np.uint8]:
    offset: int = run.block_ids[block_index] * run.block_bytes
    return run.pool + ((layer - run.first_layer) * run.layer_bytes + offset)


@kernel
def _read_group(
    read: BlockRead, descriptor: int, file_start: int, file_end: int, start: int, end: int
) -> int:
    """Read the layers from `start` to `end`, with one system call for each contiguous range."""
    vectors, block_bytes = read.vectors, read.target.block_bytes
    vector_count = first_row = 0
    for block_index in range(read.target.block_count):
        block_row = (read.first_block + block_index) * (file_end - file_start)
        for layer in range(start, end):
            row = block_row + layer - file_start
            is_full = vector_count == MAX_BUFFERS_PER_CALL
            if vector_count and (is_full or row != first_row + vector_count):
                offset = first_row * block_bytes
                status = _transfer_vectors(descriptor, vectors, vector_count, offset, False)
                if status:
                    return status
                vector_count = 0
            first_row = row - vector_count
            vectors[2 * vector_count] = get_address(_get_block(read.target, block_index, layer))
            vectors[2 * vector_count + 1] = block_bytes
            vector_count += 1
    return _transfer_vectors(descriptor, vectors, vector_count, first_row * block_bytes, False)


@kernel
def _verify_group(read: BlockRead, start: int, end: int) -> int:
    target = read.target
    for layer in range(start, end):
        for index in range(target.block_count):
            checksum = compute_checksum(_get_block(target, index, layer), target.block_bytes)
            if checksum != read.checksums[index * read.files.layer_count + layer]:
                return CHECKSUM_MISMATCH
        if fetch_and_add(read.pending_counts + layer, -1) == 1:
            fetch_and_add(read.kv_lengths + layer, read.token_count)
        read.last_layer_ns = get_monotonic_ns()
        read.first_layer_ns = read.first_layer_ns or read.last_layer_ns
    if read.wakeup_fd >= 0:
        eventfd_write(read.wakeup_fd, 1)
    return 0


@kernel
def _read_file(read: BlockRead, path: Pointer[np.uint8], file_start: int, file_end: int) -> int:
    first_layer = max(read.target.first_layer, file_start)
    end_layer = min(read.target.end_layer, file_end)
    if first_layer >= end_layer:
        return 0
    descriptor = _open_uncached(path, _READ_FLAGS)
    if descriptor < 0:
        return int(get_errno())
    status = 0
    for start in range(first_layer, end_layer, read.group_size):
        end = min(start + read.group_size, end_layer)
        status = status or _read_group(read, descriptor, file_start, file_end, start, end)
        status = status or _verify_group(read, start, end)
    _close_uncached(descriptor)
    return status


@kernel
def _read_blocks(read: BlockRead) -> int:
    files = read.files
    status = _read_file(read, files.head_path, 0, files.head_layer_count)
    return status or _read_file(read, files.tail_path, files.head_layer_count, files.layer_count)


@kernel
def _copy_blocks(copy: BlockCopy) -> int:
    source, target, last_index = copy.source, copy.target, copy.target.block_count - 1
    used_count = copy.token_count - last_index * BLOCK_SIZE
    for layer in range(target.first_layer, target.end_layer):
        for index in range(source.block_count):
            block = _get_block(source, index, layer)
            copy_elements(_get_block(target, index, layer), block, target.block_bytes)
        last_block = _get_block(target, last_index, layer)
        zero_block_tail(last_block, copy.byte_positions, target.block_bytes, used_count)
    return 0


@kernel
def _write_bytes(
    write: BlockWrite, descriptor: int, data: Pointer[np.uint8], byte_count: int, offset: int
) -> int:
    write.vectors[0], write.vectors[1] = get_address(data), byte_count
    return _transfer_vectors(descriptor, write.vectors, 1, offset, True)


@kernel
def _write_layers(write: BlockWrite, descriptor: int, file_start: int, file_end: int) -> int:
    """Copy the blocks first: another thread lowers `intact_count` before it reuses one."""
    source, block_bytes = write.source, write.source.block_bytes
    checksums = cast_pointer(write.trailer, np.uint64)
    row_bytes = max((file_end - file_start) * block_bytes, 1)
    run_length = write.buffer_bytes // row_bytes
    for start in range(0, source.block_count if file_end > file_start else 0, run_length):
        block_count, block = min(run_length, source.block_count - start), write.buffer
        for index in range(start, start + block_count):
            for layer in range(file_start, file_end):
                copy_elements(block, _get_block(source, index, layer), block_bytes)
                block += block_bytes
        first_block, block = write.first_block + start, write.buffer
        token_count = fetch_and_add(write.intact_count, 0)
        end_block = min(first_block + block_count, -(-token_count // BLOCK_SIZE))
        if end_block <= first_block:
            break
        for index in range(first_block, end_block):
            for layer in range(file_start, file_end):
                used_count = token_count - index * BLOCK_SIZE
                zero_block_tail(block, write.byte_positions, block_bytes, used_count)
                checksum = compute_checksum(block, block_bytes)
                checksums[index * write.files.layer_count + layer] = checksum
                block += block_bytes
        byte_count, offset = (end_block - first_block) * row_bytes, first_block * row_bytes
        status = _write_bytes(write, descriptor, write.buffer, byte_count, offset)
        if status:
            return status
    return 0


@kernel
def _write_file(write: BlockWrite, is_tail: bool) -> int:
    files, block_count = write.files, write.source.block_count
    path, flags = files.tail_path if is_tail else files.head_path, _WRITE_FLAGS
    file_start = files.head_layer_count if is_tail else 0
    file_end = files.layer_count if is_tail else files.head_layer_count
    flags |= _O_CREAT if block_count else 0
    descriptor = _open_uncached(path, flags)
    if descriptor < 0 and block_count:
        _mkdir(files.directory, 0o700)
        descriptor = _open_uncached(path, flags)
    if descriptor < 0:
        return int(get_errno())
    status = _write_layers(write, descriptor, file_start, file_end)
    if not status and fetch_and_add(write.intact_count, 0) == write.token_count:
        row_bytes = (file_end - file_start) * write.source.block_bytes
        size_bytes = (write.first_block + block_count) * row_bytes
        if is_tail:
            checksum = compute_checksum(write.trailer, write.trailer_bytes - 8)
            cast_pointer(write.trailer, np.uint64)[write.trailer_bytes // 8 - 1] = checksum
            status = _write_bytes(write, descriptor, write.trailer, write.trailer_bytes, size_bytes)
            size_bytes += write.trailer_bytes
        if not status and _ftruncate(descriptor, size_bytes):
            status = get_errno()
    _close_uncached(descriptor)
    return status


@kernel
def _delete_file(path: Pointer[np.uint8]) -> int:
    status = get_errno() if _unlink(path) else 0
    return 0 if status == _ENOENT else status


@kernel
def _run_job(job: DiskJob) -> int:
    if job.kind == READ_BLOCKS:
        return _read_blocks(cast_pointer(job, BlockRead)[0])
    if job.kind == COPY_BLOCKS:
        return _copy_blocks(cast_pointer(job, BlockCopy)[0])
    if job.kind == WRITE_BLOCKS:
        write = cast_pointer(job, BlockWrite)[0]
        return _write_file(write, False) or _write_file(write, True)
    if job.kind == DELETE_FILES:
        files = cast_pointer(job, FileDeletion)[0].files
        head_status = _delete_file(files.head_path)
        return _delete_file(files.tail_path) or head_status
    measurement = cast_pointer(job, DiskMeasurement)[0]
    return get_errno() if _statvfs(measurement.directory, measurement.statistics) else 0


@kernel
def serve_disk_jobs(request_fd: int, result_fd: int, address: Pointer[np.int64]) -> None:
    while take_job(request_fd, address):
        job = cast_pointer(address[0], DiskJob)[0]
        job.status = _run_job(job)
        return_job(result_fd, address)
