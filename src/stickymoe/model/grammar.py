"""Grammars of JSON replies and tool calls, and their token masks, by llguidance.

A mask allows every token that keeps the text a prefix of the grammar's language.
"""

import functools
import json
import threading
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper
from numpy.typing import NDArray

from stickymoe.errors import InvalidRequestError
from stickymoe.model.model import Model
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.model.tool_calls import CALL_MARKER

# The compiler recurses along `$ref`, and a stack overflow would end the process. A level takes
# at least 10 characters, and under 8 KiB of stack.
MAX_GRAMMAR_CHARACTERS = 128 << 10
_COMPILER_STACK_BYTES = 256 << 20
_STACK_SIZE_LOCK = threading.Lock()
# Consuming a token holds the GIL, for 0.3 s in a grammar of 9,000 optional properties.
_MAX_SYMBOL_COUNT = 20_000
_MAX_PREDICTED_TOKENS = 16
_MAX_PREFIX_TOKENS = 32
"""A mask that allows more is taken to leave a choice of text."""

# Without optional whitespace, a reply cannot loop on it. The model writes calls with this spacing.
_JSON_OPTIONS = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
# `parse_reply` would take text that starts with `[{"` for calls.
_TEXT_RULES = rf"""reply: TEXT
marker[lazy]: TEXT "{CALL_MARKER}"
TEXT: /(?s:.*)/ & ~/\[\{{"(?s:.*)/"""


def build_json_rule(schema: Mapping[str, object], is_strict: bool) -> str:
    """Unless `is_strict`, keywords that llguidance cannot enforce are ignored."""
    options = _JSON_OPTIONS | {"lenient": not is_strict, "coerce_one_of": not is_strict}
    return "%json " + json.dumps({**schema, "x-guidance": options}, separators=(",", ":"))


def build_grammar(
    reply_rule: str | None,
    argument_rules: Mapping[str, str],
    requires_call: bool = False,
    allows_parallel_calls: bool = True,
) -> str:
    """Allow `reply_rule` (None: any text), or calls of the tools named in `argument_rules`."""
    choices = [] if requires_call else ["reply"]
    rules = [f'marker: "{CALL_MARKER}"', f"reply: {reply_rule}" if reply_rule else ""]
    if reply_rule is None and not requires_call:
        rules = [_TEXT_RULES]
    if argument_rules:
        choices.append(f'marker "[" call {"(comma call)*" * allows_parallel_calls} "]"')
        rules.append('comma: ", "')
        rules.append("call: " + " | ".join(f"call_{i}" for i in range(len(argument_rules))))
    for index, (name, rule) in enumerate(argument_rules.items()):
        start, end = '{"arguments": ', f', "name": {json.dumps(name)}}}'
        rules.append(f"call_{index}: {json.dumps(start)} arguments_{index} {json.dumps(end)}")
        rules.append(f"arguments_{index}: {rule}")
    return "\n".join(['%llguidance {"no_forcing": true}', "start: " + " | ".join(choices), *rules])


class GrammarMatcher:
    """The state of one reply. Raises InvalidRequestError for an invalid or too complex grammar.

    Construction takes a millisecond, and seconds for the largest grammars, without the GIL.
    """

    def __init__(self, model: Model, grammar: str) -> None:
        if len(grammar) > MAX_GRAMMAR_CHARACTERS:
            raise _create_error(f"{len(grammar)} characters are over {MAX_GRAMMAR_CHARACTERS}")
        vocabulary, self._end_token_id = load_vocabulary(model), model.config.eos_token_id
        limits = LLParserLimits(max_grammar_size=_MAX_SYMBOL_COUNT, verbose_errors=False)
        with ThreadPoolExecutor(1, "grammar") as executor:
            with _STACK_SIZE_LOCK:
                previous_size = threading.stack_size(_COMPILER_STACK_BYTES)
                try:
                    matcher = executor.submit(
                        LLMatcher, vocabulary, grammar, log_level=0, limits=limits
                    )
                finally:
                    threading.stack_size(previous_size)
            self._matcher = matcher.result()
        self._token_bytes = model.tokenizer.token_bytes
        self.predicted_bytes = b""
        """How the reply continues, as far as each token's mask leaves only prefixes of one text."""
        self._update_mask()

    def add_token(self, token_id: int) -> None:
        self._matcher.consume_token(token_id)
        data, predicted = self._token_bytes[token_id], self.predicted_bytes
        self.predicted_bytes = predicted[len(data) :] if predicted.startswith(data) else b""
        self._update_mask()

    def _update_mask(self) -> None:
        self.is_forbidden = self._compute_mask()
        self.predicted_bytes = self.predicted_bytes or self._predict_bytes()

    def _compute_mask(self) -> NDArray[np.bool_]:
        is_forbidden: NDArray[np.bool_] = (
            np.frombuffer(self._matcher.compute_logit_bias(), np.uint8) == 0
        )
        if self._matcher.is_error():
            raise _create_error(self._matcher.get_error().partition("\n")[0])
        return is_forbidden

    def _predict_bytes(self) -> bytes:
        """llguidance's `compute_ff_bytes` has no bound on its length, and holds the GIL."""
        parts: list[bytes] = []
        is_forbidden = self.is_forbidden
        while (
            len(parts) < _MAX_PREDICTED_TOKENS
            and len(is_forbidden) - np.count_nonzero(is_forbidden) <= _MAX_PREFIX_TOKENS
        ):
            token_ids = {self._token_bytes[i]: i for i in np.flatnonzero(~is_forbidden).tolist()}
            longest = max(token_ids, key=len)
            if not (all(map(longest.startswith, token_ids)) and is_forbidden[self._end_token_id]):
                break
            parts.append(longest)
            self._matcher.consume_token(token_ids[longest])
            is_forbidden = self._compute_mask()
        if parts:
            self._matcher.rollback(len(parts))
        return b"".join(parts)


def _create_error(reason: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"the JSON schema of response_format, text.format or tools is unusable: {reason[:300]}"
    )


class _Vocabulary:
    """The interface that `TokenizerWrapper` expects. A special token matches no text."""

    bos_token_id = None

    def __init__(self, tokenizer: ChatTokenizer, end_token_ids: tuple[int, ...]) -> None:
        self._tokenizer, self.eos_token_id = tokenizer, end_token_ids[0]
        special_ids = tokenizer.control_token_ids.union(
            end_token_ids, (index for index, data in enumerate(tokenizer.token_bytes) if not data)
        )
        self.special_token_ids = sorted(special_ids)
        self.tokens = [
            b"<%d>" % index if index in special_ids else data
            for index, data in enumerate(tokenizer.token_bytes)
        ]

    def __call__(self, data: bytes) -> list[int]:
        return list(self._tokenizer.encode_text(data.decode(errors="ignore")).tolist())


def load_vocabulary(model: Model) -> LLTokenizer:
    """The first call holds the GIL: for 0.2 s with 50,000 tokens."""
    config = model.config
    return _create_vocabulary(model.tokenizer, (config.eos_token_id, *config.extra_end_token_ids))


@functools.lru_cache(4)
def _create_vocabulary(tokenizer: ChatTokenizer, end_token_ids: tuple[int, ...]) -> LLTokenizer:
    wrapper = TokenizerWrapper(_Vocabulary(tokenizer, end_token_ids))
    return LLTokenizer(wrapper, eos_token=list(end_token_ids))
