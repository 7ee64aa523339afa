"""One node's replica of its shards: answers requests, and decides when it may vote.

A node cannot tell that its disk is old, so a new Replica abstains on each shard until it has
copied that shard from all the other sources. It registers its incarnation at a source before it
reads from it. Take a write that its previous incarnation and that source both acknowledge: the
source either had it before the registration, and it is copied, or names the new incarnation in
its vote, and the two votes form no quorum.
"""

from collections import defaultdict
from typing import Any, cast

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import acceptor, messages, ranges
from stickymoe.turn_log.core.messages import Request, ResponseT, Vote
from stickymoe.turn_log.core.records import PURGED_HEAD, Record
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap, get_shard
from stickymoe.turn_log.core.store import Store


class SyncSession(Record, frozen=True):
    """The local state at the start of one pass over the shards shared with `peer`."""

    peer: str
    peer_incarnation: int | None
    incarnation: int
    cluster_id: int
    map_version: int
    shard_digests: dict[int, int]
    damaged_keys: list[str]


class Replica:
    """Not thread-safe, except that `peers` and `catching_up` are immutable snapshots."""

    def __init__(self, name: str, incarnation: int, store: Store) -> None:
        self.name = name
        self.incarnation = incarnation
        self.store = store
        self._incarnations = {name: incarnation}
        self.is_fenced = False
        self._index_shard_map()
        self.catching_up = self._held_shards

    def _index_shard_map(self) -> None:
        shards_by_node = defaultdict(set)
        for shard, replicas in self.store.shard_map.shards.items():
            if self.name in replicas.holders:
                for node in replicas.holders:
                    shards_by_node[node].add(shard)
        self._held_shards = frozenset(shards_by_node.pop(self.name, ()))
        self._shared_shards = dict(shards_by_node)
        self._synced_nodes = {self.name}
        self.peers = tuple(shards_by_node)

    def install_shard_map(self, shard_map: ShardMap) -> None:
        """Adopt `shard_map` if it is newer. Unfinished catch-up restarts from its sources."""
        self._check_cluster_id(shard_map.cluster_id)
        if shard_map.version <= self.store.shard_map.version:
            return
        caught_up = self._held_shards - self.catching_up
        self.store.commit_shard_map(shard_map)
        self._index_shard_map()
        self.catching_up = frozenset(
            shard
            for shard in self._held_shards
            if shard not in caught_up or self.name in shard_map.shards[shard].incoming_nodes
        )

    def _check_cluster_id(self, cluster_id: int) -> None:
        own_id = self.store.shard_map.cluster_id
        if cluster_id != own_id and UNKNOWN_SHARD_MAP.cluster_id not in (cluster_id, own_id):
            raise UnavailableError(
                f"cluster_id={cluster_id:x} differs from {own_id:x} of node {self.name}: "
                "their turn logs were created from different lists of nodes"
            )

    def register_incarnation(self, node: str, incarnation: int, previous: int | None) -> int:
        """Compare-and-swap the incarnation of `node`, and return the resulting one.

        Incarnations are random, so naming `previous` is the proof that `incarnation` is later.
        """
        if self._incarnations.get(node) in (None, previous):
            self._incarnations[node] = incarnation
        return self._incarnations[node]

    def begin_sync(self, peer: str) -> SyncSession:
        shard_map, shared_shards = self.store.shard_map, self._shared_shards.get(peer, ())
        return SyncSession(
            peer,
            self._incarnations.get(peer),
            self.incarnation,
            shard_map.cluster_id,
            shard_map.version,
            self._get_shared_digests(peer),
            sorted(key for key in self.store.damaged_keys if get_shard(key) in shared_shards),
        )

    def merge_suffixes(self, session: SyncSession, suffixes: list[messages.LogSuffix]) -> None:
        self._check_session(session)
        for suffix in suffixes:
            acceptor.merge_suffix(self.store, suffix)

    def finish_sync(self, session: SyncSession) -> None:
        self._check_session(session)
        self._synced_nodes.add(session.peer)
        self.catching_up = frozenset(filter(self._get_missing_sources, self.catching_up))

    def erase_moved_shards(self) -> bool:
        """Erase some keys of the shards that moved away. Returns whether any may remain."""
        return ranges.erase_other_shards(self.store, self._held_shards)

    def _get_missing_sources(self, shard: int) -> set[str]:
        return set(self.store.shard_map.shards[shard].sources) - self._synced_nodes

    def _check_session(self, session: SyncSession) -> None:
        self._check_map_version(session.map_version)
        if session.incarnation != self.incarnation:
            raise UnavailableError(f"the log was reopened during a sync from peer={session.peer}")

    def _check_map_version(self, map_version: int) -> None:
        """Abort a sync that spans two maps: either side may have erased a moved shard."""
        if map_version != self.store.shard_map.version:
            raise UnavailableError(f"map_version={map_version} is not current at {self.name}")

    def _get_shared_digests(self, peer: str) -> dict[int, int]:
        digests = self.store.digests.shards
        shards = self._shared_shards.get(peer, ())
        return {shard: digests[shard] for shard in shards if shard in digests}

    def handle_request(self, request: Request[ResponseT]) -> ResponseT:
        return cast(ResponseT, self._dispatch_request(request))

    def _dispatch_request(self, request: Request[Any]) -> object:
        match request:
            case messages.VoteRequest():
                return self._cast_vote(request)
            case messages.Register():
                return self._register_peer(request)
            case messages.ListHeads():
                self._check_map_version(request.map_version)
                return ranges.list_different_heads(self.store, request)
            case messages.Fetch():
                self._check_map_version(request.map_version)
                return ranges.fetch_suffixes(self.store, request)
            case messages.ExchangeMaps():
                self.install_shard_map(request.shard_map)
                return self.store.shard_map
            case messages.GetProgress():
                return self._get_progress()
        raise TypeError(f"unknown request type {type(request).__name__}")

    def _get_progress(self) -> messages.Progress:
        missing = {node for shard in self.catching_up for node in self._get_missing_sources(shard)}
        return messages.Progress(self.name, self.store.shard_map.version, sorted(missing))

    def _register_peer(self, request: messages.Register) -> messages.Registration:
        self._check_cluster_id(request.cluster_id)
        return messages.Registration(
            self.store.shard_map.version,
            self.incarnation,
            self.register_incarnation(request.node, request.incarnation, request.previous),
            self._get_shared_digests(request.node),
        )

    def _cast_vote(self, request: messages.VoteRequest) -> Vote:
        store, key = self.store, request.key
        members = store.shard_map.get_members(key)
        is_incomplete = get_shard(key) in self.catching_up or key in store.damaged_keys
        if self.name not in members or is_incomplete:
            return Vote(self.name, store.shard_map.version, incarnations={})
        head = store.get_head(key)
        is_granted, start_index = True, None
        match request:
            case messages.Read():
                start_index = request.start_index
            case messages.Prepare():
                is_granted = acceptor.apply_prepare(store, head, request)
                start_index = request.start_index if is_granted else None
            case messages.Accept():
                is_granted = acceptor.apply_accept(store, head, request)
            case messages.Purge() if not head.is_purged:
                store.put_head(key, PURGED_HEAD)
        entries = [] if start_index is None else store.get_entries(key, start_index)
        known = {node: self._incarnations[node] for node in members if node in self._incarnations}
        return Vote(self.name, store.shard_map.version, known, is_granted, head, tuple(entries))
