import asyncio
import time

import pytest

from stickymoe.transport.membership.service import Membership, Topic
from stickymoe.transport.transport import Transport
from tests.support.configs import create_topology
from tests.support.transports import (
    FINGERPRINT,
    start_memberships,
    start_services,
    start_transports,
)
from tests.support.waiting import wait_until

LOAD = Topic("load", int)
FIRST = "edge-1-0"


@pytest.fixture
async def cluster(tmp_path):
    topology = create_topology(3, site_fields={"node_count": 3})
    async with (
        start_transports(tmp_path, topology) as transports,
        start_memberships(transports) as views,
    ):
        yield transports, views


async def test_values_reach_every_node(cluster):
    _, views = cluster
    assert views[-1].get_value(LOAD, FIRST) is None
    for value in range(5):
        views[0].publish(LOAD, value)
        assert views[0].get_value(LOAD, FIRST) == value
    await wait_until(lambda: all(view.get_value(LOAD, FIRST) == 4 for view in views))
    assert views[-1].get_value(Topic("other", str), FIRST) is None


async def test_stopped_node_is_reported_and_rejoins_with_new_values(cluster):
    transports, (view, *others) = cluster
    events = []
    others[-1].subscribe_liveness(lambda *event: events.append(event))
    others[-1].publish(LOAD, 7)
    view.publish(LOAD, 1)
    await wait_until(lambda: all(other.get_value(LOAD, FIRST) == 1 for other in others))
    await transports[0].close()
    await wait_until(lambda: not any(other.is_alive(FIRST) for other in others))

    transport = Transport(transports[0].config, FINGERPRINT)
    async with start_services([transport, Membership(transport)]) as (_, restarted):
        restarted.publish(LOAD, 2)
        await wait_until(lambda: all(other.get_value(LOAD, FIRST) == 2 for other in others))
        await wait_until(lambda: restarted.get_value(LOAD, "edge-3-2") == 7)
        await wait_until(lambda: events == [(FIRST, False), (FIRST, True)])


async def test_partial_partition_affects_only_the_separated_nodes(cluster):
    transports, views = cluster
    separated = ["edge-2-0", "edge-2-1", "edge-2-2"]
    views[0].set_watched_nodes(separated)
    transports[0].set_blocked_sites(["edge-2"])
    await wait_until(lambda: not any(map(views[0].is_alive, separated)))
    assert all(map(views[-1].is_alive, [FIRST, *separated]))
    transports[0].set_blocked_sites([])
    await wait_until(lambda: all(map(views[0].is_alive, separated)))
    await wait_until(lambda: all(view.is_alive(FIRST) for view in views))


async def test_stalled_event_loop_causes_no_false_alarm(cluster):
    events = []
    for view in cluster[1]:
        view.subscribe_liveness(lambda *event: events.append(event))
    time.sleep(3)
    await asyncio.sleep(1)
    assert events == []
