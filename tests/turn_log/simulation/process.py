"""A simulated network, and node processes that implement the core's Environment on it."""

from collections import Counter, defaultdict
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.messages import ProcessAge, Register
from stickymoe.turn_log.core.process_starts import ProcessStarts
from stickymoe.turn_log.core.records import BallotFactory
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.reopening import resume_replica
from tests.turn_log.simulation.memory_store import MemoryStore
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
    node) pairs whose requests reach them. `checks_process_order` adds the comparison of uptimes, on
    which safety must not depend.
    """

    def __init__(self, scheduler, rng, replica_count=3):
        self.scheduler = scheduler
        self.rng = rng
        self.replica_count = replica_count
        self.processes = {}
        self.old_processes = {}
        self.request_counts = Counter()
        self.response_callbacks = []
        self.checks_process_order = False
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
        elif self.checks_process_order and isinstance(request, Register):
            process.submit_job(send_response, process.handle_registration, request)
        else:
            process.submit_job(send_response, Replica.handle_request, request)

    def find_process(self, caller, node):
        is_old_route = (caller, node) in self.old_routes and node in self.old_processes
        return (self.old_processes if is_old_route else self.processes).get(node)


class Process:
    """One incarnation of a node. Its ballots use no clock, so rounds repeat after a restart."""

    def __init__(self, name, network, image):
        self.name = name
        self.store = MemoryStore(image)
        self.replica = Replica(name, network.rng.getrandbits(63), self.store)
        self.ballots = BallotFactory(self.replica.incarnation)
        self._network = network
        self._process_id, self._start_ms = self.replica.incarnation, network.scheduler.now_ms
        self._starts = ProcessStarts()
        self.clock_lag_ms = 0
        self._remembered_map = image.shard_map
        self._tasks = []
        self._unreleased_outcomes = []

    @property
    def shard_map(self):
        return max(self.store.shard_map, self._remembered_map, key=lambda item: item.version)

    def remember_shard_map(self, shard_map):
        if shard_map.version > self.shard_map.version:
            self._remembered_map = shard_map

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

    def submit_job(self, on_outcome, function, *arguments):
        try:
            outcome = function(self.replica, *arguments)
        except UnavailableError as error:
            outcome = error
        if self._unreleased_outcomes:
            self._unreleased_outcomes.append((on_outcome, outcome))
        elif self.store.has_uncommitted_writes():
            self._unreleased_outcomes.append((on_outcome, outcome))
            self._network.scheduler.call_later(self._network.rng.random() * 2, self._finish_fsync)
        else:
            on_outcome(outcome)

    def _finish_fsync(self):
        self.store.commit()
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

    def get_age(self):
        return ProcessAge(self._process_id, self._read_clock() - self._start_ms, self._start_ms)

    def _read_clock(self):
        return self._network.scheduler.now_ms - self.clock_lag_ms

    def handle_registration(self, replica, request):
        is_replaced = request.fence_token is not None and self._has_later_process(request)
        response = replica.handle_request(
            replace(request, generations={}) if is_replaced else request
        )
        return replace(response, is_replaced=is_replaced, process=self.get_age())

    def _has_later_process(self, request):
        network, node = self._network, request.node
        if self._starts.is_replaced(node, request.process, self._read_clock()):
            return True
        process = network.find_process(self.name, node)
        if process is None or (self.name, node) in network.blocked_links:
            raise UnavailableError("the address does not answer")
        return process.get_age().uptime_s < request.process.uptime_s

    async def call(self, node, request):
        network, request_time_ms = self._network, self._read_clock()
        if not (network.checks_process_order and isinstance(request, Register)):
            return await network.send_request(self.name, node, request)
        request = replace(request, process=self.get_age())
        response = await network.send_request(self.name, node, request)
        self._starts.check_response(node, response, request_time_ms, self._read_clock())
        return response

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
