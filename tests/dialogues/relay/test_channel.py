"""Both channels between a node and an entry behave alike."""

import asyncio
import socket

import pytest

from stickymoe.dialogues.relay import channel as channel_module
from stickymoe.dialogues.relay.channel import DirectChannel, HandlerTable, SocketChannel
from stickymoe.errors import BusyError, NotFoundError, UnavailableError, UsageError
from stickymoe.transport.rpc.methods import Method

ECHO = Method("test.echo", bytes, bytes, int)
NOTE = Method("test.note", int, type(None))


@pytest.fixture
def handlers():
    return HandlerTable()


@pytest.fixture
async def socket_channels(handlers):
    first, second = socket.socketpair()
    caller = await SocketChannel.attach_socket(first, HandlerTable())
    callee = await SocketChannel.attach_socket(second, handlers)
    yield caller, callee
    caller.close()
    await callee.closed_event.wait()


@pytest.fixture(params=["direct", "socket"])
def channel(request, handlers, socket_channels):
    return DirectChannel(handlers) if request.param == "direct" else socket_channels[0]


async def start_endless_call(channel, handlers):
    """Return the caller's task, and an event that is set when its handler is cancelled."""
    has_started, is_cancelled = asyncio.Event(), asyncio.Event()

    async def wait_forever(_request):
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            is_cancelled.set()

    handlers.register(ECHO, wait_forever)
    task = asyncio.create_task(channel.call(ECHO, b""))
    await has_started.wait()
    return task, is_cancelled


@pytest.mark.parametrize("byte_count", [0, 20 << 20])
async def test_stream_follows_earlier_notifications_and_precedes_its_response(
    channel, handlers, byte_count
):
    notes, items, request = [], [], bytes(byte_count)

    async def echo(data, send_item):
        for note in notes:
            send_item(note)
        return data

    handlers.register_stream(ECHO, echo)
    handlers.register_notification(NOTE, notes.append)
    for note in range(1000):
        channel.send_notification(NOTE, note)
    assert await channel.call(ECHO, request, items.append) == request
    assert items == list(range(1000))


@pytest.mark.parametrize("error", [BusyError("full", 7), NotFoundError("no"), UsageError("port")])
async def test_error_keeps_its_type_and_fields(channel, handlers, error):
    async def fail(_request):
        raise error

    handlers.register(ECHO, fail)
    with pytest.raises(type(error), match=str(error)) as raised:
        await channel.call(ECHO, b"")
    assert vars(raised.value) == vars(error)


async def test_cancelling_a_call_cancels_its_handler(channel, handlers):
    task, is_cancelled = await start_endless_call(channel, handlers)
    task.cancel()
    await is_cancelled.wait()


async def test_closing_fails_calls_and_cancels_handlers(socket_channels, handlers):
    caller, callee = socket_channels
    task, is_cancelled = await start_endless_call(caller, handlers)
    callee.close()
    await is_cancelled.wait()
    for call in (task, caller.call(ECHO, b"")):
        with pytest.raises(UnavailableError, match="has exited"):
            await call


async def test_unexpected_exception_becomes_unavailable(socket_channels, handlers, caplog):
    handlers.register(ECHO, lambda _request: 1 / 0)
    with pytest.raises(UnavailableError, match="internal error: ZeroDivisionError"):
        await socket_channels[0].call(ECHO, b"")
    assert "handler failed" in caplog.text


async def test_calls_are_refused_while_the_other_end_does_not_read(monkeypatch):
    monkeypatch.setattr(channel_module, "MAX_UNREAD_BYTES", 1 << 20)
    first, second = socket.socketpair()
    with second:
        caller = await SocketChannel.attach_socket(first, HandlerTable())
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(caller.call(ECHO, bytes(8 << 20)), 0.1)
        with pytest.raises(UnavailableError, match="does not read"):
            await caller.call(ECHO, b"")
    await caller.closed_event.wait()
