import random

from stickymoe.kv_cache.block_allocator import BlockAllocator


def test_blocks_come_from_the_fewest_runs_and_preserve_long_ones():
    allocator = BlockAllocator(20)
    assert allocator.allocate_blocks(20) == list(range(20))
    allocator.free_blocks([0, 2, 3, 4, 5, 6, 10, 11, 15, 16, 17])
    assert allocator.allocate_blocks(3) == [15, 16, 17]
    assert allocator.allocate_blocks(7) == [2, 3, 4, 5, 6, 10, 11]


def test_no_block_is_lost_or_allocated_twice():
    rng, allocator, allocations = random.Random(0), BlockAllocator(200), []
    for _ in range(2000):
        if allocations and rng.random() < 0.45:
            allocator.free_blocks(allocations.pop(rng.randrange(len(allocations))))
        else:
            block_count = min(rng.randrange(30), allocator.free_count)
            allocations.append(allocator.allocate_blocks(block_count))
            assert len(allocations[-1]) == block_count
        used_ids = [block_id for block_ids in allocations for block_id in block_ids]
        assert len(set(used_ids) & set(range(200))) == len(used_ids) == 200 - allocator.free_count
