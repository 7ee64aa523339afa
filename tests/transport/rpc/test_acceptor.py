"""Waiting connections are accepted together, however few iterations the event loop gets."""

import asyncio
import contextlib
import errno
import select
import socket
import time

import pytest
import uvloop

from stickymoe.tasks import TaskSet
from stickymoe.transport.rpc import acceptor
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.engines import start_engines
from tests.support.waiting import wait_until

CONNECTION_COUNT, ITERATION_COUNT = 100, 40


@pytest.mark.parametrize("port_name", ["http_port", "peer_port", "expert_port"])
def test_waiting_connections_are_answered_in_a_few_iterations(tmp_path, port_name):
    async def count_answered_connections():
        async with contextlib.AsyncExitStack() as stack:
            if port_name == "expert_port":
                nodes = await stack.enter_async_context(start_engines(tmp_path))
            else:
                nodes = (await stack.enter_async_context(run_dialogue_cluster(tmp_path))).nodes
            address, poller = nodes[0].transport.config.address, select.poll()
            for _ in range(CONNECTION_COUNT):
                client = socket.create_connection((address.host, getattr(address, port_name)))
                stack.enter_context(client).sendall(b"GET /health HTTP/1.0\r\n\r\n")
                poller.register(client, select.POLLIN)
            for _ in range(ITERATION_COUNT):
                time.sleep(0.01)
                await asyncio.sleep(0)
            return len(poller.poll(0))

    assert uvloop.run(count_answered_connections()) == CONNECTION_COUNT


async def test_accepting_resumes_after_file_descriptors_ran_out(monkeypatch):
    class FailingListener(socket.socket):
        def accept(self):
            if errors:
                raise errors.pop()
            return super().accept()

    async def serve_socket(client):
        with client:
            served_addresses.append(client.getpeername())

    monkeypatch.setattr(acceptor, "RETRY_DELAY_S", 0.01)
    errors, served_addresses = [OSError(errno.EMFILE, "Too many open files")], []
    listener = FailingListener()
    listener.bind(("127.0.0.1", 0))
    listener.setblocking(False)
    with (
        contextlib.closing(acceptor.Acceptor([listener], 8, serve_socket, TaskSet())),
        socket.create_connection(listener.getsockname()) as client,
    ):
        await wait_until(lambda: served_addresses == [client.getsockname()])


async def test_refused_connections_do_not_count_towards_a_batch(monkeypatch):
    def refuse_socket(client):
        refused_sockets.append(client)
        return True

    monkeypatch.setattr(acceptor, "MAX_ACCEPTS_PER_ITERATION", 1)
    listener, refused_sockets = socket.create_server(("127.0.0.1", 0)), []
    listener.setblocking(False)
    with contextlib.closing(acceptor.Acceptor([listener], 128, None, TaskSet(), refuse_socket)):
        for _ in range(CONNECTION_COUNT):
            socket.create_connection(listener.getsockname()).close()
        for _ in range(ITERATION_COUNT):
            time.sleep(0.01)
            await asyncio.sleep(0)
    assert len(refused_sockets) == CONNECTION_COUNT
