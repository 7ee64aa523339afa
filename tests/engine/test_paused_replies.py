"""An aborted reply continues where it ended, and a stalled one fails."""

import dataclasses

import pytest

from stickymoe.engine.watchdog import DECODE_SAMPLE_INTERVAL_S, DECODE_TIMEOUT_S, StallDetector
from stickymoe.errors import UnavailableError
from tests.support.engines import assert_matches_reference, create_request, start_engines
from tests.support.waiting import wait_until


async def abort_reply(node, request, token_count=5):
    token_ids = []

    def on_tokens(new_ids):
        token_ids.extend(new_ids)
        if len(token_ids) >= token_count:
            generation.abort()

    generation = node.engine.submit(request, on_tokens)
    await wait_until(lambda: len(token_ids) >= token_count)
    return token_ids


@pytest.mark.parametrize("is_forced", [False, True])
async def test_an_equal_request_continues_an_aborted_reply_without_recomputing(tmp_path, is_forced):
    request, batches = create_request("key", 300, max_tokens=80), []
    async with start_engines(tmp_path) as (node, *_):
        await abort_reply(node, request)
        sent_ids = await abort_reply(node, request, 25)
        retry = dataclasses.replace(request, forced_token_ids=sent_ids * is_forced)
        generation = node.engine.submit(retry, batches.append)
        result = await generation.wait()
        statistics = node.engine.get_statistics()
    assert batches[0][: len(sent_ids)] == sent_ids
    assert generation.repeated_token_count == len(batches[0])
    assert [token_id for batch in batches for token_id in batch] == result.output_token_ids
    assert statistics["decode_tokens"] == 80
    assert statistics["prefill_tokens"] <= 300 + 2
    assert_matches_reference(request, result)


@pytest.mark.parametrize("cause", ["other request", "deletion", "integrity failure"])
async def test_a_paused_reply_is_discarded(tmp_path, cause):
    request, batches = create_request("key", 30, max_tokens=60), []
    async with start_engines(tmp_path) as (node, *_):
        await abort_reply(node, request, 20)
        if cause == "other request":
            other = create_request("key", 30, max_tokens=60, temperature=0.5)
            assert_matches_reference(other, await node.generate(other))
        elif cause == "deletion":
            node.engine.drop_cache("key")
        else:
            node.engine.discard_suspect_caches({"edge-2": 1})
        assert_matches_reference(request, await node.engine.submit(request, batches.append).wait())
        assert not node.engine._parts.paused_replies._replies
    assert len(batches[0]) < 20


async def test_an_engine_whose_worker_has_stopped_fails_its_turns_and_takes_no_more(tmp_path):
    async with start_engines(tmp_path) as (node, *_):
        token_ids = []
        generation = node.engine.submit(create_request("a", 10, max_tokens=9000), token_ids.extend)
        await wait_until(lambda: token_ids)
        node.engine._workers = [*node.engine._workers, type(node.engine._workers[0])(step_ns=1)]
        with pytest.raises(UnavailableError, match="stopped making progress"):
            await generation.wait()
        assert node.engine.get_load().is_hung
        with pytest.raises(UnavailableError, match="stopped making progress"):
            node.engine.submit(create_request("b", 10), token_ids.extend)
        node.engine._workers.pop()
        await wait_until(lambda: not node.engine.get_load().is_hung)
        request = create_request("b", 10)
        assert_matches_reference(request, await node.generate(request))


async def test_a_reply_without_a_new_token_fails_after_the_decode_timeout(tmp_path):
    async with start_engines(tmp_path) as (node, *_):
        generation = node.engine.submit(create_request("a", 10, max_tokens=9000), lambda _: None)
        await wait_until(generation.get_decoded_length)
        for _ in range(round(DECODE_TIMEOUT_S / DECODE_SAMPLE_INTERVAL_S) + 1):
            node.engine._fail_stalled_replies()
        with pytest.raises(UnavailableError, match="stopped making progress"):
            await generation.wait()


def test_only_a_state_that_never_changes_is_stalled():
    detector = StallDetector(timeout_s=1, sample_interval_s=0.25)
    results = [
        detector.find_stalled(["stuck", index, *["flapping"] * (index % 2)]) for index in range(6)
    ]
    assert results == [set()] * 4 + [{"stuck"}] * 2
