"""Runs a dialogue on one `Backend`: generates missing replies and verifies recorded ones."""

import reprlib
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from stickymoe.errors import (
    ContextLengthExceededError,
    ServiceError,
    UsageError,
)
from stickymoe.model.arrays import UInt64Array
from stickymoe.model.backend import Backend, Samples
from stickymoe.model.chat_input import to_chat_input
from stickymoe.model.digest import compute_state_digest
from stickymoe.model.model import Model
from stickymoe.model.prompt import (
    check_messages,
    check_reply_ids,
    encode_foreign_turn,
    encode_messages,
)
from stickymoe.model.sampler import Sampler
from stickymoe.model.sampling import SamplingParams
from stickymoe.model.stop_strings import StopDecoder
from stickymoe.model.tokenizer import decode_reply
from stickymoe.schema import FinishReason, Turn, resolve_max_tokens

OUTPUT_FIELDS = ("reply", "finish_reason", "state_digest")
OPTIONAL_OUTPUT_FIELDS = ("reply_token_ids", "logprobs")


@dataclass(frozen=True)
class Difference:
    """A recorded output field that differs from its recomputed value."""

    turn_index: int
    field: str
    recorded: object
    expected: object

    def __str__(self) -> str:
        recorded, expected = reprlib.repr(self.recorded), reprlib.repr(self.expected)
        return f"turn {self.turn_index}: {self.field} is {recorded}, expected {expected}"


ModelLoader = Callable[[Turn], tuple[Model, Backend]]
"""Returns the model that a turn names, and the same backend for the same fingerprint."""


def run_dialogue(
    model: Model,
    backend: Backend,
    turns: list[Turn],
    verify: bool = False,
    load_turn_model: ModelLoader | None = None,
) -> tuple[list[Turn], list[Difference]]:
    """Return the turns with missing outputs filled in and, if `verify`, the wrong outputs.

    A recorded reply is the history of later turns even if it is wrong. A turn that names another
    model is run by that one, and is only text to every other.
    """
    runners = _Runners(model, backend, verify, load_turn_model)
    completed_turns, differences = [], []
    for index, turn in enumerate(turns):
        try:
            turn.check_index(index)
            turn_model, computed = runners.run_turn(turn)
        except (ServiceError, UsageError) as error:
            raise UsageError(f"turn {index}: {error}") from error
        recorded = get_recorded_outputs(turn)
        completed = replace(computed, **recorded)
        if turn.reply is None:  # Any recorded ids belong to a reply that was removed.
            completed = replace(
                completed, reply_token_ids=computed.reply_token_ids, logprobs=computed.logprobs
            )
        completed_turns.append(_omit_redundant_ids(turn_model, completed) if turn_model else turn)
        differences += [
            Difference(index, field, value, getattr(computed, field))
            for field, value in recorded.items()
            if verify and value != getattr(computed, field)
        ]
    return completed_turns, differences


def get_recorded_outputs(turn: Turn) -> dict[str, object]:
    outputs = {field: getattr(turn, field) for field in (*OUTPUT_FIELDS, *OPTIONAL_OUTPUT_FIELDS)}
    return {field: value for field, value in outputs.items() if value not in (None, UNSET)}


def _omit_redundant_ids(model: Model, turn: Turn) -> Turn:
    if model.tokenizer.encode_text(turn.reply or "").tolist() == turn.reply_token_ids:
        return replace(turn, reply_token_ids=UNSET)
    return turn


