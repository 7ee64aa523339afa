"""A retirement must leave a placement group that can hold the model."""

from msgspec.structs import replace

from stickymoe.config.topology import LinkRule
from tests.support.cluster import run_cluster
from tests.support.commands import assert_usage_error, run_command
from tests.support.configs import create_topology


async def test_slots_of_different_groups_are_not_added(tmp_path):
    topology = create_topology(5, {"expert_slots": 768})
    first, second, *others = topology.sites
    sites = (first, second, *(replace(site, zone="far", expert_slots=600) for site in others))
    links = tuple(LinkRule(between=("far", zone), rtt_ms=0.2) for zone in ("metro", "far"))
    topology = replace(topology, sites=sites, links=topology.links + links)
    with run_cluster(tmp_path, topology) as cluster:
        arguments = ["--cluster", tmp_path, "--retire=edge-2", "--retire=edge-5"]
        result = run_command("rebalance", *arguments, timeout=120)
        assert_usage_error(result, "edge-2, edge-5", "expert_slots")
        assert (await cluster.get_status("edge-1"))["shard_map_version"] == 0
