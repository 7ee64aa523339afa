"""A reply continues from its known first tokens, without decoding them again."""

from dataclasses import replace

import pytest

from stickymoe.errors import InvalidRequestError, UnavailableError
from tests.support.engines import assert_matches_reference, create_request, start_engines


def force_tokens(request, key, token_ids):
    return replace(request, cache_key=key, forced_token_ids=token_ids)


async def test_any_forced_prefix_gives_the_same_result_without_decoding_it(tmp_path):
    request = create_request("key", 300, max_tokens=600)
    async with start_engines(tmp_path, replica_count=3) as (node, other, _):
        expected = await node.generate(request)
        assert_matches_reference(request, expected)
        for count in 1, 213, 598, 599, 600:
            decoded_count = other.engine.get_statistics()["decode_tokens"]
            forced = force_tokens(request, f"key-{count}", expected.output_token_ids[:count])
            result = await other.generate(forced)
            assert replace(result, expert_sites=expected.expert_sites) == expected
            decoded_count = other.engine.get_statistics()["decode_tokens"] - decoded_count
            assert decoded_count == max(599 - count, 0)


async def test_forced_tokens_with_remote_experts_reuse_the_cached_prompt(tmp_path):
    request = create_request("key", 300, max_tokens=30)
    async with start_engines(tmp_path) as (node, *_):
        token_ids = (await node.generate(request)).output_token_ids
        result = await node.generate(force_tokens(request, "key", token_ids[:20]))
    assert result.num_cached_tokens == 299
    assert_matches_reference(request, result)


async def test_a_reply_may_end_or_be_stopped_within_its_forced_tokens(tmp_path):
    request = create_request("key", 10, max_tokens=5000, ignore_eos=False)
    async with start_engines(tmp_path, replica_count=3) as (node, *_):
        expected = await node.generate(request)
        assert expected.finish_reason == "stop" and len(expected.output_token_ids) > 5
        assert (
            await node.generate(force_tokens(request, "b", expected.output_token_ids)) == expected
        )
        forced = force_tokens(request, "c", expected.output_token_ids)
        generation = node.engine.submit(forced, lambda _token_ids: generation.stop_after(5))
        stopped = await generation.wait()
        short = await node.generate(create_request("d", 10, max_tokens=5, ignore_eos=False))
    assert stopped == replace(short, finish_reason="stop")


@pytest.mark.parametrize("wrong_index", [0, 7, 11])
async def test_a_wrong_forced_token_fails_the_turn_before_any_token(tmp_path, wrong_index):
    request, streamed_ids = create_request("key", 10), []
    async with start_engines(tmp_path) as (node, *_):
        token_ids = (await node.generate(request)).output_token_ids
        token_ids[wrong_index] ^= 1
        with pytest.raises(UnavailableError, match="differ"):
            await node.engine.submit(
                force_tokens(request, "key", token_ids), streamed_ids.extend
            ).wait()
        assert streamed_ids == []
        assert_matches_reference(request, await node.generate(request))


@pytest.mark.parametrize("token_ids", [[65] * 13, [-1], [10**6]])
async def test_forced_tokens_outside_the_limits_are_refused(tmp_path, token_ids):
    async with start_engines(tmp_path) as (node, *_):
        with pytest.raises(InvalidRequestError):
            await node.generate(force_tokens(create_request("key", 10), "key", token_ids))
