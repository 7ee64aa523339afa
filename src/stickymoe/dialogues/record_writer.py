"""Forwards each write of an index record to one replica of its log.

Turns with equal text then do not preempt each other's ballots, and a home that is cut off from two
replicas can still record its turns.
"""

import contextlib

import msgspec

from stickymoe.dialogues.storage.contended_append import FORWARD_TIMEOUT_S, propose_entry
from stickymoe.errors import RetryableError
from stickymoe.lru import LruCache
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog, TurnLog

VIEW_CACHE_CAPACITY = 1024
MAX_WRITER_RTT_RATIO = 1.5
RTT_TOLERANCE_S = 0.005
# A larger entry may not cross a thin link within `FORWARD_TIMEOUT_S`.
MAX_FORWARDED_BYTES = 16 << 10
# Takes a log's key, an entry and the log's capacity. Returns False if the log is full.
INSERT_ENTRY = Method("dialogues.insert_record_entry", tuple[str, bytes, int], bool)


class RecordWriter:
    def __init__(self, turn_log: TurnLog, transport: Transport, membership: Membership) -> None:
        self._turn_log = turn_log
        self._transport = transport
        self._membership = membership
        self._views = LruCache[DialogueLog](VIEW_CACHE_CAPACITY)
        transport.register(INSERT_ENTRY, self._serve_insertion)

    async def insert_entry(
        self, key: str, view: DialogueLog, entry: object, capacity: int, updates_view: bool = False
    ) -> bool:
        """Like `insert_locally`, but `view` may lack an inserted entry unless `updates_view`."""
        payload, payloads = msgspec.msgpack.encode(entry), view.payloads
        if (
            len(payloads) < capacity
            and payload not in payloads
            and len(payload) <= MAX_FORWARDED_BYTES
            and (writer := self._select_writer(key)) != self._transport.config.name
        ):
            with contextlib.suppress(RetryableError):
                request = key, payload, capacity
                is_listed = await self._transport.call(
                    writer, INSERT_ENTRY, request, FORWARD_TIMEOUT_S
                )
                if is_listed and not updates_view:
                    return True
                await view.read()  # Learns the entries without a ballot.
        return await insert_locally(view, entry, capacity)

    async def _serve_insertion(self, _peer: str, request: tuple[str, bytes, int]) -> bool:
        key, payload, capacity = request
        view = self._views.get(key) or self._turn_log.open_dialogue(key)
        self._views.put(key, view)
        return await insert_locally(view, msgspec.Raw(payload), capacity)

    def _select_writer(self, key: str) -> str:
        config, is_available = self._transport.config, self._membership.is_available
        replicas = self._turn_log.shard_map.get_replicas(key)
        members = list(filter(is_available, replicas.members))
        if len(members) >= replicas.quorum_size:
            # A write here needs only the nearest quorum, so skip a much more distant one.
            rtts_s = {member: self._membership.get_rtt_s(member) for member in members}
            quorum_rtt_s = sorted(rtts_s.values())[replicas.quorum_size - 1]
            max_rtt_s = MAX_WRITER_RTT_RATIO * quorum_rtt_s + RTT_TOLERANCE_S
            return next(member for member in members if rtts_s[member] <= max_rtt_s)
        peers = (node.name for node in config.nodes if node.site != config.address.site)
        return next(filter(is_available, peers), config.name)


async def insert_locally(view: DialogueLog, entry: object, capacity: int) -> bool:
    """Returns False if the log has `capacity` other entries. Raises UnavailableError."""
    payload = msgspec.msgpack.encode(entry)
    while len(view.payloads) < capacity and payload not in view.payloads:
        await propose_entry(view, len(view.payloads), entry)
    return payload in view.payloads
