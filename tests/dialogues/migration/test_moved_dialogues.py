"""A dialogue that left an unreachable home stops counting as active there."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from stickymoe.dialogues.balancing.committed_load import CommittedLoad
from stickymoe.dialogues.migration import moved_dialogues
from stickymoe.tasks import TaskSet
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


async def test_a_returning_home_counts_only_the_dialogues_that_stayed(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        home, entry, _ = cluster.nodes
        for dialogue_id in ("moved", "stayed"):
            await home.put_turn(dialogue_id, 0)
        home.set_isolated(True)
        await wait_until(lambda: not home.membership.is_alive(entry.config.name))
        assert (await entry.put_turn("moved", 1)).home != home.site
        home.set_isolated(False)
        await wait_until(lambda: home.dialogues.get_status()["active_dialogues"] == 1, 90)
        assert home.dialogues.balancer.committed_load.list_keys() == ["alice/stayed"]


async def test_a_pause_starts_a_check_without_a_liveness_change():
    load, tasks = CommittedLoad(), TaskSet()
    load.record("moved", 10)
    turn_log = SimpleNamespace(find_home=AsyncMock(return_value="other"))
    monitor = moved_dialogues.MovedDialogueMonitor("local", load, Mock(), turn_log)
    tasks.spawn_task(monitor.detect_pauses())
    tasks.spawn_task(monitor.remove_moved_dialogues())
    asyncio.get_running_loop().call_soon(time.sleep, 1.1)
    await wait_until(lambda: load.dialogue_count == 0)
    await tasks.cancel_tasks()
