"""The stored turn, and the histories that are built from it."""

import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.audit.stored_text import append_decompressed_text
from stickymoe.dialogues.storage.records import HistoryCodec, decode_record, encode_record
from stickymoe.model.chat_input import ChatInput, ResponseFields
from stickymoe.model.prompt import encode_messages
from stickymoe.schema import Message
from tests.support.records import CODEC, HELLO, MODEL, create_payload


@dataclasses.dataclass(eq=False)
class FakeView:
    payloads: list


def frame_turn(reply_ids):
    return list(b"\xfdhello\xfe%b\xff" % reply_ids)


@pytest.mark.parametrize(
    ("sampled_ids", "stopped_reply", "history_ids"),
    [
        (b"hi", None, b"hi"),
        (b"h\x80", None, b"h\x80"),
        (b"hi END", "hi ", b"hi "),
        (b"", None, b""),
    ],
)
def test_record_gives_the_sampled_ids_and_the_history(sampled_ids, stopped_reply, history_ids):
    payload = create_payload(HELLO, sampled_ids, stopped_reply)
    assert CODEC.get_sampled_token_ids(decode_record(payload)) == list(sampled_ids)
    assert CODEC.build_history([payload]).tolist() == frame_turn(history_ids)
    messages = [*CODEC.list_messages([payload]), *HELLO.messages]
    assert encode_messages(MODEL, messages, True).tolist()[:-7] == frame_turn(history_ids)


def test_text_is_compressed_and_still_found_by_the_checks_for_deleted_text():
    payload = create_payload(ChatInput((Message("user", "a private sentence " * 500),)))
    assert len(payload) < 400 and b"private" not in payload
    assert b"a private sentence" in append_decompressed_text(b"page" + payload + b"page")


def test_view_is_tokenized_once_unless_its_turns_are_replaced():
    view = FakeView([create_payload(HELLO, b"a")])
    assert CODEC.get_history(view).tolist() == frame_turn(b"a")
    view.payloads = [*view.payloads, create_payload(HELLO, b"b")]
    assert CODEC.list_uncached_payloads(view) == view.payloads[1:]
    assert CODEC.get_history(view).tolist() == frame_turn(b"a") + frame_turn(b"b")
    view.payloads = [create_payload(HELLO, b"c"), view.payloads[1]]
    assert CODEC.get_history(view).tolist() == frame_turn(b"c") + frame_turn(b"b")


def test_saved_turn_need_not_be_tokenized():
    view = FakeView([create_payload(HELLO, b"h\x80")])
    CODEC.cache_saved_turn(view, 0, encode_messages(MODEL, HELLO.messages, True))
    assert not CODEC.list_uncached_payloads(view)
    assert CODEC.get_history(view).tolist() == frame_turn(b"h\x80")


def test_changed_tokenization_is_reported(caplog):
    payload = encode_record(replace(decode_record(create_payload()), prompt_digest=1))
    assert CODEC.build_history([payload]).tolist() == frame_turn(b"hi")
    assert "encodes saved turn 0 differently" in caplog.text


def test_instructions_are_not_inherited():
    messages = (Message("system", "instructions"), *HELLO.messages)
    payload = create_payload(ChatInput(messages, response_fields=ResponseFields(True)))
    assert CODEC.list_messages([payload]) == [*HELLO.messages, Message("assistant", "hi")]


def test_field_of_a_later_version_is_not_ignored():
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert([[{"role": "user", "tool_calls": [1]}]], ChatInput)


@pytest.mark.parametrize(
    ("saved_max_tokens", "saved_limit", "expected"),
    [(93, 100, True), (256, 1000, True), (93, 1000, False), (93, None, True), (300, None, False)],
)
def test_default_max_tokens_is_compared_under_the_limit_of_the_saved_turn(
    saved_max_tokens, saved_limit, expected
):
    saved = replace(HELLO, max_tokens=saved_max_tokens)
    for codec in (CODEC, HistoryCodec(MODEL, 50)):
        assert codec.is_duplicate(HELLO, saved, 7, saved_limit) == expected
        assert codec.is_duplicate(saved, saved, 7, saved_limit)
