import asyncio
import random

import pytest

from stickymoe.bench.load import barrier as barrier_module
from stickymoe.bench.load.barrier import open_barrier
from stickymoe.errors import UsageError
from tests.support.ports import reserve_ports


@pytest.fixture
def address():
    return "127.0.0.1", reserve_ports(1)


async def wait_once(address, shard_index, shard_count):
    async with open_barrier(address, shard_index, shard_count) as barrier:
        await barrier.wait_for_shards()


@pytest.mark.parametrize("shard_count", [1, 2, 7])
async def test_no_shard_passes_before_all_have_arrived(address, shard_count):
    rng = random.Random(shard_count)
    arrival_counts = [0, 0, 0]

    async def run_shard(shard_index):
        release_times = []
        await asyncio.sleep(rng.random() / 50)
        async with open_barrier(address, shard_index, shard_count) as barrier:
            for phase in range(len(arrival_counts)):
                await asyncio.sleep(rng.random() / 50)
                arrival_counts[phase] += 1
                release_times.append(await barrier.wait_for_shards())
                assert arrival_counts[phase] == shard_count
        return tuple(release_times)

    assert len(set(await asyncio.gather(*map(run_shard, range(shard_count))))) == 1


async def test_duplicate_shard_index_fails_every_shard(address):
    shards = (wait_once(address, shard_index, 3) for shard_index in (0, 1, 1))
    errors = await asyncio.gather(*shards, return_exceptions=True)
    assert all(isinstance(error, UsageError) for error in errors)
    assert "[0, 1, 1]" in str(errors[0])


@pytest.mark.parametrize("byte_count", [0, 1, 300, 100_000])
async def test_random_bytes_or_end_of_stream_raise_a_usage_error(address, byte_count):
    def send_random_bytes(_reader, writer):
        writer.write(random.Random(byte_count).randbytes(byte_count))
        writer.close()

    async with await asyncio.start_server(send_random_bytes, *address):
        with pytest.raises(UsageError, match="exited or sent invalid data"):
            await wait_once(address, 1, 2)


@pytest.mark.parametrize("shard_index", [0, 1])
async def test_missing_shard_times_out(address, monkeypatch, shard_index):
    monkeypatch.setattr(barrier_module, "CONNECT_TIMEOUT_S", 0.05)
    with pytest.raises(UsageError, match="shards missing"):
        await wait_once(address, shard_index, 2)


@pytest.mark.parametrize("failed_index", [0, 1])
async def test_tolerant_shards_continue_without_one_that_has_exited(address, failed_index):
    async def run_shard(shard_index):
        async with open_barrier(address, shard_index, 3, tolerates_failures=True) as barrier:
            wait_count = 1 if shard_index == failed_index else 3
            return [await barrier.wait_for_shards() for _ in range(wait_count)]

    times = await asyncio.gather(*map(run_shard, range(3)))
    assert times[1 - failed_index][0] == times[2][0] < times[2][2]
    assert (times[1 - failed_index] == times[2]) == (failed_index != 0)
