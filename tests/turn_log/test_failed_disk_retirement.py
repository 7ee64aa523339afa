"""`rebalance --retire` for a node whose storage thread runs no job."""

import shutil
import threading

import pytest

from tests.support.log_cluster import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete


@pytest.mark.parametrize("fault", ["stall", "deleted files"])
async def test_retirement_ends_and_names_the_unerased_node(cluster, monkeypatch, timeouts, fault):
    retiring, coordinator, _ = cluster.get_replicas("key")
    await coordinator.append_payloads("key", [b"turn"])
    may_resume = threading.Event()
    try:
        if fault == "stall":
            with monkeypatch.context() as patch:
                patch.setattr(timeouts.log, "disk_stall_s", 5)
                retiring.log._worker.submit_cleanup(may_resume.wait)
                await wait_until(lambda: retiring.log.get_statistics().write_error)
        else:
            shutil.rmtree(retiring.config.data_dir)
        status = await rebalance_until_complete(
            coordinator, 2 * WAIT_TIMEOUT_S, retiring_sites=[retiring.site]
        )
    finally:
        may_resume.set()

    assert list(status.unerased_nodes) == [retiring.name]
    assert retiring.name not in coordinator.log.shard_map.get_members("key")
    assert (await coordinator.read_dialogue("key")).payloads == [b"turn"]
