"""A loaded model, and the fingerprint that peers, turn logs and spilled caches must share."""

import hashlib
from dataclasses import dataclass, replace

import msgspec

from stickymoe.errors import InvalidRequestError
from stickymoe.model.arithmetic import ARITHMETIC_VERSION
from stickymoe.model.config import MAX_CONTEXT_TOKENS, ModelConfig
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.model.weights import WeightSource
from stickymoe.schema import ChatFormat


@dataclass(frozen=True)
class Model:
    """`fingerprint` covers the weights, the tokenizer and the arithmetic, but not `chat_format`."""

    config: ModelConfig
    tokenizer: ChatTokenizer
    fingerprint: str
    weights: WeightSource

    @property
    def chat_format(self) -> ChatFormat:
        limit = self.config.max_context_tokens
        return ChatFormat(
            self.tokenizer.framing_name,
            self.config.extra_end_token_ids,
            limit if limit < MAX_CONTEXT_TOKENS else None,
        )

    @property
    def peer_fingerprint(self) -> str:
        """Covers everything that determines a reply, so the nodes of a cluster must share it."""
        return compute_fingerprint(self.fingerprint, self.chat_format)

    def replace_chat_format(self, chat_format: ChatFormat) -> "Model":
        """Return the model as it generated a turn that was saved with `chat_format`."""
        limit = chat_format.max_context_tokens or MAX_CONTEXT_TOKENS
        try:
            tokenizer = self.tokenizer.replace_framing(chat_format.framing)
        except KeyError:
            raise InvalidRequestError(
                f"model {self.config.name} has no framing={chat_format.framing!r}"
            ) from None
        config = msgspec.structs.replace(
            self.config,
            extra_end_token_ids=chat_format.extra_end_token_ids,
            max_context_tokens=limit,
        )
        return replace(self, config=config, tokenizer=tokenizer)


def compute_fingerprint(*components: object) -> str:
    """Hash the arithmetic version and the MessagePack encoding of `components`."""
    identity = msgspec.msgpack.encode([ARITHMETIC_VERSION, *components])
    return hashlib.blake2b(identity, digest_size=16).hexdigest()
