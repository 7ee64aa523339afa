"""Forwards each write of the `StreamSuffixIndex` to one replica of its log.

Turns with an equal message then do not preempt each other's ballots, and a home that is cut off
from two replicas can still record its turns.
"""

import contextlib

from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.dialogues.user_index import FORWARD_TIMEOUT_S
from stickymoe.errors import RetryableError
from stickymoe.transport.membership import Membership
from stickymoe.transport.rpc import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog

# Takes a log's key, a prompt's digests and a dialogue id. Returns False if the log is full.
INSERT_ENTRY = Method("dialogues.insert_stream_suffix", tuple[str, list[bytes], str], bool)


class ForwardingSuffixIndex(StreamSuffixIndex):
    def __init__(self, turn_log: TurnLog, transport: Transport, membership: Membership) -> None:
        super().__init__(turn_log)
        self._transport = transport
        self._membership = membership
        transport.register(INSERT_ENTRY, self._serve_insertion)

    async def _insert_entry(self, key: str, digests: list[bytes], dialogue_id: str) -> bool:
        if (writer := self._select_writer(key)) != self._transport.config.name:
            with contextlib.suppress(RetryableError):
                request = key, digests, dialogue_id
                if await self._transport.call(writer, INSERT_ENTRY, request, FORWARD_TIMEOUT_S):
                    return True
                await self._open_view(key).read()  # Learns without a ballot that the log is full.
        return await super()._insert_entry(key, digests, dialogue_id)

    async def _serve_insertion(self, _peer: str, request: tuple[str, list[bytes], str]) -> bool:
        return await super()._insert_entry(*request)

    def _select_writer(self, key: str) -> str:
        config, is_available = self._transport.config, self._membership.is_available
        if len(self._open_view(key).payloads) >= self.MAX_ENTRY_COUNT:
            return config.name
        members = list(filter(is_available, self._turn_log.shard_map.get_members(key)))
        if len(members) > 1:
            return members[0]
        peers = (node.name for node in config.nodes if node.site != config.address.site)
        return next(filter(is_available, peers), config.name)
