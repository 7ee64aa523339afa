"""Tokenizes prompts off the event loop, in bounded memory.

A checkpoint's tokenizer needs about 80 bytes per character, and pauses the event loop meanwhile.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from msgspec import UNSET

from stickymoe.errors import ContextLengthExceededError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.prompt import check_imported_replies, encode_turn_prompt
from stickymoe.model.registry import Model
from stickymoe.schema import TurnInput

MAX_INLINE_TOKENIZE_CHARACTERS = 4096
CHUNK_CHARACTERS = 1 << 16
# A chunk boundary adds a few tokens, and the text of an invalid byte's token id takes three.
TOKEN_COUNT_MARGIN = 4


class PromptEncoder:
    def __init__(self, model: Model, context_limit: int) -> None:
        self._model = model
        self._context_limit = context_limit
        self._short_executor = ThreadPoolExecutor(2, "tokenize-short")
        self._long_executor = ThreadPoolExecutor(1, "tokenize-long")

    async def encode_prompt(
        self,
        turn_input: TurnInput,
        is_first_turn: bool,
        has_sampled_ids: bool,
        saved_reply_count: int,
    ) -> Int32Array:
        """Like `encode_turn_prompt`. Raises ContextLengthExceededError far over the limit."""

        def encode() -> Int32Array:
            check_imported_replies(self._model, turn_input, saved_reply_count)
            return encode_turn_prompt(self._model, turn_input, is_first_turn, has_sampled_ids)

        texts = _list_texts(turn_input, saved_reply_count)
        character_count = sum(map(len, texts))
        if character_count <= MAX_INLINE_TOKENIZE_CHARACTERS and not turn_input.history:
            return encode()
        loop, executor = asyncio.get_running_loop(), self._short_executor
        if character_count > CHUNK_CHARACTERS:
            executor = self._long_executor
            await loop.run_in_executor(executor, self._check_length, texts)
        return await loop.run_in_executor(executor, encode)

    def _check_length(self, texts: list[str]) -> None:
        token_count = 0
        for text in texts:
            for start in range(0, len(text), CHUNK_CHARACTERS):
                chunk = text[start : start + CHUNK_CHARACTERS]
                token_count += len(self._model.tokenizer.encode_text(chunk))
                if token_count > TOKEN_COUNT_MARGIN * self._context_limit:
                    raise ContextLengthExceededError(
                        f"history and message ({sum(map(len, texts))} characters) "
                        f"exceed the context limit of {self._context_limit} tokens"
                    )


def _list_texts(turn_input: TurnInput, saved_reply_count: int) -> list[str]:
    """Return the texts that are tokenized, for the prompt or for the check of role markers."""
    history = turn_input.history or ()
    return [
        turn_input.system or "",
        turn_input.message,
        *(exchange.message for exchange in history),
        *(
            exchange.reply
            for index, exchange in enumerate(history)
            if exchange.reply_token_ids is UNSET or index >= saved_reply_count
        ),
    ]
