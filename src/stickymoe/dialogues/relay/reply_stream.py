"""The entry node's copy of one reply, which outlives every attempt at a home."""

from collections.abc import Callable

from stickymoe.dialogues.events import Saved, Started, Tokens, TurnEvent
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.errors import InvalidRequestError, UnavailableError
from stickymoe.model.stop_strings import StopDecoder
from stickymoe.model.tokenizer import ChatTokenizer


class ReplyStream:
    """Passes the text after `call.starting_after` tokens to `sink`, exactly once.

    A home streams only on a confirmed history, so every attempt produces the same tokens, unless
    faulty hardware changed one. The stream then ignores further tokens, and `finish` raises.
    """

    def __init__(
        self,
        call: TurnCall,
        tokenizer: ChatTokenizer,
        sink: TextSink,
        on_started: Callable[[], None] | None = None,
    ) -> None:
        self.has_started_turn = False
        self.token_ids: list[int] = []
        """The tokens received so far."""
        self._skipped_count = call.starting_after
        self._decoder = StopDecoder(tokenizer.create_decoder(), call.turn_input.stop or ())
        self._sink = sink
        self._on_started = on_started
        self._decoded_count = 0
        self._text_parts: list[str] = []
        self._has_diverged = False
        self._may_keep_alive: Callable[[], bool] = lambda: True

    def start_attempt(self, may_keep_alive: Callable[[], bool]) -> None:
        """A keep-alive commits the HTTP status, so it is dropped unless `may_keep_alive()`."""
        self._may_keep_alive = may_keep_alive

    def handle_event(self, event: TurnEvent) -> None:
        """Tokens that a replacement home repeats become a keep-alive."""
        if isinstance(event, Started):
            self.has_started_turn = True
            if self._on_started is not None:
                self._on_started()
        elif isinstance(event, Tokens) and self._append_tokens(event):
            self._release_tokens(len(self.token_ids))
        elif self._may_keep_alive():
            self._sink("", 0)

    def finish(self, saved: Saved) -> None:
        """Send the rest of the saved reply."""
        reply, token_count = saved.complete.reply, saved.complete.usage.completion_tokens
        if self._skipped_count > token_count:
            raise InvalidRequestError(
                f"cannot resume after {self._skipped_count} tokens: the reply has {token_count}"
            )
        if self._decoded_count < self._skipped_count:
            self._decode_tokens(saved.token_ids[self._decoded_count : self._skipped_count])
        sent_text = "".join(self._text_parts)
        if not reply.startswith(sent_text):
            raise UnavailableError(
                "the streamed text differs from the saved reply: retry to get it"
            )
        unsent_count = max(0, token_count - max(self._decoded_count, self._skipped_count))
        if unsent_count or len(reply) > len(sent_text):
            self._sink(reply[len(sent_text) :], unsent_count)

    def _append_tokens(self, event: Tokens) -> bool:
        """Return whether the event has tokens for the client."""
        repeated_ids = self.token_ids[event.offset : event.offset + len(event.token_ids)]
        self._has_diverged |= repeated_ids != event.token_ids[: len(repeated_ids)]
        if self._has_diverged or len(repeated_ids) == len(event.token_ids):
            return False
        self.token_ids += event.token_ids[len(repeated_ids) :]
        if self._decoded_count < self._skipped_count:
            self._decode_tokens(self.token_ids[self._decoded_count : self._skipped_count])
        return len(self.token_ids) > self._skipped_count

    def _release_tokens(self, end_index: int) -> None:
        token_ids = self.token_ids[self._decoded_count : end_index]
        self._sink(self._decode_tokens(token_ids), len(token_ids))

    def _decode_tokens(self, token_ids: list[int]) -> str:
        text = self._decoder.decode(token_ids)
        self._text_parts.append(text)
        self._decoded_count += len(token_ids)
        return text
