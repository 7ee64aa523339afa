"""Tokenizes prompts off the event loop, in bounded memory.

A checkpoint's tokenizer needs about 80 bytes per character, and pauses the event loop meanwhile.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from msgspec import UNSET

from stickymoe.errors import ContextLengthExceededError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.prompt import encode_turn_prompt
from stickymoe.model.registry import Model
from stickymoe.schema import TurnInput

MAX_INLINE_TOKENIZE_CHARACTERS = 4096
CHUNK_CHARACTERS = 1 << 16
# A chunk boundary changes the token count by a few tokens, far less than this factor allows for.
TOKEN_COUNT_MARGIN = 2


class PromptEncoder:
    def __init__(self, model: Model, context_limit: int) -> None:
        self._model = model
        self._context_limit = context_limit
        self._short_executor = ThreadPoolExecutor(2, "tokenize-short")
        self._long_executor = ThreadPoolExecutor(1, "tokenize-long")

    async def encode_prompt(
        self, turn_input: TurnInput, is_first_turn: bool, has_sampled_ids: bool
    ) -> Int32Array:
        """Like `encode_turn_prompt`. Raises ContextLengthExceededError far over the limit."""
        arguments = self._model, turn_input, is_first_turn, has_sampled_ids
        texts = _list_texts(turn_input)
        character_count = sum(map(len, texts))
        if character_count <= MAX_INLINE_TOKENIZE_CHARACTERS and not turn_input.history:
            return encode_turn_prompt(*arguments)
        loop, executor = asyncio.get_running_loop(), self._short_executor
        if character_count > CHUNK_CHARACTERS:
            executor = self._long_executor
            await loop.run_in_executor(executor, self._check_length, texts)
        return await loop.run_in_executor(executor, encode_turn_prompt, *arguments)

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


def _list_texts(turn_input: TurnInput) -> list[str]:
    """Return the texts that have no given token ids."""
    history = turn_input.history or ()
    return [
        turn_input.system or "",
        turn_input.message,
        *(exchange.message for exchange in history),
        *(exchange.reply for exchange in history if exchange.reply_token_ids is UNSET),
    ]
