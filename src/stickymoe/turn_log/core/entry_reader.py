"""Reads the entries that a vote's head names, in pages from one replica at a time."""

from contextlib import AsyncExitStack

from stickymoe.errors import BusyError, UnavailableError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import ReadEntries, Vote
from stickymoe.turn_log.core.quorum import Quorum
from stickymoe.turn_log.core.records import Entry, Head, count_payload_bytes, get_last_digest

LARGE_READ_BYTES = 512 << 10


class HistoryLostError(UnavailableError):
    """Entries that a node knew to be decided may no longer be in the log."""

    def __init__(self, message: str = "a data loss or an expiry has ended this history") -> None:
        super().__init__(message)


class EntryReader:
    """`decided_entries` keeps the pages of an interrupted read, so that the next one resumes."""

    def __init__(self, environment: Environment, key: str, timeline: int, period: int) -> None:
        self.decided_entries: list[Entry] = []
        self._period = period
        self._environment = environment
        self._key = key
        self._timeline = timeline

    async def read_log(
        self, known: list[Entry], latest: Vote, quorum: Quorum
    ) -> list[Entry] | None:
        """Return the log of `latest.head`, or None if no voter of `quorum` still serves it.

        Raises HistoryLostError unless that log extends the decided entries `known`.
        """
        head = latest.head
        if head.length <= len(known):
            raise HistoryLostError
        if latest.entries:
            return _extend_chain(known, list(latest.entries))
        sources = sorted((vote.node for vote in quorum), key=self._environment.estimate_page_time)
        entries = max(known, self.decided_entries, key=len)
        byte_count, is_large = 0, False
        async with AsyncExitStack() as stack:
            while sources and len(entries) < head.length:
                if byte_count >= LARGE_READ_BYTES and not is_large:
                    await stack.enter_async_context(self._environment.limit_large_reads(self._key))
                    is_large = True
                if page := await self._read_page(sources[0], len(entries), head):
                    entries = _extend_chain(entries, page)
                    self.decided_entries = entries[: head.decided_length]
                    byte_count += count_payload_bytes(page)
                else:
                    del sources[0]
        entries = entries[: head.length]
        return entries if get_last_digest(entries) == head.digest else None

    async def _read_page(self, node: str, start_index: int, head: Head) -> list[Entry]:
        """Omit the last entry of `node`, which may be undecided, unless it is that of `head`."""
        request = ReadEntries(self._key, start_index, timeline=self._timeline, period=self._period)
        try:
            vote = await self._environment.call(node, request)
        except BusyError:
            raise
        except UnavailableError:
            return []
        end_index = head.length if vote.head.digest == head.digest else vote.head.decided_length
        return list(vote.entries[: max(end_index - start_index, 0)])


def _extend_chain(entries: list[Entry], page: list[Entry]) -> list[Entry]:
    if page[0].parent_digest != get_last_digest(entries):
        raise HistoryLostError
    return entries + page
