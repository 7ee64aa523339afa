"""Builds the payload of a saved turn of the synthetic model."""

from stickymoe.dialogues.messages import TurnOrigin
from stickymoe.dialogues.storage.records import HistoryCodec, encode_record
from stickymoe.dialogues.storage.turn_record import TurnRecord
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.prompt import encode_messages
from stickymoe.model.registry import load_model
from stickymoe.model.tokenizer import decode_reply
from stickymoe.schema import Message, Usage

MODEL = load_model("synthetic-small")
CODEC = HistoryCodec(MODEL, 32_768)
HELLO = ChatInput((Message("user", "hello"),))


def create_payload(turn_input=HELLO, sampled_ids=b"hi", stopped_reply=None):
    reply = decode_reply(MODEL.tokenizer, sampled_ids) if stopped_reply is None else stopped_reply
    prompt_ids = encode_messages(MODEL, turn_input.messages, True)
    record = TurnRecord(
        CODEC.compress_turn(turn_input, reply, list(sampled_ids), stopped_reply is not None),
        CODEC.model_identity,
        CODEC.compute_prompt_digest(prompt_ids),
        context_limit=CODEC.context_limit,
        finish_reason="stop",
        state_digest="",
        usage=Usage(len(prompt_ids), 0, len(sampled_ids)),
        home_node="node",
        home_site="site",
        expert_sites=(),
        finished_at_s=0.0,
        origin=TurnOrigin(),
    )
    return encode_record(record)
