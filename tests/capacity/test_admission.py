"""Only saturation refuses, no tenant or end user locks out another, and nothing starves."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from stickymoe.capacity.admission import Admission
from stickymoe.capacity.interface import Admitted, Demand, Queued, Refused, Sample
from stickymoe.capacity.turn_queue import MAX_WAIT_S

SATURATED = Sample(pass_s=0.1, worker_utilization=0.9)


class Node:
    """Ends a preempted turn's sequence at the next `advance_time`."""

    def __init__(self, block_count=100_000):
        self.admission = Admission(block_count, 4096, self)
        self.queue = self.admission.queue
        self.now_s = 0.0
        self.running, self.preempted = [], []
        self._numbers = itertools.count()

    def start_turn(self, demand):
        self.running.append(demand)

    def preempt_turn(self, demand):
        self.running.remove(demand)
        self.preempted.append(demand)

    def request(self, key=None, tenant="t", end_user="", block_count=1, **fields):
        key = key or str(next(self._numbers))
        self.last = Demand(key, tenant, end_user, 0.001, block_count, **fields)
        return self.admission.request_admission(self.last, self.now_s)

    def admit(self, **fields):
        assert not isinstance(self.request(**fields), Refused)
        return self.last

    def fill(self, **fields):
        demands = []
        while not isinstance(self.request(**fields), Refused):
            demands.append(self.last)
        return demands

    def release(self, demand):
        for demands in self.running, self.preempted:
            if demand in demands:
                demands.remove(demand)
        self.admission.release_turn(demand, self.now_s)

    def advance_time(self, duration_s, sample=None):
        for _ in range(int(4 * duration_s)):
            self.now_s += 0.25
            while self.preempted:
                demand = self.preempted.pop()
                self.queue.requeue_turn(demand, demand.block_count, 0.0, self.now_s)
            self.admission.record_sample(sample or Sample(), self.now_s)


def create_loaded_node(sample, **fields):
    node = Node()
    for _ in range(80):
        node.admit(**fields)
    node.advance_time(40, sample)
    return node


@pytest.mark.parametrize(
    ("sample", "is_refused"),
    [
        (Sample(pass_s=0.5, worker_utilization=0.6), False),
        (Sample(pass_s=0.18, tokens_per_pass=2, worker_utilization=1.0), False),
        (SATURATED, True),
        (Sample(pass_s=0.38, tokens_per_pass=2.2, queue_s=0.07, worker_utilization=0.5), True),
        (Sample(pass_s=0.38, tokens_per_pass=2.2, queue_s=0.02, worker_utilization=0.5), False),
        (Sample(pass_s=0.255, tokens_per_pass=2.2, queue_s=0.07, worker_utilization=0.5), False),
        (Sample(pass_s=0.255, tokens_per_pass=2.2, queue_s=0.07, worker_utilization=0.7), True),
        (Sample(pass_s=0.23, tokens_per_pass=2.2, queue_s=0.07, worker_utilization=0.7), False),
        (Sample(pass_s=0.23, tokens_per_pass=2.2, queue_s=0.07, worker_utilization=0.9), True),
        (Sample(event_loop_delay_s=0.3), True),
        (Sample(pass_s=0.2, event_loop_utilization=0.9), True),
    ],
)
def test_only_a_node_that_is_both_slow_and_busy_refuses(sample, is_refused):
    assert isinstance(create_loaded_node(sample).request(), Refused) == is_refused


def test_a_stalled_node_with_few_turns_admits():
    node = Node()
    for _ in range(10):
        node.admit()
    node.advance_time(40, Sample(pass_s=0.3, queue_s=0.1, worker_utilization=0.4))
    assert node.request() == Admitted()


def test_a_node_without_turns_admits_whatever_it_measures():
    node = Node()
    node.advance_time(10, SATURATED)
    assert node.request() == Admitted()


def test_a_stall_of_a_second_refuses_nothing():
    node = create_loaded_node(Sample(pass_s=0.09, worker_utilization=0.6))
    node.advance_time(1, Sample(pass_s=0.3, worker_utilization=1.0, event_loop_delay_s=60))
    assert node.request() == Admitted()


def test_a_second_of_short_drafts_refuses_nothing():
    node = create_loaded_node(Sample(pass_s=0.18, tokens_per_pass=2.2, worker_utilization=0.9))
    node.advance_time(1, Sample(pass_s=0.18, tokens_per_pass=1.6, worker_utilization=0.9))
    assert node.request() == Admitted()


