"""`/metrics` and `/admin/cluster` of real nodes."""

import asyncio
import re
import time
from collections import Counter
from importlib import metadata

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from stickymoe.client import NodeClient, create_session
from stickymoe.errors import UnauthorizedError
from stickymoe.schema import TurnRequest
from tests.cluster.test_alerts import RULES_FILE
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.configs import create_nearest_home_topology


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path) as running_cluster:
        yield running_cluster


async def scrape_totals(cluster):
    """Return the sum of each sample name over all nodes and labels."""
    totals = Counter()
    async with create_session() as session:
        for node in cluster.nodes:
            async with session.get(f"{node.url}/metrics", raise_for_status=True) as response:
                text = await response.text()
            assert "private" not in text and "default" not in text
            for family in text_string_to_metric_families(text):
                for sample in family.samples:
                    totals[sample.name] += sample.value
    return dict(totals)


async def fetch_cluster_view(cluster, key):
    async with create_session() as session:
        client = NodeClient(session, cluster.nodes[0].url, key)
        return await client.request_json("GET", "/admin/cluster", dict)


async def test_metrics_agree_with_what_the_client_received(cluster):
    request = TurnRequest(message="private", max_tokens=8, ignore_eos=True)
    async with cluster.connect() as client:
        usages = [(await client.put_turn("private", index, request)).usage for index in range(3)]
    totals = await scrape_totals(cluster)
    expected = {
        "vllm:request_success_total": 3,
        "vllm:time_to_first_token_seconds_count": 3,
        "vllm:e2e_request_latency_seconds_count": 3,
        "vllm:inter_token_latency_seconds_count": 3 * 7,
        "vllm:generation_tokens_total": 3 * 8,
        "vllm:prompt_tokens_total": sum(usage.prompt_tokens for usage in usages),
        "vllm:prefix_cache_hits_total": sum(usage.cached_tokens for usage in usages),
        "vllm:num_requests_running": 0,
        "vllm:kv_cache_usage_perc": 0,
        "stickymoe_slo_turns_total": 3,
        "stickymoe_placement_has_coverage": 3,
    }
    assert {name: totals[name] for name in expected} == expected
    for name in ("expert_remote_calls_total", "log_batches_total", "kv_used_bytes"):
        assert totals[f"stickymoe_{name}"] > 0


async def test_cluster_view_needs_the_admin_key_and_reports_a_paused_node(cluster):
    with pytest.raises(UnauthorizedError):
        await fetch_cluster_view(cluster, cluster.api_key)
    async with cluster.connect() as client:
        await client.put_turn("d", 0, TurnRequest(message="hello", max_tokens=4))
    view = await fetch_cluster_view(cluster, cluster.admin_key)
    totals = await scrape_totals(cluster)
    assert np.sum(view["routing_counts"]) == totals["stickymoe_expert_calls_total"]
    assert np.min(view["replica_counts"]) >= 1

    cluster.pause("edge-3")
    view = await fetch_cluster_view(cluster, cluster.admin_key)
    assert [node["site"] for node in view["nodes"] if node["snapshot"] is None] == ["edge-3"]


async def scrape_node(node, key=None):
    """Return each sample's value by its name and its label values."""
    headers = {"Authorization": f"Bearer {key}"} if key else {}
    async with (
        create_session() as session,
        session.get(f"{node.url}/metrics", headers=headers) as response,
    ):
        families = text_string_to_metric_families(await response.text())
    return {
        (sample.name, *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }


async def test_metrics_locate_faults_and_name_peers_only_with_a_key(tmp_path):
    topology = create_nearest_home_topology(link_fields={"rtt_ms": 8})
    with run_cluster(tmp_path, topology) as cluster:
        node = cluster.nodes[0]
        async with cluster.connect(node.site) as client:
            await client.put_turn("d", 0, TurnRequest(message="hi", max_tokens=4, stream=False))
        for key in None, "wrong":
            assert "edge-" not in str(await scrape_node(node, key))
        samples = await scrape_node(node, cluster.api_key)
        assert samples["stickymoe_peer_configured_round_trip_seconds", "edge-2-0"] == 0.008
        for name in "round_trip", "expert_latency":
            assert samples[f"stickymoe_peer_{name}_seconds", "edge-2-0"] > 0.007
        assert samples["stickymoe_build_info", metadata.version("stickymoe")] == 1
        assert samples["stickymoe_certificate_expiry_timestamp_seconds", "peer"] > time.time()
        assert samples["stickymoe_first_pass_seconds_total", "link_rtt"] > 0.008
        assert ("stickymoe_decode_pass_seconds_total", "peer_queue") in samples
        assert samples["stickymoe_first_token_seconds_total", "engine"] > 0.008
        assert sum(samples[key] for key in samples if key[0] == "stickymoe_slo_turns_total") == 1
        assert samples["stickymoe_log_unavailable_shards",] == 0
        alert_names = set(re.findall(r"stickymoe_\w+", RULES_FILE.read_text()))
        assert alert_names <= {name for name, *_ in samples}

        cluster.kill("edge-2", "edge-3")
        async with asyncio.timeout(TIMEOUT_S):
            while ("stickymoe_peer_unreachable", "edge-2-0") not in samples:
                samples = await scrape_node(node, cluster.admin_key)
            while samples["stickymoe_log_unavailable_shards",] != topology.log_shards:
                samples = await scrape_node(node)
