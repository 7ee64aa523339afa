"""Sends an accept to the replicas outside its quorum: late, in batches and without a response.

A turn is saved without them, and to the protocol these are delayed requests whose responses are
lost. A repair pass copies what does not arrive. See journal/turn-log-five-replicas.md.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress
from operator import methodcaller

from stickymoe.ticks import TICK_NS, get_aligned_delay_s
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.messages import Accept
from stickymoe.turn_log.job_queue import JobKind
from stickymoe.turn_log.replica_worker import ReplicaWorker

SPARE_ACCEPT: Method[Accept, None] = Method("turn_log.spare_accept", Accept, type(None))


class SpareAccepts:
    def __init__(self, transport: Transport, worker: ReplicaWorker) -> None:
        self._transport = transport
        self._worker = worker
        self._unsent = defaultdict[str, list[Accept]](list)
        transport.register_notification(SPARE_ACCEPT, self._receive_accept)

    def queue_accept(self, node: str, request: Accept) -> None:
        """It shares the wakeup of the next tick, and any frame that goes to `node` then."""
        if not self._unsent:
            delay_s = get_aligned_delay_s(TICK_NS / 1e9)
            asyncio.get_running_loop().call_later(delay_s, self._send_accepts)
        self._unsent[node].append(request)

    def _send_accepts(self) -> None:
        while self._unsent:
            node, requests = self._unsent.popitem()
            with suppress(PeerUnavailableError):  # A restored map can name an unknown node.
                for request in requests:
                    self._transport.send_notification(node, SPARE_ACCEPT, request)

    def _receive_accept(self, _peer: str, request: Accept) -> None:
        if self._worker.status.incarnation:
            job = methodcaller("handle_request", request)
            self._worker.submit_job(job, JobKind.DEFERRED, lambda _outcome: None)
