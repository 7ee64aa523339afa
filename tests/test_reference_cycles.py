"""Turns leave no garbage for the cycle collector, whose pauses stall every stream of a node."""

import asyncio
import contextlib
import gc
import math

import pytest

from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, set_token_gap
from tests.support.engines import create_request, start_engines
from tests.support.waiting import wait_until


@contextlib.contextmanager
def assert_no_cyclic_garbage():
    """Objects and functions of the server must be freed by their reference counts."""
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        yield
        gc.collect()
        owners = (item if hasattr(item, "__code__") else type(item) for item in gc.garbage)
        names = {f"{owner.__module__}.{owner.__qualname__}" for owner in owners}
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert not [name for name in sorted(names) if name.startswith("stickymoe.")]


async def test_a_finished_generation_leaves_no_cycles(tmp_path):
    async with start_engines(tmp_path) as (node, *_):
        with assert_no_cyclic_garbage():
            await node.generate(create_request("key", 10))
            await asyncio.sleep(0)  # The tasks' callbacks.


@pytest.mark.parametrize("entry_index", [0, 2])
async def test_turns_leave_no_cycles(tmp_path, entry_index):
    """A first turn, its replay, a dropped stream and its retry, and a turn at the mirror."""
    async with run_dialogue_cluster(tmp_path, create_topology(3, {"node_count": 2})) as cluster:
        home, entry = cluster.nodes[0], cluster.nodes[entry_index]
        mirror = cluster.get_mirror("alice/a", home)
        with assert_no_cyclic_garbage():
            await home.put_turn("a", 0, "x" * 1000)
            await entry.put_turn("a", 0, "x" * 1000)
            home.engine.token_limit = 3
            dropped = entry.put_turn("a", 1)
            await dropped.wait_for_tokens(3)
            dropped.task.cancel()
            await cluster.wait_until_idle()
            home.engine.token_limit = math.inf
            await entry.put_turn("a", 1)
            await wait_until(lambda: mirror.caches.get_history("alice/a", 2) is not None)
            await set_token_gap(cluster, home, 0.1)
            await entry.put_turn("a", 2)
            assert len(mirror.engine.requests) == 1
            await cluster.wait_until_idle()
            for node in cluster.nodes:
                while node.engine.generations:  # A cancelled task's traceback refers to its fake.
                    del node.engine.generations.pop().task
