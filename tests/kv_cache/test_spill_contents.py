"""Spill files hold only the KV that their cache references."""

import os
import struct

import numpy as np
import pytest

from stickymoe.kernels.kv_blocks import write_row_kv
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.block_mask import compute_byte_positions
from stickymoe.kv_cache.disk_jobs import BlockWrite
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import get_pointer
from tests.support.kernels import KernelHarness, create_model, create_rows
from tests.support.kv_caches import (
    SMALL_CONFIG,
    WIDE_CONFIG,
    create_manager,
    create_tokens,
    get_byte_offsets,
    hold_writes,
    run_turn,
    wait_for_writes,
)
from tests.support.transports import start_services
from tests.support.waiting import wait_until

OWN_BYTE, FOREIGN_BYTE = 0x11, 0xEE
TOKEN_IDS = create_tokens(8192)


@kernel
def write_position(decoder, workspace, rows, records, layer_kv):
    write_row_kv(decoder, rows[0], records, layer_kv)


@pytest.mark.parametrize("shape", ["small", "three-heads-per-kv", "large"])
def test_byte_positions_are_those_that_the_kernel_writes(shape):
    model = create_model(shape)
    harness, block_table = KernelHarness(model), np.zeros(1, np.int32)
    layer_kv = harness.create_pool(1, np.random.default_rng(0))[0]
    for position in range(BLOCK_SIZE):
        rows = create_rows([{"position": position, "block_table": get_pointer(block_table)}])
        records = np.full(layer_kv.size // BLOCK_SIZE, position, np.uint8)
        harness.call_kernel(write_position, rows, records, layer_kv)
    assert np.array_equal(layer_kv.ravel(), compute_byte_positions(model.config))


def save_tokens(manager, token_count):
    """Cache "a" gets OWN_BYTE at its positions, and FOREIGN_BYTE in the rest of its blocks."""
    lease = manager.acquire("a", TOKEN_IDS[:token_count], token_count)
    offsets, positions = get_byte_offsets(manager.pool.shape[2]), np.arange(token_count)
    manager.pool[:, lease.block_table] = FOREIGN_BYTE
    block_ids = lease.block_table[positions // BLOCK_SIZE, None]
    manager.pool[:, block_ids, offsets[positions % BLOCK_SIZE]] = OWN_BYTE
    manager.release(lease, TOKEN_IDS[:token_count])


@pytest.mark.parametrize("config", [SMALL_CONFIG, WIDE_CONFIG])
async def test_unused_positions_are_zero_while_a_cache_grows_and_shrinks(tmp_path, config):
    async with start_services([create_manager(tmp_path, 32, 100, config)]) as (manager,):
        for token_count in (1, 255, 256, 257, 5000, 300, 290):
            save_tokens(manager, token_count)
            await wait_for_writes(manager)
            tail, head = (path.read_bytes() for path in sorted(tmp_path.iterdir()))
            kv_bytes = np.frombuffer(head + tail, np.uint8)[: config.num_layers * len(head)]
            assert np.isin(kv_bytes, (0, OWN_BYTE)).all()
            assert np.count_nonzero(kv_bytes) == token_count * config.kv_bytes_per_token
            assert TOKEN_IDS[token_count : token_count + 4].tobytes() not in tail


async def test_a_block_that_is_reused_before_its_write_never_reaches_the_disk(tmp_path):
    """The second job, which cuts the files, is held."""
    async with start_services([create_manager(tmp_path, 8, 100)]) as (manager,):
        with hold_writes(manager) as jobs:
            save_tokens(manager, 8 * BLOCK_SIZE)
            await wait_until(lambda: any(isinstance(job, BlockWrite) for job in jobs))
            lease = manager.acquire("b", TOKEN_IDS[:700], 700)
            manager.pool[:, lease.block_table] = FOREIGN_BYTE
        with hold_writes(manager) as jobs:
            await wait_until(lambda: any(isinstance(job, BlockWrite) for job in jobs))
            written_bytes = b"".join(path.read_bytes() for path in tmp_path.iterdir())
    assert bytes([OWN_BYTE] * 16) in written_bytes
    assert written_bytes.count(bytes([FOREIGN_BYTE] * 16)) == 0


async def test_a_start_deletes_the_files_of_the_format_without_zeroed_positions(tmp_path):
    async with start_services([create_manager(tmp_path, 8, 100)]) as (manager,):
        await run_turn(manager, "a", TOKEN_IDS[:100])
    with next(tmp_path.glob("*.kv")).open("r+b") as file:
        file.seek(-16, os.SEEK_END)
        file.write(struct.pack("<I", 2))
    async with start_services([create_manager(tmp_path, 8, 100)]):
        assert list(tmp_path.iterdir()) == []
