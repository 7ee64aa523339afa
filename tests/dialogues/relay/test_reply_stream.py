import asyncio
import contextlib
import itertools

import pytest

from stickymoe.dialogues.events import KeepAlive, Saved, Tokens
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.relay.reply_stream import MIN_BACKLOG_TOKENS, ReplyStream
from stickymoe.errors import InvalidRequestError, UnavailableError
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.registry import load_model
from stickymoe.schema import CompleteEvent, Usage

TOKENIZER = load_model("synthetic-small").tokenizer


class ManualTimer:
    def __init__(self):
        self.pending = []

    def call_at_slot(self, slot, callback):
        self.pending.append((slot, callback))

    def run_callbacks(self):
        pending, self.pending = self.pending, []
        for slot, callback in pending:
            callback(slot)


def create_stream(starting_after=0, stop=(), is_resumable=False, **fields):
    turn_input = ChatInput((), stop=stop, **fields)
    call = TurnCall(
        "key", 0, turn_input, True, starting_after=starting_after, is_resumable=is_resumable
    )
    writes, timer = [], ManualTimer()
    stream = ReplyStream(call, TOKENIZER, lambda *write: writes.append(write), timer=timer)
    return stream, writes, timer


def create_saved(sampled, reply=None, finish_reason="stop"):
    reply = sampled.decode() if reply is None else reply
    usage = Usage(1, 0, len(sampled))
    return Saved(CompleteEvent(0, reply, finish_reason, "", "a", [], usage), list(sampled))


def test_the_first_token_and_the_end_are_not_paced():
    stream, writes, timer = create_stream()
    stream.handle_event(Tokens(0, list(b"abcd"), is_paced=True))
    assert writes == [("a", 1)]
    timer.run_callbacks()
    stream.handle_event(Tokens(4, []))
    timer.run_callbacks()
    stream.finish(create_saved(b"abcd"))
    assert writes == [("a", 1), ("b", 1), ("cd", 2)]


@pytest.mark.parametrize("count", [3, 100])
def test_the_tokens_of_a_paused_reply_are_not_paced_again(count):
    stream, writes, _ = create_stream()
    stream.handle_event(Tokens(0, list(b"a" * count), is_paced=True, repeated_count=count))
    assert writes == [("a" * count, count)]


def test_a_resumed_stream_paces_the_repeated_tokens_that_its_client_lacks():
    stream, writes, _ = create_stream(starting_after=2)
    stream.handle_event(Tokens(0, list(b"abcde"), is_paced=True, repeated_count=5))
    assert writes == [("c", 1)]


def test_a_backlog_ends_while_tokens_remain_to_cover_a_failover():
    stream, _, timer = create_stream()
    stream.handle_event(Tokens(0, list(b"a" * (MIN_BACKLOG_TOKENS + 1)), is_paced=True))
    assert stream.has_backlog()
    timer.run_callbacks()
    assert not stream.has_backlog()


def test_a_saved_reply_replaces_the_buffer():
    stream, writes, timer = create_stream()
    stream.handle_event(Tokens(0, list(b"abc"), is_paced=True))
    stream.finish(create_saved(b"abcde"))
    timer.run_callbacks()
    assert writes == [("a", 1), ("bcde", 4)]


@pytest.mark.parametrize(
    ("error", "expected_text"), [(UnavailableError("lost"), "abc"), (asyncio.CancelledError(), "a")]
)
def test_a_closed_stream_writes_nothing_more(error, expected_text):
    stream, writes, timer = create_stream()
    with contextlib.suppress(type(error)), stream:
        stream.handle_event(Tokens(0, list(b"abc"), is_paced=True))
        raise error
    timer.run_callbacks()
    assert "".join(text for text, _ in writes) == expected_text


def test_repeated_tokens_become_a_keep_alive():
    stream, writes, _ = create_stream()
    for event in (
        Tokens(0, list(b"abc")),
        Tokens(0, list(b"ab")),
        Tokens(2, list(b"cd")),
        KeepAlive(),
    ):
        stream.handle_event(event)
    assert writes == [("abc", 3), ("", 0), ("d", 1), ("", 0)]


def test_buffered_tokens_that_another_home_contradicts_are_never_sent():
    stream, writes, timer = create_stream()
    stream.handle_event(Tokens(0, list(b"aXY"), is_paced=True))
    stream.handle_event(Tokens(0, list(b"abc"), is_paced=True))
    timer.run_callbacks()
    stream.finish(create_saved(b"abc"))
    assert "".join(text for text, _ in writes) == "abc"


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_resumed_stream_continues_exactly_after_any_token(is_saved):
    sampled, reply = "né ENé END".encode(), "né ENé "
    first, first_writes, _ = create_stream(stop=("END",))
    for index, token_id in enumerate(sampled):
        first.handle_event(Tokens(index, [token_id]))
    for count in range(len(sampled) + 1):
        stream, writes, _ = create_stream(count, stop=("END",))
        if not is_saved:
            stream.handle_event(Tokens(0, list(sampled)))
        stream.finish(create_saved(sampled, reply))
        texts, counts = zip(*first_writes[:count], *writes, strict=True)
        assert ("".join(texts), sum(counts)) == (reply, len(sampled))


@pytest.mark.parametrize("fields", [{}, {"ignore_eos": True, "max_tokens": 3}])
def test_no_text_follows_the_last_token_of_a_resumable_stream(fields):
    stream, writes, _ = create_stream(is_resumable=True, **fields)
    stream.handle_event(Tokens(0, list(b"a\xf0")))
    stream.handle_event(Tokens(2, list(b"\xf0")))
    stream.finish(create_saved(b"a\xf0\xf0", "a\ufffd\ufffd"))
    assert writes == [("a", 1), ("", 0), ("\ufffd\ufffd", 2)]


@pytest.mark.parametrize("batch_size", [1, 2, 3])
@pytest.mark.parametrize("fields", [{}, {"ignore_eos": True, "max_tokens": 100}])
def test_a_stream_that_is_cancelled_at_any_token_resumes_after_any_event(fields, batch_size):
    sampled = "aé ENx🙂EEN".encode()
    for kept_count, received_count in itertools.product(range(1, len(sampled) + 1), repeat=2):
        reply = sampled[:kept_count].decode(errors="replace")
        saved = create_saved(sampled[:kept_count], reply, "cancelled")
        stream, writes, _ = create_stream(0, ("END",), True, **fields)
        for offset in range(0, received_count, batch_size):
            stream.handle_event(
                Tokens(offset, list(sampled[:received_count][offset:][:batch_size]))
            )
        if sum(count for _, count in writes) > kept_count:
            continue
        stream.finish(saved)
        texts, counts = zip(*filter(any, writes), strict=True)
        assert ("".join(texts), sum(counts)) == (reply, kept_count) and all(counts)
        for index, event_id in enumerate(itertools.accumulate(counts)):
            resumed, resumed_writes, _ = create_stream(event_id, ("END",), True, **fields)
            resumed.finish(saved)
            assert "".join(text for text, _ in resumed_writes) == "".join(texts[index + 1 :])


def test_an_offset_beyond_the_reply_is_invalid():
    with pytest.raises(InvalidRequestError, match="after 4 tokens: the reply has 3"):
        create_stream(4)[0].finish(create_saved(b"abc"))
