"""Each option of `Decoding`, against its definition, and the grammars of replies and calls."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.errors import InvalidRequestError
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.grammar import (
    MAX_GRAMMAR_CHARACTERS,
    GrammarMatcher,
    build_grammar,
    build_json_rule,
)
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.model.sampler import Sampler
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import Decoding, Turn

MODEL = load_model("synthetic-small")
NUMBER_RULE = build_json_rule(
    {
        "type": "object",
        "properties": {"n": {"$ref": "#/$defs/n"}},
        "$defs": {"n": {"type": "integer"}},
        "required": ["n"],
    },
    True,
)
RULES = {"a": NUMBER_RULE, 'b"': build_json_rule({"const": {}}, True)}
CALL, OTHER_CALL = '{"arguments": {"n": 1}, "name": "a"}', '{"arguments": {}, "name": "b\\""}'


def sample_tokens(natural_logits, count, prompt_ids=(9,), temperature=0.0, **options):
    sampling = SamplingParams(count, temperature, decoding=Decoding(**options))
    sampler = Sampler(MODEL, sampling, np.array(prompt_ids))
    logits = np.full(256, -np.inf, np.float32)
    logits[: len(natural_logits)] = np.array(natural_logits) / math.log(2)
    for _ in range(count):
        sampler.sample_token(logits.copy())
    return sampler


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"frequency_penalty": 0.4}, [0, 0, 0, 1, 0]),
        ({"presence_penalty": 1.1}, [0, 1, 0, 0, 0]),
        ({"presence_penalty": 0.9}, [0, 0, 0, 0, 0]),
        ({"repetition_penalty": 1.6, "prompt_ids": [0]}, [1, 0, 0, 0, 0]),
        ({"logit_bias": ((2, 4.1),)}, [2, 2, 2, 2, 2]),
        ({"logit_bias": ((2, 3.9),)}, [0, 0, 0, 0, 0]),
    ],
)
def test_penalties_and_biases_are_in_natural_units(options, expected):
    assert sample_tokens([3, 2, -1], 5, **options).token_ids == expected


@pytest.mark.parametrize(
    ("options", "expected"),
    [({"top_k": 2}, {1, 3}), ({"top_k": 999}, {0, 1, 2, 3, 4}), ({"min_p": 0.5}, {1, 3, 4})],
)
def test_only_the_candidates_are_sampled(options, expected):
    sampler = sample_tokens([0, 1, 0.2, 1.1, 1], 300, temperature=1.0, **options)
    assert set(sampler.token_ids) == expected


def test_logprobs_are_those_of_the_model_before_any_option():
    probabilities = [0.2, 0.5, 0.3]
    sampler = sample_tokens(np.log(probabilities), 1, top_logprobs=4, logit_bias=((0, 9),))
    token_ids, values = zip(*sampler.logprobs[0], strict=True)
    assert token_ids == (0, 1, 2, 0, 3) and values[-1] == -9999
    np.testing.assert_allclose(values[:-1], np.log([0.2, 0.5, 0.3, 0.2]), atol=0.004)


def is_accepted(grammar, text):
    matcher = GrammarMatcher(MODEL, grammar)
    for token_id in text.encode():
        if matcher.is_forbidden[token_id]:
            return False
        matcher.add_token(token_id)
    return not matcher.is_forbidden[MODEL.config.eos_token_id]


@pytest.mark.parametrize(
    ("arguments", "valid_texts", "invalid_texts"),
    [
        ((NUMBER_RULE, {}), ['{"n": -3}'], ["", '{"n": "3"}', "{}", f"<tool_call>[{CALL}]"]),
        ((NUMBER_RULE, RULES), ['{"n": 3}', f"<tool_call>[{CALL}]"], ["text", "<tool_call>[]"]),
        (
            (None, RULES),
            ["", "a <tool é", f"Wait.<tool_call>[{CALL}, {OTHER_CALL}]"],
            ["<tool_call>x", f"[{CALL}]", '<tool_call>[{"arguments": {}, "name": "a"}]'],
        ),
        (
            (None, RULES, True, False),
            [f"<tool_call>[{OTHER_CALL}]"],
            ["", "text", f"<tool_call>[{CALL}, {CALL}]"],
        ),
    ],
)
def test_grammar_accepts_exactly_its_replies(arguments, valid_texts, invalid_texts):
    grammar = build_grammar(*arguments)
    assert [
        text for text in valid_texts + invalid_texts if is_accepted(grammar, text)
    ] == valid_texts


@pytest.mark.parametrize(("ranking", "expected"), [(b"T<{", b"{"), (b"<T{", b"<"), (b"{<T", b"{")])
def test_model_that_would_write_prose_answers_instead_of_calling(ranking, expected):
    logits = np.zeros(128)
    logits[list(ranking)] = 3, 2, 1
    grammar = build_grammar(NUMBER_RULE, RULES)
    sampler = sample_tokens(logits, 1, grammar=grammar, has_optional_calls=True)
    assert bytes(sampler.token_ids) == expected


def test_required_text_is_predicted_a_few_tokens_at_a_time():
    schema = {"type": "string", "pattern": "^a{1000000000}$"}
    matcher = GrammarMatcher(MODEL, build_grammar(build_json_rule(schema, True), {}))
    assert matcher.predicted_bytes == b'"' + b"a" * 15
    for token_id in matcher.predicted_bytes:
        matcher.add_token(token_id)
    assert matcher.predicted_bytes == b"a" * 16


def test_only_a_strict_schema_is_refused_for_a_keyword_that_is_not_enforced():
    schema = {"type": "array", "uniqueItems": True}
    assert is_accepted(build_grammar(build_json_rule(schema, False), {}), "[1]")
    with pytest.raises(InvalidRequestError, match="uniqueItems"):
        GrammarMatcher(MODEL, build_grammar(build_json_rule(schema, True), {}))


def test_longest_chain_of_references_does_not_overflow_the_stack():
    def build_chain(count):
        links = {str(index): {"$ref": f"#/$defs/{index + 1}"} for index in range(count)}
        schema = {"$ref": "#/$defs/0", "$defs": links | {str(count): {"type": "null"}}}
        return build_grammar(build_json_rule(schema, True), {})

    assert is_accepted(build_chain(4200), "null")
    with pytest.raises(InvalidRequestError, match=f"over {MAX_GRAMMAR_CHARACTERS}"):
        GrammarMatcher(MODEL, build_chain(4400))


@pytest.mark.parametrize("stop", [(), ("1",)])
def test_both_backends_generate_and_verify_the_same_turns(stop):
    decoding = Decoding(grammar=build_grammar(NUMBER_RULE, {}), top_k=9, top_logprobs=1)
    turns = [
        Turn(message="a", max_tokens=300, decoding=Decoding(frequency_penalty=1), ignore_eos=True),
        Turn(message="b", max_tokens=40, decoding=decoding, stop=stop),
    ]
    completed, _ = run_dialogue(MODEL, FastBackend(MODEL), turns)
    assert completed[1].reply.startswith('{"n": ') and completed[1].logprobs
    for backend in FastBackend(MODEL), NumpyBackend(MODEL):
        assert run_dialogue(MODEL, backend, completed, verify=True) == (completed, [])
    changed = [completed[0], replace(completed[1], logprobs=completed[1].logprobs[1:])]
    _, differences = run_dialogue(MODEL, backend, changed, verify=True)
    assert [item.field for item in differences] == ["logprobs"]