class _Runners:
    """One `_DialogueRunner` for each model that has an output of the dialogue to compute."""

    def __init__(
        self, model: Model, backend: Backend, verify: bool, load_turn_model: ModelLoader | None
    ) -> None:
        self._model = model
        self._verify = verify
        self._load_turn_model = load_turn_model
        self._runners = {model.fingerprint: _DialogueRunner(model, backend, verify)}
        self._history: list[tuple[str, Turn]] = []

    def run_turn(self, turn: Turn) -> tuple[Model | None, Turn]:
        """Return the turn's model, unless it was not needed, and the turn with computed outputs."""
        fingerprint = turn.model_fingerprint or ("" if turn.model else self._model.fingerprint)
        is_complete = None not in (turn.reply, turn.finish_reason, turn.state_digest)
        if fingerprint not in self._runners and (self._verify or not (is_complete and fingerprint)):
            fingerprint = self._add_runner(turn)
        runner = self._runners.get(fingerprint)
        computed = runner.run_turn(turn) if runner else turn
        completed = turn if turn.reply is not None else computed
        self._history.append((fingerprint, completed))
        for other_runner in self._runners.values():
            if other_runner is not runner:
                other_runner.add_foreign_turn(completed)
        return runner.model if runner else None, computed

    def _add_runner(self, turn: Turn) -> str:
        if self._load_turn_model is None:
            raise UsageError(f"model={turn.model!r} is not the dialogue's")
        model, backend = self._load_turn_model(turn)
        if model.fingerprint not in self._runners:
            runner = self._runners[model.fingerprint] = _DialogueRunner(
                model, backend, self._verify
            )
            for fingerprint, earlier_turn in self._history:
                if fingerprint == model.fingerprint:  # It is complete, so nothing is computed.
                    runner.run_turn(earlier_turn)
                else:
                    runner.add_foreign_turn(earlier_turn)
        return model.fingerprint


