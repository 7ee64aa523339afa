"""Accepts connections in batches.

uvloop accepts one connection per listener and iteration. On a loop with long iterations, the others
would wait in the listen backlog until their clients have timed out and connected again.
"""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable

from stickymoe.tasks import TaskSet

MAX_ACCEPTS_PER_ITERATION = 128
RETRY_DELAY_S = 1.0

logger = logging.getLogger(__name__)


class Acceptor:
    """Owns `listeners`. `serve_socket` runs in a task, and owns the accepted socket.

    `refuse_socket` runs before it, without a delay. If it returns True, the socket is closed.
    """

    def __init__(
        self,
        listeners: list[socket.socket],
        backlog: int,
        serve_socket: Callable[[socket.socket], Awaitable[None]],
        tasks: TaskSet,
        refuse_socket: Callable[[socket.socket], bool] = lambda _client: False,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._listeners = listeners
        self._backlog = backlog
        self._serve_socket = serve_socket
        self._refuse_socket = refuse_socket
        self._tasks = tasks
        self._unserved_sockets: set[socket.socket] = set()
        for listener in listeners:
            listener.listen(backlog)
            self._watch_listener(listener)

    def close(self) -> None:
        while self._listeners:
            with self._listeners.pop() as listener:
                self._loop.remove_reader(listener.fileno())
        while self._unserved_sockets:
            self._unserved_sockets.pop().close()

    def _watch_listener(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            self._loop.add_reader(listener.fileno(), self._accept_batch, listener)

    def _accept_batch(self, listener: socket.socket) -> None:
        """Refusals do not count: a live client may wait behind hundreds that have timed out."""
        served_count = 0
        for _ in range(self._backlog):
            try:
                client, _ = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept a connection", extra={"error": str(error)})
                self._loop.remove_reader(listener.fileno())
                self._loop.call_later(RETRY_DELAY_S, self._watch_listener, listener)
                return
            client.setblocking(False)
            if self._refuse_socket(client):
                client.close()
                continue
            self._unserved_sockets.add(client)
            self._tasks.spawn_task(self._serve_unless_closed(client))
            served_count += 1
            if served_count == MAX_ACCEPTS_PER_ITERATION:
                return

    async def _serve_unless_closed(self, client: socket.socket) -> None:
        if client in self._unserved_sockets:
            self._unserved_sockets.remove(client)
            await self._serve_socket(client)
