"""`TurnLog`, the interface that the rest of a node uses."""

from typing import Protocol


class DialogueLog(Protocol):
    """This node's view of one dialogue's log. Keep it between turns; drop it at any time.

    Methods run one at a time, are safe to cancel, transfer only entries missing from `payloads`,
    and raise UnavailableError without a quorum.
    """

    @property
    def payloads(self) -> list[bytes]:
        """The decided payloads known here. The list only grows, until a deletion empties it."""

    @property
    def is_deleted(self) -> bool: ...

    @property
    def saved_on(self) -> list[str]:
        """Two or more sites that had all of `payloads` on disk at the last operation."""

    @property
    def home(self) -> str | None:
        """The home hint (a node name) seen by the last operation."""

    async def read(self) -> bool:
        """Update the view linearizably. Returns whether it was already current."""

    async def take_over(self) -> bool:
        """Like `read`, and make this node the proposer and the hinted home.

        One round trip: a prepare the first time, afterwards a ballot confirmation without fsync.
        """

    async def append(self, index: int, payload: bytes) -> bool:
        """Decide slot `index` (at most `len(payloads)`). Returns whether it holds `payload`."""

    async def delete(self) -> None:
        """Decide a tombstone and purge the payloads, also if the log is empty."""


class TurnLog(Protocol):
    """Constructed as `TurnLog(node_config, fingerprint, transport, membership)`."""

    @property
    def catching_up_shards(self) -> int: ...

    async def start(self) -> None: ...

    async def close(self) -> None: ...

    def open_dialogue(self, key: str) -> DialogueLog:
        """Return an empty view of the log named `key`, without any I/O."""

    async def find_home(self, key: str) -> str | None:
        """Return the nearest replica's home hint, which may be stale. Never raises."""