class _DialogueRunner:
    """The context of one dialogue. History is prefilled only when a later output needs it."""

    def __init__(self, model: Model, backend: Backend, verify: bool) -> None:
        self.model = model
        self._backend = backend
        self._verify = verify
        self._context: list[int] = []
        self._num_computed_tokens = 0

    def add_foreign_turn(self, turn: Turn) -> None:
        messages, is_first_turn = to_chat_input(turn).messages, not self._context
        token_ids = encode_foreign_turn(self.model, messages, turn.reply or "", is_first_turn)
        self._context += token_ids.tolist()

    def run_turn(self, turn: Turn) -> Turn:
        """Append `turn` to the context, and return it with its computed outputs."""
        model = self.model.replace_chat_format(turn.chat_format or self.model.chat_format)
        self._turn_model = model
        self._config, self._tokenizer = model.config, model.tokenizer
        self._backend.set_extra_end_tokens(model.config.extra_end_token_ids)
        messages = to_chat_input(turn).messages
        if turn.reply is None:
            check_messages(model, messages, has_sampled_ids=True)
        self._context += encode_messages(model, messages, not self._context).tolist()
        max_tokens = resolve_max_tokens(
            turn.max_tokens, len(self._context), self._config.max_context_tokens
        )
        kept_count = min(max_tokens, turn.keep_tokens or max_tokens)
        self._is_cancelled = kept_count < max_tokens
        sampling = SamplingParams(
            kept_count,
            turn.temperature,
            turn.top_p,
            turn.seed,
            turn.ignore_eos,
            turn.decoding or None,
        )
        if turn.reply is None:
            computed, history_ids = self._generate_reply(turn, sampling)
        else:
            computed, history_ids = self._replay_reply(turn, turn.reply, sampling)
        self._context += history_ids + self._tokenizer.reply_suffix_token_ids.tolist()
        return computed

    def _generate_reply(self, turn: Turn, sampling: SamplingParams) -> tuple[Turn, list[int]]:
        reply_ids: list[int] = []
        state_hashes = []
        decoder = StopDecoder(self._tokenizer.create_decoder(), turn.stop or ())
        reply = ""
        self._reset_sampler(sampling)
        while len(reply_ids) < sampling.max_tokens and not decoder.stop_token_count:
            samples = self._run_pending_tokens(reply_ids, 1, sampling)
            state_hashes.append(samples.state_hashes[0])
            if samples.token_ids[0] == self._config.eos_token_id:
                break
            reply_ids.append(int(samples.token_ids[0]))
            reply += decoder.decode(reply_ids[-1:])
        is_cut = self._is_cancelled and not decoder.stop_token_count
        # Releases through 29e2305 matched no final U+FFFD. Only such a reply holds a stop string.
        if not any(stop in (turn.reply or "") for stop in turn.stop or ()):
            reply += decoder.flush()
        computed = self._fill_outputs(turn, reply_ids, np.array(state_hashes, np.uint64))
        if not decoder.stop_token_count:
            return computed, reply_ids
        self._num_computed_tokens = len(self._context)
        reply_ids = self._tokenizer.encode_text(reply).tolist()
        reason = computed.finish_reason if is_cut else "stop"
        computed = replace(computed, reply=reply, reply_token_ids=reply_ids, finish_reason=reason)
        return computed, reply_ids

    def _replay_reply(
        self, turn: Turn, reply: str, sampling: SamplingParams
    ) -> tuple[Turn, list[int]]:
        """Check all tokens of a recorded reply in one teacher-forced pass."""
        reply_ids = self._get_reply_ids(turn, reply)
        if not self._verify and None not in (turn.finish_reason, turn.state_digest):
            return turn, reply_ids
        if turn.stop:  # The tokens of a stop string are not recorded.
            return self._regenerate_reply(turn, reply_ids, sampling)
        eos_token_id = self._config.eos_token_id
        target_ids = reply_ids + [eos_token_id] * (len(reply_ids) < sampling.max_tokens)
        self._reset_sampler(sampling)
        samples = self._run_pending_tokens(target_ids[:-1], len(target_ids), sampling)
        is_reproduced = (
            samples.token_ids.tolist() == target_ids
            and len(reply_ids) <= sampling.max_tokens
            and eos_token_id not in reply_ids
        )
        if is_reproduced or not self._verify:
            return self._fill_outputs(turn, reply_ids, samples.state_hashes), reply_ids
        # Either the reply is wrong, or it was recorded as text that tokenizes differently.
        self._num_computed_tokens = len(self._context) - 1
        return self._regenerate_reply(turn, reply_ids, sampling)

    def _regenerate_reply(
        self, turn: Turn, reply_ids: list[int], sampling: SamplingParams
    ) -> tuple[Turn, list[int]]:
        generated, generated_ids = self._generate_reply(turn, sampling)
        self._num_computed_tokens = len(self._context)
        return generated, generated_ids if generated.reply == turn.reply else reply_ids

    def _get_reply_ids(self, turn: Turn, reply: str) -> list[int]:
        reply_ids = turn.reply_token_ids
        if reply_ids is UNSET:
            reply_ids = list(self._tokenizer.encode_text(reply).tolist())
        else:
            check_reply_ids(self.model, reply_ids, None if self._verify else reply)
        token_count = len(self._context) + len(reply_ids)
        # A stopped reply is tokenized again, possibly to more tokens than were sampled. They are
        # run only as a later turn's history, which `resolve_max_tokens` checks.
        if token_count > self._config.max_context_tokens and not turn.stop:
            raise ContextLengthExceededError(
                f"history, message and reply ({token_count} tokens) "
                f"exceed the context limit of {self._config.max_context_tokens} tokens"
            )
        return reply_ids

    def _reset_sampler(self, sampling: SamplingParams) -> None:
        prompt_ids = np.array(self._context, np.int32)
        self._sampler = (
            Sampler(self._turn_model, sampling, prompt_ids) if sampling.decoding else None
        )

    def _run_pending_tokens(
        self, reply_ids: list[int], sample_count: int, sampling: SamplingParams
    ) -> Samples:
        """Run the tokens of `context + reply_ids` that the KV cache does not cover yet."""
        start, context_length = self._num_computed_tokens, len(self._context)
        pending = self._context[start:] + reply_ids[max(0, start - context_length) :]
        self._num_computed_tokens += len(pending)
        return self._backend.run_tokens(
            np.array(pending, np.int32), start, sample_count, sampling, self._sampler
        )

    def _fill_outputs(self, turn: Turn, reply_ids: list[int], state_hashes: UInt64Array) -> Turn:
        limit_reason: FinishReason = "cancelled" if self._is_cancelled else "length"
        logprobs = self._sampler.logprobs[: len(reply_ids)] if self._sampler else []
        return replace(
            turn,
            logprobs=logprobs or UNSET,
            reply=decode_reply(self._tokenizer, reply_ids),
            reply_token_ids=reply_ids,
            finish_reason="stop" if len(state_hashes) > len(reply_ids) else limit_reason,
            state_digest=compute_state_digest(state_hashes),
        )
