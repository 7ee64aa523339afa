"""The entry node's copy of one reply, which outlives every attempt at a home."""

import functools
import time
from typing import Self

from stickymoe.dialogues.events import Saved, Tokens, TurnEvent
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.relay.pacer import ReleaseSchedule, SlotTimer, get_nearest_slot
from stickymoe.errors import InvalidRequestError, ServiceError, TurnConflictError, UnavailableError
from stickymoe.model.stop_strings import StopDecoder
from stickymoe.model.tokenizer import ChatTokenizer

MIN_BACKLOG_TOKENS = 9
"""They last about as long as the detection of a silent home takes."""


class ReplyStream:
    """Passes the text after `call.starting_after` tokens to `sink`, exactly once.

    A home streams only on a confirmed history, so every attempt produces the same tokens, unless
    faulty hardware changed one. The stream then ignores further tokens, and `finish` raises.
    Without `timer`, tokens are not paced. With one, use the stream as a context manager.
    """

    def __init__(
        self,
        call: TurnCall,
        tokenizer: ChatTokenizer,
        sink: TextSink,
        timer: SlotTimer | None = None,
    ) -> None:
        self.token_ids: list[int] = []
        """The tokens received so far."""
        self._skipped_count = call.starting_after
        self._decoder = StopDecoder(tokenizer.create_decoder(), call.turn_input.stop or ())
        # Most tokens need no decoder: they are whole characters, and no text is held before them.
        self._token_texts = None if call.turn_input.stop else _decode_vocabulary(tokenizer)
        self._is_decoder_idle = True
        self._sink = sink
        self._timer = timer
        self._schedule = ReleaseSchedule(time.monotonic_ns())
        self._decoded_count = 0
        self._text_parts: list[str] = []
        self._has_diverged = self._is_scheduled = False
        self._held_text, self._held_count = "", 0
        self._is_resumable = call.is_resumable

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        """A client that resumes after an error need not wait for the buffered tokens again."""
        if isinstance(error, ServiceError) and not self._has_diverged:
            self._flush_tokens()
        self._decoded_count = len(self.token_ids)

    def handle_event(self, event: TurnEvent) -> None:
        """Tokens that a replacement home repeats become a keep-alive."""
        if isinstance(event, Tokens):
            self._append_tokens(event)
            if self._decoded_count < len(self.token_ids):
                self._release_or_buffer(event)
            elif event.token_ids:
                self._sink("", 0)
        else:
            self._sink("", 0)

    def has_backlog(self) -> bool:
        return len(self.token_ids) - self._decoded_count >= MIN_BACKLOG_TOKENS

    def finish(self, saved: Saved) -> None:
        """Send the rest of the saved reply."""
        reply, token_count = saved.complete.reply, saved.complete.usage.completion_tokens
        del self.token_ids[self._decoded_count :]
        sent_count = max(self._decoded_count - self._held_count, self._skipped_count)
        if sent_count > token_count and saved.complete.finish_reason == "cancelled":
            raise TurnConflictError(f"the turn was cancelled, and saved with {token_count} tokens")
        if self._skipped_count == token_count > 0:  # The last token's event had all the text.
            return
        if self._skipped_count > token_count:
            raise InvalidRequestError(
                f"cannot resume after {self._skipped_count} tokens: the reply has {token_count}"
            )
        if self._decoded_count < self._skipped_count:
            self._decode_tokens(saved.token_ids[self._decoded_count : self._skipped_count])
        sent_text = "".join(self._text_parts).removesuffix(self._held_text)
        if not reply.startswith(sent_text):
            raise UnavailableError(
                "the streamed text differs from the saved reply: retry to get it"
            )
        unsent_count = max(0, token_count - sent_count)
        if unsent_count or len(reply) > len(sent_text):
            self._sink(reply[len(sent_text) :], unsent_count)

    def _append_tokens(self, event: Tokens) -> None:
        new_ids = event.token_ids
        if event.offset < len(self.token_ids):
            repeated_ids = self.token_ids[event.offset : event.offset + len(new_ids)]
            self._has_diverged |= repeated_ids != new_ids[: len(repeated_ids)]
            new_ids = new_ids[len(repeated_ids) :]
        if self._has_diverged:
            del self.token_ids[self._decoded_count :]
            return
        self.token_ids += new_ids
        if self._decoded_count < self._skipped_count:
            self._decode_tokens(self.token_ids[self._decoded_count : self._skipped_count])

    def _release_or_buffer(self, event: Tokens) -> None:
        if not event.is_paced or self._timer is None:
            self._flush_tokens()
            return
        if event.repeated_count and not self._decoded_count:
            self._send_tokens(self.token_ids[: event.repeated_count])
        if not self._is_scheduled:
            slot = get_nearest_slot(time.monotonic_ns())
            if slot >= self._schedule.next_slot:
                self._release_due_tokens(slot)
            else:
                self._is_scheduled = True
                self._timer.call_at_slot(self._schedule.next_slot, self._release_due_tokens)

    def _release_due_tokens(self, slot: int) -> None:
        """The hot path: it runs about once per token."""
        start_index = self._decoded_count
        buffered_count = len(self.token_ids) - start_index
        self._is_scheduled = False
        if buffered_count <= 0 or self._timer is None:
            return
        count = self._schedule.plan_release(buffered_count, slot)
        if count < buffered_count:
            self._is_scheduled = True
            self._timer.call_at_slot(self._schedule.next_slot, self._release_due_tokens)
        texts = self._token_texts if count == 1 and self._is_decoder_idle else None
        if texts is None or (text := texts[self.token_ids[start_index]]) is None:
            self._send_tokens(self.token_ids[start_index : start_index + count])
        else:
            self._text_parts.append(text)
            self._decoded_count += 1
            self._sink(text, 1)

    def _flush_tokens(self) -> None:
        if token_ids := self.token_ids[self._decoded_count :]:
            self._send_tokens(token_ids)

    def _send_tokens(self, token_ids: list[int]) -> None:
        """A resumable event never ends at a token that leaves pending text.

        A cancellation can make any token the last, and its pending text would repeat its event id.
        """
        if not self._is_resumable:
            self._sink(self._decode_tokens(token_ids), len(token_ids))
            return
        text, count = "", 0
        for token_id in token_ids:
            self._held_text += self._decode_tokens([token_id])
            self._held_count += 1
            if self._is_decoder_idle:
                text += self._held_text
                count += self._held_count
                self._held_text, self._held_count = "", 0
        self._sink(text, count)  # A keep-alive if every token is held.

    def _decode_tokens(self, token_ids: list[int]) -> str:
        text = self._decoder.decode(token_ids)
        self._text_parts.append(text)
        self._decoded_count += len(token_ids)
        self._is_decoder_idle = not self._decoder.has_pending_text
        return text


@functools.cache
def _decode_vocabulary(tokenizer: ChatTokenizer) -> list[str | None]:
    """Return each token's text, or None if it is not valid UTF-8 by itself."""
    texts = [data.decode(errors="replace") for data in tokenizer.token_bytes]
    return [None if "\ufffd" in text else text for text in texts]
