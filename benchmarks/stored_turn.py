"""Time the building of a context from saved turns, and count their stored bytes.

The text is the project's documents. Usage: python benchmarks/stored_turn.py [MODEL]
"""

import dataclasses
import sys
import timeit
from collections.abc import Callable
from pathlib import Path
from typing import cast

from stickymoe.dialogues.messages import TurnOrigin
from stickymoe.dialogues.storage.records import HistoryCodec, encode_record
from stickymoe.dialogues.storage.turn_record import TurnRecord
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.prompt import encode_messages
from stickymoe.model.registry import load_model
from stickymoe.model.tokenizer import decode_reply
from stickymoe.schema import Message, Usage
from stickymoe.turn_log.service import DialogueLog

# For each turn count: the tokens of a message, and of a reply.
TURN_SIZES = {12: 450, 100: 150}


@dataclasses.dataclass(eq=False)
class FakeView:
    payloads: list[bytes]


def create_payload(codec: HistoryCodec, index: int, message: str, reply_ids: list[int]) -> bytes:
    turn_input = ChatInput((Message("user", message),), max_tokens=256)
    prompt_ids = encode_messages(codec.model, turn_input.messages, index == 0)
    reply = decode_reply(codec.tokenizer, reply_ids)
    record = TurnRecord(
        codec.compress_turn(turn_input, reply, reply_ids, has_stop_match=False),
        codec.model_identity,
        codec.compute_prompt_digest(prompt_ids),
        context_limit=codec.context_limit,
        finish_reason="stop",
        state_digest="0" * 32,
        usage=Usage(5000, 4000, len(reply_ids)),
        home_node="edge-a1-0",
        home_site="edge-a1",
        expert_sites=(),
        finished_at_s=0.0,
        origin=TurnOrigin(),
    )
    return encode_record(record)


def measure_us(function: Callable[[], object]) -> str:
    times_s = sorted(timeit.repeat(function, repeat=51, number=1))
    return f"{times_s[len(times_s) // 2] * 1e6:.0f} us"


def measure_dialogue(codec: HistoryCodec, text: str, turn_count: int, token_count: int) -> None:
    token_ids = codec.tokenizer.encode_text(text).tolist()
    chunks = [token_ids[i * token_count : (i + 1) * token_count] for i in range(2 * turn_count)]
    messages = [decode_reply(codec.tokenizer, chunk) for chunk in chunks[::2]]
    payloads = [create_payload(codec, i, messages[i], chunks[2 * i + 1]) for i in range(turn_count)]
    view = cast(DialogueLog, FakeView(payloads))
    context_ids = codec.build_history(payloads)[
        : -token_count - len(codec.tokenizer.reply_suffix_token_ids)
    ]
    after_save = measure_us(lambda: codec.cache_saved_turn(view, turn_count - 1, context_ids))
    warm = measure_us(lambda: codec.get_history(view))
    print(
        f"{turn_count} turns: {sum(map(len, payloads))} bytes; "
        f"context at the home {warm} and {after_save} after a save, "
        f"at a new home {measure_us(lambda: codec.build_history(payloads))}; "
        f"encoding a turn {measure_us(lambda: create_payload(codec, 1, messages[0], chunks[1]))}"
    )


def main() -> None:
    model = load_model(sys.argv[1] if len(sys.argv) > 1 else "synthetic-small")
    paths = sorted((Path(__file__).parent.parent / "docs").glob("*.md"))
    text = "".join(path.read_text() for path in paths)
    for turn_count, token_count in TURN_SIZES.items():
        measure_dialogue(HistoryCodec(model, 32_768), text, turn_count, token_count)


if __name__ == "__main__":
    main()
