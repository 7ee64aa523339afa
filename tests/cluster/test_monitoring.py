"""`/metrics` and `/admin/cluster` of real nodes."""

from collections import Counter

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from stickymoe.client import NodeClient, create_session
from stickymoe.errors import UnauthorizedError
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster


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
