import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from stickymoe.engine.load_control.batching_policy import BatchingParameters
from stickymoe.engine.load_control.speculation_policy import (
    SpeculationParameters,
    choose_speculation,
)
from stickymoe.engine.speculation.drafting import (
    MAX_DRAFT_TOKENS,
    Draft,
    Drafter,
    choose_thresholds,
)
from stickymoe.model.synthetic import SYNTHETIC_MODELS
from tests.support.configs import create_topology
from tests.support.engines import (
    MODEL,
    assert_matches_reference,
    create_next_request,
    create_request,
    start_engines,
)
from tests.support.waiting import wait_until


async def force_speculation(monkeypatch, node, min_probability=0.01):
    """Enable large drafts regardless of the load on the test machine."""
    parameters = SpeculationParameters(True, min_probability)
    monkeypatch.setattr("stickymoe.engine.engine.choose_speculation", lambda *_, **__: parameters)
    await wait_until(lambda: node.engine._scheduler.drafter.is_enabled)


@pytest.mark.parametrize("core_count", [1, 4])
async def test_replies_match_reference_for_all_sampling_options(tmp_path, monkeypatch, core_count):
    options = [{"max_tokens": count} for count in (1, 2, 3, 4, 5, 100)]
    options += [{"max_tokens": 60, "temperature": value} for value in (0.0, 0.5, 30.0, 1e6)]
    options += [{"max_tokens": 400, "ignore_eos": False, "top_p": value} for value in (0.9, 1, 1)]
    requests = [
        create_request(f"key-{seed}", 245 + seed, seed=seed, **fields)
        for seed, fields in enumerate(options)
    ]
    topology = create_topology(site_fields={"cores_per_node": core_count})
    async with start_engines(tmp_path, topology) as (node, *_):
        await force_speculation(monkeypatch, node)
        results = await asyncio.gather(*map(node.generate, requests))
        statistics = node.engine.get_statistics()
    assert any(result.finish_reason == "stop" for result in results)
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)
    pass_count, accepted_count = statistics["decode_rows"], statistics["accepted_tokens"]
    assert pass_count / 2 < accepted_count < statistics["drafted_tokens"]
    assert statistics["decode_tokens"] == len(requests) + pass_count + accepted_count
    assert statistics["remote_waits"] <= 24 * pass_count


@pytest.mark.parametrize("core_count", [1, 4])
async def test_the_first_pass_verifies_a_draft(tmp_path, monkeypatch, core_count):
    lengths = [1, 2, 7, 8, 9, 63, 64, 250, 255, 256, 257, 700]
    requests = [create_request(f"key-{n}", n, seed=n, max_tokens=2 + n % 5) for n in lengths]
    requests[0].prompt_token_ids[-1] = MODEL.config.eos_token_id - 1  # It is never sampled.
    topology = create_topology(site_fields={"cores_per_node": core_count})
    async with start_engines(tmp_path, topology) as (node, *_):
        await force_speculation(monkeypatch, node)
        await node.generate(create_request("training", 5, max_tokens=500))
        results = await asyncio.gather(*map(node.generate, requests))
        for request, result in zip(requests, results, strict=True):
            assert_matches_reference(request, result)
            next_request = create_next_request(request, result, 3)
            assert_matches_reference(next_request, await node.generate(next_request))
        pass_count = node.engine.get_statistics()["decode_rows"]
        requests = [create_request(f"short-{n}", 20, seed=n, max_tokens=2) for n in range(20)]
        await asyncio.gather(*map(node.generate, requests))
        assert node.engine.get_statistics()["decode_rows"] - pass_count < len(requests)


