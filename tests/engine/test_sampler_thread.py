"""Replies that need a `Sampler` equal the specification, however they are batched or resumed."""

import asyncio
import json
import threading
from dataclasses import replace

import pytest

from stickymoe.errors import InvalidRequestError, UnavailableError
from stickymoe.model.grammar import GrammarMatcher, build_grammar, build_json_rule
from stickymoe.model.sampler import Sampler
from stickymoe.schema import Decoding
from tests.support.engines import assert_matches_reference, create_request, start_engines

PROPERTIES = {"account_number": {"type": "string", "maxLength": 9}, "is_paid": {"type": "boolean"}}
SCHEMA = {
    "type": "object",
    "properties": PROPERTIES,
    "required": list(PROPERTIES),
    "additionalProperties": False,
}
GRAMMAR = build_grammar(build_json_rule(SCHEMA, True), {})
PENALTIES = Decoding(frequency_penalty=0.3, repetition_penalty=1.2, top_k=20, top_logprobs=2)
DECODINGS = [
    None,
    PENALTIES,
    Decoding(grammar=GRAMMAR),
    Decoding(grammar=GRAMMAR, presence_penalty=-1, min_p=0.1, top_logprobs=0),
    Decoding(logit_bias=((65, 3.0), (0, 100.0))),
]


@pytest.fixture
def gate(monkeypatch):
    """Blocks the sampler thread before a reply's sixth token, until `is_open` is set."""
    is_waiting, is_open, sample_token = threading.Event(), threading.Event(), Sampler.sample_token

    def wait_and_sample(self, *arguments):
        if len(self.token_ids) == 5 and not is_open.is_set():
            is_waiting.set()
            is_open.wait(60)
        return sample_token(self, *arguments)

    monkeypatch.setattr(Sampler, "sample_token", wait_and_sample)
    return is_waiting, is_open


async def test_mixed_cohorts_equal_the_specification(tmp_path):
    requests = [
        create_request(
            f"key-{seed}",
            20 + 31 * seed,
            seed=seed,
            max_tokens=(1, 7, 150)[seed % 3],
            temperature=(0.0, 1.0, 0.7, 2.0)[seed % 4],
            top_p=(1.0, 0.9)[seed % 2],
            ignore_eos=seed % 5 < 2,
            decoding=DECODINGS[seed % 5],
        )
        for seed in range(30)
    ]
    async with start_engines(tmp_path) as (node, *_):
        results = await asyncio.gather(*map(node.generate, requests))
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)
    assert json.loads(bytes(results[2].output_token_ids)).keys() == PROPERTIES.keys()


async def test_text_that_the_grammar_requires_is_drafted(tmp_path):
    request = create_request("key", 9, max_tokens=200, ignore_eos=False, decoding=DECODINGS[2])
    async with start_engines(tmp_path) as (node, *_):
        assert_matches_reference(request, await node.generate(request))
        assert node.engine.get_statistics()["accepted_tokens"] >= len("account_numberis_paid")


async def test_forced_tokens_are_verified_as_drafts(tmp_path):
    request = create_request("key", 300, max_tokens=600, decoding=PENALTIES)
    async with start_engines(tmp_path, replica_count=3) as (node, other, _):
        expected = await node.generate(request)
        assert_matches_reference(request, expected)
        forced = replace(request, forced_token_ids=expected.output_token_ids)
        assert replace(await other.generate(forced), expert_sites=expected.expert_sites) == expected
        assert other.engine.get_statistics()["decode_rows"] < 60
        wrong = replace(request, cache_key="wrong", forced_token_ids=[65] * 50)
        assert (await other.generate(wrong)).output_token_ids == expected.output_token_ids


async def test_blocked_sampler_stalls_no_plain_reply_and_its_own_resumes(tmp_path, gate):
    is_waiting, is_open = gate
    request = create_request("key", 30, max_tokens=40, decoding=PENALTIES)
    async with start_engines(tmp_path) as (node, *_):
        generation = node.engine.submit(request, lambda _token_ids: None)
        await asyncio.to_thread(is_waiting.wait)
        plain = create_request("plain", 30)
        assert_matches_reference(plain, await node.generate(plain))
        generation.abort()
        is_open.set()
        with pytest.raises(UnavailableError, match="aborted"):
            await generation.wait()
        assert_matches_reference(request, await node.generate(request))
        assert node.engine.get_statistics()["decode_tokens"] == 40 + 12


async def test_grammar_that_fails_midway_fails_only_its_turn(tmp_path, monkeypatch):
    def refuse_token(_self, _token_id):
        raise InvalidRequestError("too complex")

    monkeypatch.setattr(GrammarMatcher, "add_token", refuse_token)
    request = create_request("key", 9, ignore_eos=False, decoding=DECODINGS[2])
    async with start_engines(tmp_path) as (node, *_):
        with pytest.raises(InvalidRequestError, match="too complex"):
            await node.generate(request)
        request = create_request("key", 9, decoding=PENALTIES)
        assert_matches_reference(request, await node.generate(request))
