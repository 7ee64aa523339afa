"""The safety properties of one key, checked against clients' results and replicas' disks."""

from itertools import combinations, starmap

from stickymoe.turn_log.core.fences import NO_GENERATION
from stickymoe.turn_log.core.messages import Accept, ExchangeMaps
from stickymoe.turn_log.core.records import NO_BALLOT
from tests.support.log_stores import get_shard


def get_payloads(entries):
    return [entry.payload for entry in entries]


def can_vote_together(first, second):
    return all(
        process.name != other_process.name
        and state.replicas.epoch == other_state.replicas.epoch
        and other_state.fences.get(process.name, NO_GENERATION) <= state.generation
        for (process, state), (other_process, other_state) in ((first, second), (second, first))
    )


class KeyChecker:
    """Runs a proposer's operations, and raises AssertionError on a violation."""

    def __init__(self, key, network, covers_period=lambda _period: True):
        self.key = key
        self._covers_period = covers_period
        self.decided = []
        self.is_deleted = False
        self._network = network
        self._histories = {}
        self._homes = {None}
        self._is_delete_requested = False
        self._has_lost_data = False
        self._proposals = {}
        self._highest_ballot = NO_BALLOT
        network.response_callbacks.append(self._check_request)

    @property
    def _quorum_size(self):
        return self._network.replica_count // 2 + 1

    async def run_read(self, proposer):
        await self._run_linearizable(proposer, proposer.read)

    async def run_take_over(self, proposer, node):
        self._homes.add(node)
        await self._run_linearizable(proposer, proposer.take_over)

    async def run_append(self, proposer):
        history = get_payloads(proposer.entries)
        payload = b"value-%d" % len(self._histories)
        self._histories[payload] = history
        is_saved = await proposer.append(len(history), payload)
        self._record_view(proposer)
        if not proposer.is_deleted:
            assert is_saved == (self.decided[len(history)] == payload), "wrong append result"

    async def run_delete(self, proposer):
        self._is_delete_requested = True
        await proposer.delete()
        assert proposer.is_deleted, "delete had no effect"
        self._record_view(proposer)

    async def _run_linearizable(self, proposer, operation):
        decided_count, was_deleted = len(self.decided), self.is_deleted
        await operation()
        if not proposer.is_deleted:
            assert not was_deleted, "deletion undone"
            assert len(proposer.entries) >= decided_count, "stale read"
        self._record_view(proposer)

    def _record_view(self, proposer):
        payloads = get_payloads(proposer.entries)
        assert payloads[: len(self.decided)] == self.decided[: len(payloads)], "saved turn changed"
        assert proposer.home in self._homes, "home hint moved without a takeover"
        assert self._is_delete_requested or not proposer.is_deleted, "deleted without a request"
        if payloads:
            assert self._histories[payloads[-1]] == payloads[:-1], "turn saved on another history"
            assert len(set(proposer.saved_on)) >= self._quorum_size, "saved on too few sites"
        self.decided = max(self.decided, payloads, key=len)
        self.is_deleted |= proposer.is_deleted
        self.check_voters()

    def _check_request(self, node, request, response):
        is_accept = isinstance(request, Accept) and request.key == self.key
        if is_accept and self._covers_period(request.period):
            slot = request.start_index + len(request.entries) - 1
            entry = self._proposals.setdefault((request.ballot, slot), request.entries[-1])
            assert entry == request.entries[-1], "two values under one ballot"
            if request.timeline or not self._has_lost_data:
                self._highest_ballot = max(self._highest_ballot, request.ballot)
        elif isinstance(request, ExchangeMaps):
            self.check_voters()

    def check_voters(self):
        """Any quorum of replicas that can vote together must know each decision and used ballot."""
        voters = [
            (process, state)
            for process in self._network.list_processes()
            if process.name in process.store.shard_map.get_members(self.key)
            and self._covers_period(process.store.shard_map.period)
            and not process.replica.monitor.describe_refusal()
            and (state := process.replica.shards[get_shard(self.key)]).is_caught_up(
                self.key, process.store.durable_image.get_head
            )
            and not process.replica.is_fenced
        ]
        for quorum in combinations(voters, self._quorum_size):
            logs = [process.store.durable_image.get_log(self.key) for process, _ in quorum]
            can_vote = all(starmap(can_vote_together, combinations(quorum, 2)))
            if can_vote and not any(head.is_purged for head, _ in logs):
                assert not self.is_deleted, "a quorum lacks the tombstone"
                _, entries = max(logs, key=lambda log: log[0].rank)
                recovered = get_payloads(entries)[: len(self.decided)]
                assert recovered == self.decided, "a quorum lacks a saved turn"
                promised = max(head.promised for head, _ in logs)
                assert promised >= self._highest_ballot, "a quorum lacks a promise"

    def accept_data_loss(self, surviving_images):
        """From now on, expect only the decisions that `surviving_images` hold."""
        logs = [image.get_log(self.key) for image in surviving_images]
        stored = {payload for _, entries in logs for payload in get_payloads(entries)}
        self.decided = [payload for payload in self.decided if payload in stored]
        self.is_deleted = any(head.is_purged for head, _ in logs)
        self._highest_ballot, self._has_lost_data = NO_BALLOT, True

    def check_convergence(self):
        """After repair, the members and no other nodes store the decided log."""
        for name, process in self._network.processes.items():
            head, entries = process.store.durable_image.get_log(self.key)
            is_member = name in process.shard_map.get_members(self.key)
            expected = self.decided if is_member and not self.is_deleted else []
            assert get_payloads(entries) == expected, "replica not repaired"
            assert head.is_purged == (is_member and self.is_deleted), "tombstone not repaired"