async def test_prompt_lookup_matches_reference(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.engine.speculation.logit_table._MAX_TABLE_VOCAB_SIZE", 0)
    # Every token is followed by the end token, so the end token is drafted and then sampled.
    history = [item for token in range(32, 127) for item in (token, MODEL.config.eos_token_id)]
    requests = [create_request("greedy", 200, max_tokens=150, temperature=0.0)]
    requests += [
        create_request(f"key-{seed}", 1, history, seed, max_tokens=100, ignore_eos=False)
        for seed in range(6)
    ]
    async with start_engines(tmp_path) as (node, *_):
        await force_speculation(monkeypatch, node)
        results = await asyncio.gather(*map(node.generate, requests))
        assert node.engine.get_statistics()["accepted_tokens"] > 0
    assert any(result.finish_reason == "stop" for result in results)
    for request, result in zip(requests, results, strict=True):
        assert MODEL.config.eos_token_id not in result.output_token_ids
        assert_matches_reference(request, result)


async def test_sequences_whose_drafts_exceed_a_cohort_wait_for_the_next(tmp_path, monkeypatch):
    parameters = BatchingParameters(max_cohort_size=64, max_cohort_count=1)
    monkeypatch.setattr("stickymoe.engine.engine.choose_batching", lambda *_: parameters)
    requests = [create_request(f"key-{index}", 5, seed=index % 2) for index in range(64)]
    async with start_engines(tmp_path) as (node, *_):
        await force_speculation(monkeypatch, node, min_probability=0.001)
        results = await asyncio.gather(*map(node.generate, requests))
    assert results == results[:2] * 32
    assert_matches_reference(requests[0], results[0])


@pytest.mark.parametrize("eviction_keys", [(), ("a", "b")], ids=["resident", "spilled"])
@pytest.mark.parametrize("token_count", [768, 780], ids=["full_block", "partial_block"])
async def test_rejected_rows_do_not_affect_the_next_turn(
    tmp_path, monkeypatch, token_count, eviction_keys
):
    topology = create_topology(site_fields={"kv_memory_mib": 2}, max_context_tokens=1024)
    first_request = create_request("key", token_count - 40, max_tokens=40)
    async with start_engines(tmp_path, topology) as (node, *_):
        await force_speculation(monkeypatch, node)
        request = create_next_request(first_request, await node.generate(first_request), 1)
        await wait_until(lambda: node.kv_cache.get_usage().written_bytes > 0)
        await asyncio.gather(*(node.generate(create_request(key, 900)) for key in eviction_keys))
        result = await node.generate(request)
    assert result.num_cached_tokens == token_count - 1
    assert_matches_reference(request, result)


async def test_abort_during_verification_leaves_a_valid_cache(tmp_path, monkeypatch):
    async def abort_and_continue(node, seed):
        request, token_ids = create_request(f"key-{seed}", 20, seed=seed, max_tokens=900), []
        generation = node.engine.submit(request, token_ids.extend)
        await wait_until(lambda: len(token_ids) > 5 + seed)
        generation.abort()
        request = create_next_request(request, SimpleNamespace(output_token_ids=token_ids), 1)
        return request, await node.generate(request)

    async with start_engines(tmp_path) as (node, *_):
        await force_speculation(monkeypatch, node)
        outcomes = await asyncio.gather(*(abort_and_continue(node, seed) for seed in range(6)))
    for request, result in outcomes:
        assert result.num_cached_tokens >= len(request.prompt_token_ids) - 2
        assert_matches_reference(request, result)


def get_threshold(parameters):
    return parameters.min_probability + parameters.row_delay


def choose_parameters(policy="auto", is_paced=False, is_mostly_local=False, headroom=1.0, **fields):
    monitor = SimpleNamespace(
        **{"decode_utilization": 0.1, "pass_s": 0.08, "expert_wait_s": 0.07} | fields
    )
    forecast = SimpleNamespace(is_mostly_local=is_mostly_local, cohort_token_gap_s=0.08)
    return choose_speculation(policy, MODEL.config, monitor, forecast, is_paced, headroom)


@pytest.mark.parametrize("fields", [{"policy": "off"}, {"pass_s": 0}])
def test_speculation_is_disabled_by_policy_and_until_a_pass_is_measured(fields):
    assert choose_parameters().is_enabled
    assert not choose_parameters(**fields).is_enabled


@pytest.mark.parametrize(
    "fields",
    [
        {"decode_utilization": 0.5},
        {"pass_s": 0.002},
        {"pass_s": 0.14},
        {"is_mostly_local": True, "expert_wait_s": 0.03},
        {"is_paced": True, "expert_wait_s": 0.12},
    ],
)
def test_threshold_rises_with_the_cost_of_a_draft_row(fields):
    assert get_threshold(choose_parameters()) < get_threshold(choose_parameters(**fields)) < 1


def test_mostly_local_home_drafts_freely_once_its_cohorts_wait_at_most_layers():
    assert choose_parameters(is_mostly_local=True, expert_wait_s=0.07) == choose_parameters()


@pytest.mark.parametrize("fields", [{"is_paced": True}, {"policy": "always"}])
def test_long_passes_do_not_raise_the_threshold_if_paced_or_always(fields):
    parameters = choose_parameters(pass_s=0.14, **fields)
    assert get_threshold(parameters) <= get_threshold(choose_parameters())


def test_refill_drafts_end_with_the_headroom():
    options = [choose_parameters(decode_utilization=0.8, headroom=value) for value in (1, 0.5, 0)]
    assert options[0].refill_value > options[1].refill_value > options[2].refill_value == 0
    assert choose_parameters(headroom=0) == options[2]  # A full link counts like full workers.


def get_thresholds(position, spare_count, row_delay=0.0):
    thresholds = np.zeros(MAX_DRAFT_TOKENS + 1)
    drafter = Drafter(min_probability=0.25, refill_value=16.0, row_delay=row_delay)
    choose_thresholds(drafter, Draft(thresholds=thresholds), position, spare_count)
    return thresholds


def test_thresholds_are_lowest_for_the_tokens_that_a_low_buffer_needs_first():
    thresholds = get_thresholds(5800, 0.0)
    assert thresholds[0] == pytest.approx(0.05)
    assert (np.diff(thresholds) > 0).all()
    assert get_thresholds(5800, 3.0)[0] == pytest.approx(thresholds[3])
    assert get_thresholds(5800, -2.0)[:4] == pytest.approx([0.05, 0.05, 0.05, thresholds[1]])
    assert get_thresholds(5800, np.inf) == pytest.approx(0.25)


def test_a_low_buffer_does_not_lower_a_threshold_below_the_delay_of_its_row():
    assert get_thresholds(5800, 0.0, row_delay=0.2)[0] == pytest.approx(0.25)


def test_a_low_buffer_lowers_the_thresholds_of_a_long_context_less():
    assert get_thresholds(100, 0.0)[0] < 0.05 < get_thresholds(30_000, 0.0)[0] < 0.25


def test_a_row_of_a_large_model_must_repay_only_its_share_of_the_cohorts_pass():
    def choose_probability(cohort_size, pass_s):
        fields = {"decode_utilization": 1.0, "expert_wait_s": 0.0, "rows_per_sequence": 1.0}
        monitor = SimpleNamespace(cohort_size=cohort_size, pass_s=pass_s, core_count=6, **fields)
        forecast = SimpleNamespace(is_mostly_local=True, cohort_token_gap_s=0.0)
        config = SYNTHETIC_MODELS["synthetic-large"].config
        return get_threshold(choose_speculation("auto", config, monitor, forecast, True, 0.0))

    assert choose_probability(1, 0.06) < choose_probability(20, 0.06) < 0.3
    assert choose_probability(20, 0.06) < choose_probability(20, 0.01)
