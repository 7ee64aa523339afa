"""Which sites the coordinator leaves out of the plan, given the delays that its nodes measure."""

import contextlib

import pytest
from msgspec.structs import replace

from stickymoe.config.topology import LinkRule
from stickymoe.placement.runtime.coordinator import Coordinator
from tests.support.configs import create_topology
from tests.support.placement import start_placement_cluster
from tests.support.waiting import wait_until

DELAY_S = 0.02
ROUND_COUNT = 4
SITE_FIELDS = {"expert_slots": 512, "max_experts_per_layer": 32}
"""Any three such sites hold the model, and no two do."""
WHOLE_MODEL_FIELDS = {"expert_slots": 1536, "max_experts_per_layer": 64}


class PlanObserver:
    """Sets the nodes' delays, and records the sites of each plan of one group."""

    def __init__(self, cluster, plans):
        self.cluster, self._plans = cluster, plans

    def set_delays(self, *delayed_sites, reporters=None, delay_s=DELAY_S, other_delay_s=0.0):
        for name, service in self.cluster.services.items():
            site = self.cluster.configs[name].address.site
            if reporters is None or site in reporters:
                service._telemetry.site_delays_s = {
                    other: delay_s if other in delayed_sites else other_delay_s
                    for other in service._peer_table.peers
                }

    async def assert_stable_plan(self, *expected_sites):
        """Wait for a plan of `expected_sites`, and check that the next rounds keep them."""
        await wait_until(lambda: self._plans[-1:] == [expected_sites], 60)
        start = len(self._plans)
        await wait_until(lambda: len(self._plans) >= start + ROUND_COUNT)
        assert set(self._plans[start:]) == {expected_sites}

    def meets_slo(self, site):
        return self.cluster.services[f"{site}-0"].get_forecast().meets_slo


@pytest.fixture
def start_observer(tmp_path, monkeypatch, caplog):
    plans, plan_target = [], Coordinator._plan_target

    def record_plan(coordinator, sites, *arguments):
        if sites[0].kind == "edge":
            plans.append(tuple(site.name for site in sites))
        return plan_target(coordinator, sites, *arguments)

    @contextlib.asynccontextmanager
    async def start_cluster(topology):
        async with start_placement_cluster(tmp_path, topology) as cluster:
            yield PlanObserver(cluster, plans)

    monkeypatch.setattr(Coordinator, "_plan_target", record_plan)
    monkeypatch.setattr(
        "stickymoe.placement.runtime.service.Telemetry.record_sample", lambda *_: None
    )
    yield start_cluster
    assert not [record for record in caplog.get_records("call") if record.levelname == "ERROR"]


def list_sites(*numbers):
    return [f"edge-{number}" for number in numbers]


@pytest.mark.parametrize("number", [1, 3], ids=["coordinator", "other-site"])
async def test_one_delayed_site_is_excluded_until_it_recovers(start_observer, number):
    sites, delayed_site = list_sites(1, 2, 3, 4), f"edge-{number}"
    async with start_observer(create_topology(4, SITE_FIELDS)) as observer:
        observer.set_delays(delayed_site)
        await observer.assert_stable_plan(*(site for site in sites if site != delayed_site))
        assert all(map(observer.meets_slo, sites))
        observer.set_delays(delayed_site, delay_s=0.003)
        await observer.assert_stable_plan(*(site for site in sites if site != delayed_site))
        observer.set_delays()
        await observer.assert_stable_plan(*sites)


async def test_two_delayed_sites_both_stay_in_the_plan(start_observer):
    async with start_observer(create_topology(5, SITE_FIELDS)) as observer:
        observer.set_delays("edge-4")
        await observer.assert_stable_plan(*list_sites(1, 2, 3, 5))
        observer.set_delays("edge-4", "edge-5")
        await observer.assert_stable_plan(*list_sites(1, 2, 3, 4, 5))


async def test_excluded_site_returns_when_the_loss_of_another_needs_its_slots(start_observer):
    async with start_observer(create_topology(4, SITE_FIELDS)) as observer:
        observer.set_delays("edge-3")
        await observer.assert_stable_plan(*list_sites(1, 2, 4))
        await observer.cluster.stop_node("edge-4-0")
        await observer.assert_stable_plan(*list_sites(1, 2, 3))
        assert observer.cluster.get_experts().all()


async def test_a_slow_caller_cannot_exclude_a_site(start_observer):
    async with start_observer(create_topology(4, SITE_FIELDS)) as observer:
        observer.set_delays()
        observer.set_delays("edge-3", reporters=["edge-1"], delay_s=1.0)
        await observer.assert_stable_plan(*list_sites(1, 2, 3, 4))


async def test_the_busiest_site_of_a_busy_group_stays_in_the_plan(start_observer):
    sites = list_sites(1, 2, 3, 4)
    async with start_observer(create_topology(4, SITE_FIELDS)) as observer:
        observer.set_delays("edge-3", delay_s=0.05, other_delay_s=0.03)
        await observer.assert_stable_plan(*sites)
        assert all(map(observer.meets_slo, sites))


async def test_a_delayed_site_of_the_backup_group_is_ignored(start_observer):
    metro = create_topology(4, SITE_FIELDS)
    cloud = replace(metro.sites[0], name="cloud", kind="cloud", zone="region", **WHOLE_MODEL_FIELDS)
    link = LinkRule(between=("metro", "region"), rtt_ms=1)
    topology = replace(metro, sites=(*metro.sites, cloud), links=(*metro.links, link))
    async with start_observer(topology) as observer:
        observer.set_delays("cloud")
        await observer.assert_stable_plan(*list_sites(1, 2, 3, 4))
        observer.set_delays("cloud", "edge-4")
        await observer.assert_stable_plan(*list_sites(1, 2, 3))
