"""Tokenizes prompts off the event loop, in bounded memory.

A checkpoint's tokenizer needs about 80 bytes per character, and pauses the event loop meanwhile.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from msgspec import UNSET

from stickymoe.dialogues.storage.records import HistoryCodec, count_content_bytes
from stickymoe.model.arrays import Int32Array
from stickymoe.model.chat_input import ChatInput, render_text
from stickymoe.model.grammar import load_vocabulary
from stickymoe.model.prompt import check_messages, encode_messages
from stickymoe.model.sampler import check_decoding
from stickymoe.schema import create_context_error
from stickymoe.turn_log.service import DialogueLog

MAX_INLINE_TOKENIZE_CHARACTERS = 4096
MAX_INLINE_MESSAGE_COUNT = 32
CHUNK_CHARACTERS = 1 << 16
# A chunk boundary adds a few tokens, and the text of an invalid byte's token id takes three.
TOKEN_COUNT_MARGIN = 4


class PromptEncoder:
    def __init__(self, codec: HistoryCodec) -> None:
        self._codec = codec
        self._model = codec.model
        self._context_limit = codec.context_limit
        self._short_executor = ThreadPoolExecutor(2, "tokenize-short")
        self._long_executor = ThreadPoolExecutor(1, "tokenize-long")
        self._grammar_executor = ThreadPoolExecutor(2, "check-grammar")
        load_vocabulary(self._model)  # Before any stream that it would stall.

    async def cache_history(self, view: DialogueLog) -> None:
        """Tokenize a long history in a thread, so that `HistoryCodec.get_history` need not."""
        payloads = self._codec.list_uncached_payloads(view)
        if (
            len(payloads) > MAX_INLINE_MESSAGE_COUNT
            or count_content_bytes(payloads) > MAX_INLINE_TOKENIZE_CHARACTERS
        ):
            await asyncio.get_running_loop().run_in_executor(
                self._short_executor, self._codec.cache_history, view, view.payloads
            )

    async def encode_prompt(
        self, turn_input: ChatInput, is_first_turn: bool, has_sampled_ids: bool
    ) -> Int32Array:
        """Check and encode the messages. Raises ContextLengthExceededError far over the limit."""
        messages = turn_input.messages
        if (decoding := turn_input.decoding) is not None:
            await asyncio.get_running_loop().run_in_executor(
                self._grammar_executor if decoding.grammar else self._short_executor,
                check_decoding,
                self._model,
                decoding,
            )

        def encode() -> Int32Array:
            check_messages(self._model, messages, has_sampled_ids)
            return encode_messages(self._model, messages, is_first_turn)

        character_count = turn_input.count_characters()
        is_short = character_count <= MAX_INLINE_TOKENIZE_CHARACTERS
        if is_short and len(messages) <= MAX_INLINE_MESSAGE_COUNT:
            return encode()
        loop, executor = asyncio.get_running_loop(), self._short_executor
        if character_count > CHUNK_CHARACTERS:
            executor = self._long_executor
            texts = [render_text(item) for item in messages if item.token_ids is UNSET]
            await loop.run_in_executor(executor, self._check_length, texts)
        return await loop.run_in_executor(executor, encode)

    def _check_length(self, texts: list[str]) -> None:
        token_count = 0
        for text in texts:
            for start in range(0, len(text), CHUNK_CHARACTERS):
                chunk = text[start : start + CHUNK_CHARACTERS]
                token_count += len(self._model.tokenizer.encode_text(chunk))
                if token_count > TOKEN_COUNT_MARGIN * self._context_limit:
                    subject = f"history and message ({sum(map(len, texts))} characters)"
                    raise create_context_error(subject, self._context_limit)
