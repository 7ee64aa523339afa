"""A simulated network, and node processes that implement the core's Environment on it."""

from collections import Counter, defaultdict
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.head_cache import HeadCache
from stickymoe.turn_log.core.mark_exchange import survey_nodes
from stickymoe.turn_log.core.messages import FindProcess, Read, Register
from stickymoe.turn_log.core.records import BallotFactory
from stickymoe.turn_log.core.recovery import participant
from stickymoe.turn_log.core.recovery.messages import RecoveryRequest
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.reopening import create_replica, resume_replica
from tests.turn_log.simulation.memory_store import EMPTY_IMAGE, MemoryStore
from tests.turn_log.simulation.scheduler import Future

CALL_TIMEOUT_MS = 100


class MessageFaults(NamedTuple):
    loss_rate: float = 0
    duplication_rate: float = 0
    long_delay_rate: float = 0


class Network:
    """Loses, duplicates and delays messages. A delayed request can reach a later process.

    `faults` has rates per message type: several races need a fast catch-up beside a slow accept.
    They also apply within a node, where they stand for a slow or failed write.

    `old_processes` still run under a name that `processes` has too. `old_routes` has the (caller,
    node) pairs whose requests reach them. `checks_addresses` adds the check of a registration's
    address, on which safety must not depend.
    """

    def __init__(self, scheduler, rng, replica_count=3):
        self.scheduler = scheduler
        self.rng = rng
        self.replica_count = replica_count
        self.nodes = []
        self.processes = {}
        self.old_processes = {}
        self.request_counts = Counter()
        self.response_callbacks = []
        self.checks_addresses = False
        self.maps_by_period = {}
        self.heal_links()

    def heal_links(self):
        self.faults = defaultdict(MessageFaults)
        self.blocked_links = set()
        self.old_routes = set()
        self.holds = {}

    def list_processes(self):
        return [*self.processes.values(), *self.old_processes.values()]

    @contextmanager
    def hold_messages(self, message_type, destinations):
        """Withhold these messages, and yield the list of functions that would deliver them."""
        deliveries = []
        self.holds |= {(message_type, node): deliveries for node in destinations}
        yield deliveries
        for node in destinations:
            del self.holds[message_type, node]

    def send_request(self, caller, node, request):
        future = Future()
        self.request_counts[type(request).__name__] += 1
        self._send_message(
            caller, node, request, partial(self._serve_request, caller, node, future)
        )
        self.scheduler.call_later(CALL_TIMEOUT_MS, future.resolve, UnavailableError("timeout"))
        return future

    def _send_message(self, source, destination, message, deliver):
        rng, faults = self.rng, self.faults[type(message)]
        if (type(message), destination) in self.holds:
            self.holds[type(message), destination].append(partial(deliver, message))
        elif (source, destination) not in self.blocked_links and rng.random() >= faults.loss_rate:
            max_delay_ms = CALL_TIMEOUT_MS if rng.random() < faults.long_delay_rate else 1
            self.scheduler.call_later(rng.random() * max_delay_ms, deliver, message)
            if rng.random() < faults.duplication_rate:
                self.scheduler.call_later(rng.random() * 2 * CALL_TIMEOUT_MS, deliver, message)

    def _serve_request(self, caller, node, future, request):
        def send_response(response):
            self._send_message(node, caller, response, future.resolve)
            for callback in self.response_callbacks:
                callback(node, request, response)

        if (process := self.find_process(caller, node)) is None:
            self._send_message(node, caller, UnavailableError("connection refused"), future.resolve)
        elif isinstance(request, FindProcess):
            process.submit_job(send_response, lambda _: process.is_at_address(request))
        elif isinstance(request, RecoveryRequest):
            process.submit_job(
                send_response, lambda _: participant.handle_request(node, process, request)
            )
        elif self.checks_addresses and isinstance(request, Register):
            process.submit_job(send_response, process.handle_registration, request)
        elif type(request) is Read and (vote := process.head_cache.find_vote(request)):
            send_response(vote)
        else:
            process.submit_job(send_response, Replica.handle_request, request)

    def find_process(self, caller, node):
        is_old_route = (caller, node) in self.old_routes and node in self.old_processes
        return (self.old_processes if is_old_route else self.processes).get(node)


