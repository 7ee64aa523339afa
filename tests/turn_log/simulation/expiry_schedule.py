"""Random schedules in which tombstones expire within milliseconds, and keys are used again."""

from contextlib import suppress
from functools import partial

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.expiry import advance_period
from tests.support.log_stores import get_shard
from tests.turn_log.simulation.checker import KeyChecker, get_payloads
from tests.turn_log.simulation.process import MessageFaults
from tests.turn_log.simulation.schedule import Schedule


class ReusedKeyChecker:
    """Applies one KeyChecker to each history of a key. An expiry of its tombstone starts the next.

    The key must be the only one of its shard, whose `expired_digest` then names the history.
    """

    def __init__(self, key, network):
        self.key = key
        self._network = network
        self._checkers = {}
        self._histories = {}
        self._deleting_proposers = {}  # By operation: the proposer, and its first period.
        self._get_checker(0)

    @property
    def history_count(self):
        return len(self._checkers)

    @property
    def decided(self):
        return [payload for checker in self._checkers.values() for payload in checker.decided]

    def _get_history_id(self, period):
        maps = self._network.maps_by_period
        return maps[period].shards[get_shard(self.key)].expired_digest if period else 0

    def _get_checker(self, period):
        if (history_id := self._get_history_id(period)) not in self._checkers:
            covers_period = partial(self._is_in_history, history_id)
            self._checkers[history_id] = KeyChecker(self.key, self._network, covers_period)
            self._checkers[history_id]._histories = self._histories
        return self._checkers[history_id]

    def _is_in_history(self, history_id, period):
        return self._get_history_id(period) == history_id

    def _get_last_period(self):
        return max(self._network.maps_by_period, default=0)

    def _mark_deletion_requests(self):
        """A deletion applies to the history of the period in which it ends."""
        for proposer, first_period in self._deleting_proposers.values():
            for period in range(first_period, proposer._attempt_map.period + 1):
                self._get_checker(period)._is_delete_requested = True

    def _record_view(self, proposer):
        self._mark_deletion_requests()
        period = proposer._attempt_map.period
        checker, payloads = self._get_checker(period), get_payloads(proposer.entries)
        for other in {self._get_checker(earlier) for earlier in range(period)} - {checker}:
            assert other._is_delete_requested, "a saved turn has expired without a deletion"
            assert set(payloads).isdisjoint(other.decided), "a deleted turn has returned"
        checker._homes |= set(self._network.nodes)
        checker._record_view(proposer)
        return checker

    async def run_read(self, proposer):
        await self._run_linearizable(proposer, proposer.read)

    async def run_take_over(self, proposer, _node):
        await self._run_linearizable(proposer, proposer.take_over)

    async def _run_linearizable(self, proposer, operation):
        before = {item: (len(item.decided), item.is_deleted) for item in self._checkers.values()}
        await operation()
        checker = self._record_view(proposer)
        decided_count, was_deleted = before.get(checker, (0, False))
        if not proposer.is_deleted:
            assert not was_deleted, "deletion undone"
            assert len(proposer.entries) >= decided_count, "stale read"
        periods = range(proposer._attempt_map.period, self._get_last_period() + 1)
        later_checkers = set(map(self._get_checker, periods)) - {checker}
        assert not any(any(before.get(item, ())) for item in later_checkers), "stale read"

    async def run_append(self, proposer):
        history = get_payloads(proposer.entries)
        payload = b"value-%d" % len(self._histories)
        self._histories[payload] = history
        is_saved = await proposer.append(len(history), payload)
        checker = self._record_view(proposer)
        if not proposer.is_deleted:
            assert is_saved == (checker.decided[len(history)] == payload), "wrong append result"

    async def run_delete(self, proposer):
        self._deleting_proposers[operation := object()] = proposer, proposer._attempt_map.period
        try:
            await proposer.delete()
            assert proposer.is_deleted, "delete had no effect"
            self._record_view(proposer)
        finally:
            self._mark_deletion_requests()
            del self._deleting_proposers[operation]

    def check_voters(self):
        for checker in list(self._checkers.values()):
            checker.check_voters()

    def check_convergence(self):
        self._get_checker(self._get_last_period()).check_convergence()


def use_reused_key_checkers(cluster):
    network = cluster.network
    network.response_callbacks.clear()
    cluster.checkers = [ReusedKeyChecker(key, network) for key in cluster.keys]


class ExpirySchedule(Schedule):
    def __init__(self, seed, has_damage, replica_count):
        super().__init__(seed, has_damage, replica_count)
        use_reused_key_checkers(self.cluster)
        self.delete_rate = self.rng.choice([0.03, 0.1, 0.3])
        self.crash_after_vote_rate = self.rng.choice([0, 0, 0.01, 0.03])
        self.lifetime_s = self.rng.choice([0, 0, 0.1])

    async def _run_client(self, process):
        self.cluster.repair_interval_ms = 200
        await super()._run_client(process)

    async def run_phases(self):
        await super().run_phases()
        self.counts["expiries"] += sum(item.history_count - 1 for item in self.cluster.checkers)

    def _draw_message_faults(self):
        """A period ends only while all replicas vote and answer, so faults are rarer."""
        rates = [0, 0, 0, 0, 0.02, 0.2]
        return MessageFaults(*(self.rng.choice(rates) for _ in MessageFaults._fields))

    def _start_node(self, node):
        is_new = node not in self.cluster.processes
        super()._start_node(node)
        if is_new and self.is_fault_phase and node in self.homes:
            process = self.cluster.processes[node]
            process.spawn_task(self._advance_periods(process))

    async def _advance_periods(self, process):
        while True:
            await self.scheduler.sleep(self.rng.random() * 60)
            with suppress(UnavailableError):
                time_s = process.read_clock_us() / 1e6
                self.counts["periods"] += await advance_period(process, time_s, self.lifetime_s)
                if self.rng.random() < 0.3:
                    await process.run_on_replica(lambda item: item.store.erase_expired_keys(1))
