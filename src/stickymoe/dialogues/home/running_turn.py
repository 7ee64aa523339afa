"""One turn in progress at its home: its generation and the clients that share its stream."""

import asyncio
import contextlib
import copy
import dataclasses
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import asdict

from stickymoe.dialogues.events import EventSink, KeepAlive, Tokens, TurnEvent, TurnOutcome
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.engine.interface import (
    Generation,
    GenerationRequest,
    GenerationResult,
    InferenceEngine,
)
from stickymoe.engine.turn_phases import record_phases
from stickymoe.errors import BusyError, RetryableError, ServiceError, UnavailableError
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.stop_strings import StopDecoder
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.schema import TurnTrace
from stickymoe.ticks import extend_to_tick_s
from stickymoe.timeouts import DialogueTimeouts

MAX_ATTACHED_REQUESTS = 256
_SLOW_FIRST_TOKEN_NS = 280_000_000

logger = logging.getLogger(__name__)


class RunningTurn:
    """Submits the generation on construction, and withholds its tokens until `stream_reply`.

    `outcome` is done once the turn is saved, has failed, or has lost its last client, unless
    any of its requests was a background one.

    A `ServiceError` is stored and raised as a copy. A stored traceback would form a reference cycle
    with this object, and under overload collecting those stalls every stream (journal/overload.md).
    """

    def __init__(
        self,
        call: TurnCall,
        resolved_input: ChatInput,
        request: GenerationRequest,
        engine: InferenceEngine,
        tokenizer: ChatTokenizer,
        timeouts: DialogueTimeouts,
        arrival_ns: int | None = None,
    ) -> None:
        self._submit_ns = time.monotonic_ns()
        self._arrival_ns = arrival_ns or self._submit_ns
        self._first_token_ns = self._streaming_ns = self._result_ns = 0
        self._engine = engine
        self._was_paced = False
        self.call = call
        self.resolved_input = resolved_input
        self.request = request
        self.outcome: asyncio.Future[TurnOutcome] = asyncio.get_running_loop().create_future()
        self._tokenizer = tokenizer
        self._timeouts = timeouts
        self._decoder = StopDecoder(tokenizer.create_decoder(), resolved_input.stop)
        self._is_background = False
        self._kept_token_count: int | None = None
        self._text_parts: list[str] = []
        self._token_ids: list[int] = []
        self._last_batch_offset = 0
        self._sent_token_ids: Sequence[int] = ()
        self._client_count = 0
        self._waiter_count = 0
        self._streaming_sinks: list[EventSink] = []
        self._silent_sinks: list[EventSink] = []
        self.has_result = False
        self.has_started = self.is_streaming = False
        self.is_indexed = False
        """Whether this turn has added its dialogue to the lists of its end users."""
        if call.sent_token_ids:
            request = dataclasses.replace(request, forced_token_ids=call.sent_token_ids)
        self._admission: Generation | RetryableError
        try:
            self._admission = engine.submit(request, self._on_tokens)
        except RetryableError as refusal:
            # Raised only after the log read, which may still turn this request into a replay.
            self._admission = copy.copy(refusal)
        self.was_admitted = not isinstance(self._admission, RetryableError)
        self._admitted_ns = time.monotonic_ns()

    @property
    def has_stop_match(self) -> bool:
        return self._decoder.stop_token_count is not None

    def get_known_token_ids(self) -> Sequence[int]:
        """Return the reply so far, which a former home may have sent before this one has it."""
        return max(self._token_ids, self._sent_token_ids, key=len)

    async def resolve_with(self, complete: Callable[[], Awaitable[TurnOutcome]]) -> None:
        """Set `outcome` to the result of `complete`, unless the turn has ended meanwhile."""
        with contextlib.suppress(asyncio.InvalidStateError):
            try:
                self.outcome.set_result(await complete())
            except ServiceError as error:
                self.outcome.set_exception(copy.copy(error))
            except Exception as error:
                self.outcome.set_exception(error)

    def report_start(self) -> None:
        """Call it once the history is confirmed."""
        self.has_started = True
        if self.was_admitted:
            self._schedule_keep_alive()
            self.outcome.add_done_callback(lambda _: self._keep_alive_timer.cancel())
            if self._is_background:  # Its client need not wait for the first token.
                _send_event(self._streaming_sinks, KeepAlive())

    def require_generation(self) -> Generation:
        """Return the admitted generation, or raise the engine's refusal."""
        if isinstance(self._admission, RetryableError):
            raise copy.copy(self._admission)
        return self._admission

    async def stream_reply(self) -> tuple[str, GenerationResult]:
        """Send the withheld and all further tokens to the clients, and return the whole reply."""
        generation = self.require_generation()
        self.is_streaming = True
        self._streaming_ns = time.monotonic_ns()
        self._record_first_text()
        self._send_backlog(self._streaming_sinks, self._check_pacing())
        try:
            result = await generation.wait()
        finally:
            self._keep_alive_timer.cancel()
        self.has_result, self._result_ns = True, time.monotonic_ns()
        if result.finish_reason == "cancelled":  # The decoder may be past the kept tokens.
            self._decoder = StopDecoder(self._tokenizer.create_decoder(), self.resolved_input.stop)
            self._text_parts = [self._decoder.decode(result.output_token_ids)]
        elif self._was_paced:  # The end of the reply does not wait in a jitter buffer.
            _send_event(self._streaming_sinks, Tokens(len(self._token_ids), []))
        if not (self._text_parts or self.resolved_input.stop):
            self._text_parts = [self._decoder.decode(self._token_ids)]
        return "".join(self._text_parts) + self._decoder.flush(), result

    def create_trace(self, node_name: str) -> TurnTrace:
        """Call it once the turn is saved."""
        first_text_ns = max(self._first_token_ns or self._result_ns, self._streaming_ns)
        times_ns = (
            self._arrival_ns,
            self._submit_ns,
            first_text_ns,
            self._result_ns,
            time.monotonic_ns(),
        )
        lookup_ms, first_ms, decode_ms, commit_ms = (
            (end - start) // 100_000 / 10 for start, end in itertools.pairwise(times_ns)
        )
        total_ms = (times_ns[-1] - times_ns[0]) // 100_000 / 10
        trace = TurnTrace(lookup_ms, first_ms, decode_ms, commit_ms, total_ms, node=node_name)
        if (ids := self.call.trace_ids) is not None:
            logger.info("traced turn served", extra=asdict(ids) | asdict(trace))
        return trace

    def abort_generation(self) -> None:
        if not isinstance(self._admission, RetryableError):
            self._admission.abort()
        # Breaks the reference cycle through `_on_tokens`, so the engine's buffers are freed now.
        self._admission = UnavailableError("the generation was aborted")

    def redirect_clients(self) -> bool:
        """End the turn, so that its entry nodes continue it elsewhere after its tokens.

        Returns False if it may be saved here, or has no client to continue it.
        """
        if self.has_result or self.outcome.done() or not self._client_count:
            return False
        self._send_backlog(self._silent_sinks, is_paced=False)
        self.outcome.set_result(Redirect(None))
        return True

    async def join(self, call: TurnCall, sink: EventSink | None) -> TurnOutcome:
        """Stream the reply from its start. Cancelling the last call cancels `outcome`."""
        self._check_attached_requests()
        self._client_count += 1
        self._sent_token_ids = max(self._sent_token_ids, call.sent_token_ids, key=len)
        if call.is_background and not self._is_background:
            self._is_background = True
            self.outcome.add_done_callback(_retrieve_exception)
        if call.kept_token_count is not None:
            self._keep_tokens(call.kept_token_count or max(1, len(self.get_known_token_ids())))
        if sink is not None and call.is_streamed:
            self._streaming_sinks.append(sink)
            # The last batch is paced, so that it lasts until the next one.
            self._send_backlog([sink], self._check_pacing(), self._last_batch_offset)
        elif sink is not None:
            self._silent_sinks.append(sink)
        try:
            return await asyncio.shield(self.outcome)
        except ServiceError as error:
            raise copy.copy(error.with_traceback(None)) from None
        finally:
            if sink is not None:
                (self._streaming_sinks if call.is_streamed else self._silent_sinks).remove(sink)
            self._client_count -= 1
            if self._client_count == 0 and not self._is_background:
                self.outcome.cancel()

    async def wait_for_outcome(self) -> None:
        """Hold another request of the dialogue until `outcome` is done."""
        self._check_attached_requests()
        self._waiter_count += 1
        try:
            await asyncio.wait([self.outcome])
        finally:
            self._waiter_count -= 1

    def _keep_tokens(self, token_count: int) -> None:
        """Cancel the turn once it has `token_count` tokens, unless it ends by then."""
        if token_count < (self._kept_token_count or self.request.sampling.max_tokens):
            self._kept_token_count = token_count
            self._cancel_if_due()

    def _cancel_if_due(self) -> None:
        kept_count, stop_count = self._kept_token_count, self._decoder.stop_token_count
        if kept_count is None or (stop_count is not None and stop_count <= kept_count):
            return
        if kept_count <= len(self._token_ids) and not isinstance(self._admission, RetryableError):
            self._admission.stop_after(kept_count, "cancelled")

    def _check_attached_requests(self) -> None:
        if self._client_count + self._waiter_count >= MAX_ATTACHED_REQUESTS:
            raise BusyError(f"{MAX_ATTACHED_REQUESTS} requests wait for the dialogue's turn")

    def _schedule_keep_alive(self) -> None:
        loop = self.outcome.get_loop()
        self._keep_alive_timer = loop.call_later(
            extend_to_tick_s(self._timeouts.keep_alive_interval_s),
            self._send_keep_alive,
            self._count_sent_tokens(),
        )

    def _send_keep_alive(self, earlier_count: int) -> None:
        """A reply also waits in its middle, if it is paused for KV memory."""
        self._schedule_keep_alive()
        if self._count_sent_tokens() == earlier_count:
            _send_event(self._streaming_sinks, KeepAlive())

    def _count_sent_tokens(self) -> int:
        return len(self._token_ids) if self.is_streaming else 0

    def _send_backlog(self, sinks: list[EventSink], is_paced: bool, sent_count: int = 0) -> None:
        if self.is_streaming and self._token_ids:
            repeated_count = max(sent_count, self._count_repeated_tokens())
            _send_event(sinks, Tokens(0, self._token_ids.copy(), is_paced, repeated_count))

    def _count_repeated_tokens(self) -> int:
        generation = self._admission
        return 0 if isinstance(generation, RetryableError) else generation.repeated_token_count

    def _check_pacing(self) -> bool:
        is_paced = self._engine.is_paced
        self._was_paced |= is_paced
        return is_paced

    def _record_first_text(self) -> None:
        """Record the phases once the first token exists and the ballot is confirmed."""
        if not (self._first_token_ns and self._streaming_ns):
            return
        end_ns = max(self._first_token_ns, self._streaming_ns)
        phases = {
            "lookup_ns": self._submit_ns - self._arrival_ns,
            "admission_ns": self._admitted_ns - self._submit_ns,
            "engine_ns": self._first_token_ns - self._admitted_ns,
            "ballot_wait_ns": end_ns - self._first_token_ns,
            "total_ns": end_ns - self._arrival_ns,
            "concurrent_ballot_ns": self._streaming_ns - self._admitted_ns,
        }
        record_phases("turn_first_text", **phases)
        if phases["total_ns"] > _SLOW_FIRST_TOKEN_NS:
            record_phases("turn_slow_first_text", **phases)

    def _on_tokens(self, token_ids: list[int]) -> None:
        if not self._first_token_ns:
            self._first_token_ns = time.monotonic_ns()
            self._record_first_text()
        offset = self._last_batch_offset = len(self._token_ids)
        if self._kept_token_count is not None:
            token_ids = token_ids[: max(0, self._kept_token_count - offset)]
        if self.resolved_input.stop:  # Otherwise, the text is needed only at the end.
            self._text_parts.append(self._decoder.decode(token_ids))
        if (stop_token_count := self._decoder.stop_token_count) is not None:
            self.require_generation().stop_after(stop_token_count)
            token_ids = token_ids[: stop_token_count - offset]
        self._token_ids += token_ids
        self._cancel_if_due()
        if self.is_streaming:
            repeated_count = 0 if offset else self._count_repeated_tokens()
            event = Tokens(offset, token_ids, self._check_pacing(), repeated_count)
            _send_event(self._streaming_sinks, event)


def _retrieve_exception(outcome: asyncio.Future[TurnOutcome]) -> None:
    """No client may be left to receive a background turn's ServiceError."""
    if not outcome.cancelled() and (error := outcome.exception()) is not None:
        level = logging.INFO if isinstance(error, ServiceError) else logging.ERROR
        logger.log(level, "background turn failed", exc_info=error)


def _send_event(sinks: list[EventSink], event: TurnEvent) -> None:
    for sink in sinks:
        sink(event)