class Process:
    """One incarnation of a node. Its ballots use no clock, so rounds repeat after a restart.

    It is also the `Disk` of a recovery.
    """

    def __init__(self, name, network, image):
        self.name = name
        self.store = MemoryStore(image)
        self.clock_lag_ms = 0
        self.head_cache = HeadCache()
        self._network = network
        self._tasks = []
        self._unreleased_outcomes = []
        self.restart_replica()
        self.ballots = BallotFactory(self.replica.incarnation)

    def restart_replica(self):
        incarnation = self._network.rng.getrandbits(63)
        self.replica = create_replica(self.name, f"site-{self.name}", incarnation, self.store)
        self._remembered_map = self.store.shard_map
        self.spawn_task(self._survey_nodes())

    async def _survey_nodes(self):
        while not self.replica.monitor.is_surveyed:
            with suppress(UnavailableError):
                await survey_nodes(
                    self, [node for node in self._network.nodes if node != self.name]
                )
                continue
            await self._network.scheduler.sleep(CALL_TIMEOUT_MS)

    def quarantine_store(self):
        self.store.commit()
        image, disk_state = self.store.durable_image, self.store.disk_state
        files = {**image.quarantined, f"q{self._network.rng.getrandbits(32)}": image}
        self.store = MemoryStore(
            EMPTY_IMAGE._replace(directory_id=image.directory_id, quarantined=files)
        )
        self.store.disk_state = disk_state
        self.restart_replica()

    def list_quarantined(self):
        return list(self.store.quarantined)

    def list_unread_files(self):
        return []

    def open_quarantined(self, name):
        if name not in self.store.quarantined:
            raise UnavailableError(f"file {name} does not exist")
        return MemoryStore(self.store.quarantined[name])

    def delete_quarantined(self, name):
        files = self.store.quarantined
        self.store.quarantined = {other: files[other] for other in files if other != name}
        self.store.commit()

    def _update_replica(self):
        replica = self.replica
        if replica.monitor.stale_reason and not self.store.write_error:
            self._network.request_counts["quarantines"] += 1
            self.quarantine_store()
        elif replica.needs_restart:
            self._network.request_counts["rejoins"] += 1
            self.restart_replica()
        self.replica.is_fenced |= replica.is_fenced and not replica.needs_restart

    @property
    def shard_map(self):
        return max(self.store.shard_map, self._remembered_map, key=lambda item: item.version)

    def remember_shard_map(self, shard_map):
        if shard_map.version > self.shard_map.version:
            self._remembered_map = shard_map
            self._network.maps_by_period.setdefault(shard_map.period, shard_map)

    def estimate_page_time(self, node):
        return float(node != self.name)

    def limit_large_reads(self, key):
        return nullcontext()

    def spawn_task(self, coroutine):
        self._tasks.append(self._network.scheduler.spawn_task(coroutine))
        return self._tasks[-1]

    def crash(self):
        """Return the disk image. An fsync in progress may or may not have finished."""
        self._unreleased_outcomes = []
        for task in self._tasks:
            task.cancel()
        if self._network.rng.random() < 0.5:
            self.store.commit()
        return self.store.durable_image

    def salvage_store(self):
        """Drop the damaged keys between two batches, and keep running."""
        self._finish_fsync()
        previous = self.store
        self.store = MemoryStore(previous.create_salvaged_image())
        self.store.disk_state = previous.disk_state
        self.replica = resume_replica(self.replica, self.store, self._network.rng.getrandbits(63))
        self._update_head_cache()
        self.spawn_task(self._survey_nodes())

    def submit_job(self, on_outcome, function, *arguments):
        self._update_replica()
        try:
            outcome = function(self.replica, *arguments)
        except UnavailableError as error:
            outcome = error
        if (shard_map := self.store.shard_map).period:
            self._network.maps_by_period.setdefault(shard_map.period, shard_map)
        if self._unreleased_outcomes:
            self._unreleased_outcomes.append((on_outcome, outcome))
        elif self.store.has_uncommitted_writes():
            self._unreleased_outcomes.append((on_outcome, outcome))
            self._network.scheduler.call_later(self._network.rng.random() * 2, self._finish_fsync)
        else:
            self._update_head_cache()
            on_outcome(outcome)

    def _update_head_cache(self):
        heads, self.store.written_heads = self.store.written_heads, []
        self.head_cache.apply_update(self.replica.get_voters(), heads)

    def _finish_fsync(self):
        self.store.commit()
        self._update_head_cache()
        outcomes, self._unreleased_outcomes = self._unreleased_outcomes, []
        for on_outcome, outcome in outcomes:
            on_outcome(outcome)

    def create_ballot(self, minimum_round):
        return self.ballots.create_ballot(minimum_round)

    async def back_off(self, attempt):
        await self._network.scheduler.sleep(self._network.rng.random() * 2**attempt)

    async def run_on_replica(self, function, *arguments):
        future = Future()
        self.submit_job(future.resolve, function, *arguments)
        return await future

    def read_clock_us(self):
        return max(int(1000 * (self._network.scheduler.now_ms - self.clock_lag_ms)), 0)

    def handle_registration(self, replica, request):
        if request.fence_token is None or self.is_at_address(request):
            return replica.handle_request(request)
        return replace(replica.handle_request(replace(request, generations={})), is_replaced=True)

    def is_at_address(self, request):
        process = self._network.find_process(self.name, request.node)
        if process is None or (self.name, request.node) in self._network.blocked_links:
            raise UnavailableError("the address does not answer")
        return process.replica.incarnation == request.incarnation

    async def call(self, node, request):
        return await self._network.send_request(self.name, node, request)

    async def gather(self, awaitables):
        """A recovery's steps run in sequence."""
        return [await awaitable for awaitable in awaitables]

    async def broadcast(self, requests, is_sufficient):
        calls = [self._network.send_request(self.name, *item) for item in requests.items()]
        while True:
            outcomes = [call.outcome for call in calls if call.is_done]
            responses = [outcome for outcome in outcomes if not isinstance(outcome, Exception)]
            if len(outcomes) == len(calls) or is_sufficient(responses):
                return responses
            any_call_ended = Future()
            for call in calls:
                call.on_done = any_call_ended.resolve
            await any_call_ended
