"""Ends a reply at the first token whose text completes a stop string."""

from collections.abc import Iterable, Sequence

from stickymoe.model.tokenizer import IncrementalDecoder


class StopDecoder:
    """Decodes a reply, withholding text that may be the beginning of a stop string.

    The text and `stop_token_count`, which includes the completing token, do not depend on how the
    token ids are chunked.
    """

    def __init__(self, decoder: IncrementalDecoder, stop_strings: Sequence[str]) -> None:
        self.stop_token_count: int | None = None
        self._decoder = decoder
        self._stop_strings = stop_strings
        self._withheld_text = ""
        self._token_count = 0

    @property
    def has_pending_text(self) -> bool:
        """Whether `flush` may return text."""
        has_text = bool(self._withheld_text) or self._decoder.has_incomplete_character
        return has_text and not self.stop_token_count

    def decode(self, token_ids: Iterable[int]) -> str:
        """Return the text that is now known to be in the reply. Ignores tokens after a stop."""
        if not self._stop_strings:
            return self._decoder.decode(token_ids)
        return "".join(map(self._decode_token, token_ids))

    def flush(self) -> str:
        """Return the rest of a reply that has ended. A final U+FFFD may complete a stop string."""
        if self.stop_token_count:
            return ""
        return self._truncate_at_stop(self._withheld_text + self._decoder.flush())

    def _decode_token(self, token_id: int) -> str:
        if self.stop_token_count:
            return ""
        self._token_count += 1
        text = self._truncate_at_stop(self._withheld_text + self._decoder.decode([token_id]))
        if self.stop_token_count:
            return text
        split_index = next(i for i in range(len(text) + 1) if self._is_stop_prefix(text[i:]))
        self._withheld_text = text[split_index:]
        return text[:split_index]

    def _truncate_at_stop(self, text: str) -> str:
        if match_indices := [text.index(stop) for stop in self._stop_strings if stop in text]:
            self.stop_token_count = self._token_count
        return text[: min(match_indices, default=None)]

    def _is_stop_prefix(self, text: str) -> bool:
        return any(stop.startswith(text) for stop in self._stop_strings)