def test_a_burst_is_limited_before_any_measurement_shows_it():
    assert 90 <= len(Node().fill()) <= 100


def test_refusals_leave_nothing_that_refuses_a_first_attempt():
    node = create_loaded_node(SATURATED)
    assert all(isinstance(node.request(), Refused) for _ in range(5000))
    node.advance_time(10, Sample(pass_s=0.092, worker_utilization=0.9))
    assert node.request() == Admitted()
    assert isinstance(node.request(key="150"), Refused)


def test_a_tenant_under_its_share_is_admitted_while_the_other_is_refused():
    node = create_loaded_node(SATURATED, tenant="noisy")
    assert isinstance(node.request(tenant="noisy"), Refused)
    assert node.request(tenant="quiet") == Admitted()


def test_a_large_tenant_leaves_headroom_while_a_small_one_is_active():
    sample = Sample(pass_s=0.09, worker_utilization=0.9)
    node = create_loaded_node(sample, tenant="noisy")
    node.release(node.admit(tenant="quiet"))
    assert isinstance(node.request(tenant="noisy"), Refused)
    node.advance_time(30, sample)
    assert node.request(tenant="noisy") == Admitted()


def test_an_end_user_with_many_turns_is_refused_before_the_others():
    node = create_loaded_node(Sample(pass_s=0.09, worker_utilization=0.9), end_user="noisy")
    assert node.request(end_user="quiet") == Admitted()
    assert isinstance(node.request(end_user="noisy"), Refused)
    assert node.request() == Admitted()


def test_first_attempts_that_fill_the_node_do_not_starve_retries():
    node, admission_times_s = Node(block_count=20), {}
    node.fill()
    keys = ["gone", "first", "second", "third"]
    assert all(isinstance(node.request(key), Refused) for key in keys)
    for _ in range(200):
        node.advance_time(0.25)
        node.release(node.running[0])
        if node.admission.get_load(node.now_s) <= 1:
            node.admit()
        for key in reversed(keys[1:]):
            if key not in admission_times_s and not isinstance(node.request(key), Refused):
                admission_times_s[key] = node.now_s
    assert admission_times_s["first"] < admission_times_s["second"] <= admission_times_s["third"]


def test_a_saturated_node_gives_few_of_its_admissions_to_retries():
    node, retry_count = Node(block_count=20), 0
    node.fill()
    for _ in range(1000):
        node.advance_time(0.25)
        keys = [f"retry-{index}" for index in range(retry_count, retry_count + 5)]
        retry_count += sum(not isinstance(node.request(key), Refused) for key in keys)
        node.release(node.running[0])
        if node.admission.get_load(node.now_s) <= 1:
            node.admit()
    assert 20 <= retry_count <= 30


def test_retry_after_is_the_rank_over_the_rate_at_which_turns_end():
    node = Node(block_count=20)
    for _ in range(5):
        demands = node.fill()
        node.advance_time(10)
        for demand in demands:
            node.release(demand)
    node.advance_time(60)
    node.fill()
    delays_s = [node.request().retry_after_s for _ in range(100)]
    assert delays_s[19] == pytest.approx(10, rel=0.1)
    assert delays_s == sorted(delays_s) and delays_s[-1] == 25


def test_a_prefill_is_refused_by_its_predicted_wait_and_told_the_excess():
    node = Node()
    reply = node.admit()
    node.advance_time(1, Sample(prefill_share=0.5))
    assert [node.request(prefill_s=3) for _ in range(2)] == [Admitted(), Queued()]
    assert node.request(prefill_s=3) == Refused("the home has 12.0 s of prefill queued", 4)
    node.release(reply)
    assert node.request(prefill_s=3) == Queued()


@pytest.mark.parametrize("fields", [{"tenant": "quiet"}, {"is_rebuild": True}, {"prefill_s": 1}])
def test_long_prompts_delay_no_other_tenant_rebuild_or_short_prompt(fields):
    node = Node()
    node.fill(prefill_s=5)
    assert node.request(**{"prefill_s": 5} | fields) == Admitted()


def test_the_prefills_of_many_tenants_are_bounded():
    node = Node()
    decisions = [node.request(tenant=str(index), prefill_s=5) for index in range(20)]
    assert decisions.count(Admitted()) == 8 and isinstance(decisions[-1], Refused)


