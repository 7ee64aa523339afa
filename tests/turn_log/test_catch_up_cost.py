"""The cost of repairing one key in a large bucket."""

from itertools import product

from stickymoe.turn_log.core import shard_map
from stickymoe.turn_log.core.messages import HeadPage
from stickymoe.turn_log.core.records import PURGED_HEAD
from tests.turn_log.simulation.membership_races import (
    KEYS,
    SteppedCluster,
)


def test_catch_up_lists_few_heads_for_one_missing_turn(monkeypatch):
    old_key_count, get_key_hash = 2000, shard_map.xxh3_64_intdigest
    monkeypatch.setattr(
        shard_map, "xxh3_64_intdigest", lambda key: get_key_hash(key.rpartition(b":")[2])
    )

    async def miss_one_turn(cluster):
        for node, index in product("abc", range(old_key_count)):
            cluster.processes[node].store.put_head(f"{index}:{KEYS[0]}", PURGED_HEAD)
        await cluster.save_turn_on("ab")
        responses = []
        cluster.network.response_callbacks.append(lambda *call: responses.append(call[-1]))
        await cluster.sync_node("c", "a")
        head_count = sum(len(page.heads) for page in responses if isinstance(page, HeadPage))
        assert head_count < old_key_count / 2

    SteppedCluster().run_script(miss_one_turn)