def test_a_short_prefill_overtakes_a_longer_one_and_a_user_with_a_backlog():
    node = Node()
    started = node.admit(prefill_s=2, end_user="noisy")
    node.admit(prefill_s=1, end_user="noisy")
    node.admit(prefill_s=1.9)
    short = node.admit(prefill_s=1.5, end_user="quiet")
    node.queue.finish_prefill(started, node.now_s)
    assert node.running[1] is short


def test_shorter_prefills_starve_neither_a_queued_nor_a_refused_one():
    node = Node()
    node.fill(prefill_s=2.5)
    assert isinstance(node.request("long", prefill_s=30), Refused)
    long_prompt = None
    while long_prompt not in node.running:
        node.advance_time(2.5)
        node.release(node.running[0])
        node.fill(prefill_s=2.5, key="short")
        if not long_prompt and not isinstance(node.request("long", prefill_s=30), Refused):
            long_prompt = node.last
        assert node.now_s < 60


def test_a_move_uses_only_idle_time():
    node = Node()
    assert node.request(prefill_s=1, has_waiting_user=False) == Admitted()
    assert isinstance(node.request(prefill_s=1, has_waiting_user=False), Refused)


def test_a_growing_turn_preempts_only_younger_turns():
    node = Node(block_count=10)
    oldest, middle, youngest = (node.admit(block_count=3) for _ in range(3))
    assert not node.queue.grow_turn(youngest, 5)
    assert node.queue.grow_turn(middle, 5) and node.preempted == [youngest]
    assert node.queue.grow_turn(oldest, 10) and node.running == [oldest]


def test_a_tenants_long_replies_pause_for_another_tenant():
    node = Node(block_count=100)
    noisy = node.fill(tenant="noisy", block_count=10)
    assert node.request(tenant="quiet", block_count=15) == Admitted()
    assert node.preempted == [noisy[-1], noisy[-2]]
    node.advance_time(60)
    assert node.queue.grow_turn(noisy[1], 20) and node.last in node.running


def test_overlapping_replies_of_minutes_do_not_starve_a_large_turn():
    node = Node(block_count=37)
    older = node.admit(block_count=8)
    large = node.admit(block_count=35)
    assert isinstance(node.request(), Refused)
    node.advance_time(MAX_WAIT_S + 1)
    younger = node.admit(block_count=8)  # The large turn no longer closes the node.
    assert isinstance(node.request(block_count=35), Refused)
    node.advance_time(60)
    node.release(older)
    assert (node.running, node.preempted) == ([large], [younger])


@given(st.lists(st.tuples(st.sampled_from("agrt"), st.integers(1, 30), st.integers(0, 2))))
def test_blocks_are_never_overcommitted_and_every_admitted_turn_ends(steps):
    node = Node(block_count=30)
    for action, number, tenant in steps:
        demand = node.running[number % len(node.running)] if node.running else None
        if action == "a":
            node.request(tenant=str(tenant), block_count=number, prefill_s=number % 4)
        elif action == "g" and demand:
            node.queue.grow_turn(demand, min(demand.block_count + 2, 30))
        elif action == "r" and demand:
            node.release(demand)
        else:
            node.advance_time(number / 4)
        assert node.queue.used_block_count == sum(item.block_count for item in node.running) <= 30
    for _ in range(node.admission.turn_count):
        node.advance_time(MAX_WAIT_S + 1)
        node.release(node.running[0])
    assert node.queue.used_block_count == node.queue.queued_count == 0


def test_a_saturated_node_still_resumes_replies_within_a_limit():
    node = create_loaded_node(SATURATED)
    new_count = len(node.fill())
    resumed_count = len(node.fill(is_resumed=True))
    assert 0 < resumed_count < 0.3 * (80 + new_count)


def test_shared_blocks_count_once_and_are_freed_with_their_last_turn():
    node = Node(block_count=20)
    shared_blocks = tuple(bytes([index]) for index in range(8))
    demands = [node.admit(block_count=10, shared_blocks=shared_blocks) for _ in range(5)]
    assert (node.running, node.queue.used_block_count) == (demands, 18)
    node.queue.suspend_turn(demands[1], node.now_s)
    assert node.queue.used_block_count == 16
    assert node.queue.grow_turn(demands[0], 20)
    assert (node.preempted, node.queue.used_block_count) == (demands[:1:-1], 20)
    for demand in demands:
        node.release(demand)
    assert node.queue.used_block_count == 0
