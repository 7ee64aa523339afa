import random

import pytest

from stickymoe.engine.load_control.overload import OverloadGate


def request_admission(gate, key, pressure, now_s):
    """Return the `Retry-After` of a node whose scarcest resource is KV memory, or None."""
    return gate.request_admission(key, lambda _margin: pressure, now_s)


def is_admitted(gate, key, pressure, now_s):
    return request_admission(gate, key, pressure, now_s) is None


def create_overloaded_gate(refusal_count):
    """Return a gate that has refused the keys "0", "1" and so on at time 0."""
    gate = OverloadGate()
    for index in range(refusal_count):
        assert not is_admitted(gate, str(index), 1.1, 0)
    return gate


def test_a_retry_yields_the_last_capacity_to_first_attempts():
    gate = OverloadGate()
    assert not is_admitted(gate, "retried", 1.01, 0)
    assert not is_admitted(gate, "retried", 0.95, 1)
    assert is_admitted(gate, "first", 0.99, 1)
    assert is_admitted(gate, "retried", 0.85, 2)


def test_a_client_that_returns_much_later_makes_a_first_attempt():
    assert is_admitted(create_overloaded_gate(1), "0", 0.99, 60)


@pytest.mark.parametrize(("delay_s", "expected"), [(0.05, False), (3, True)])
def test_a_turn_that_queued_behind_its_predecessor_yields(delay_s, expected):
    gate = OverloadGate()
    gate.record_end("a", 0)
    assert is_admitted(gate, "a", 0.99, delay_s) == expected


@pytest.mark.parametrize(("refusal_count", "expected"), [(2, True), (20, False)])
def test_in_a_sustained_overload_such_a_turn_needs_an_idle_node(refusal_count, expected):
    gate = create_overloaded_gate(refusal_count)
    gate.record_end("a", 1)
    assert is_admitted(gate, "a", 0.9, 1.05) == expected


def test_retries_progress_while_first_attempts_keep_the_node_full():
    gate, rng, waiting = create_overloaded_gate(20), random.Random(0), list(map(str, range(20)))
    for index in range(2000):
        is_admitted(gate, f"first-{index}", rng.uniform(0.97, 1.03), index)
        waiting = [
            key for key in waiting if not is_admitted(gate, key, rng.uniform(0.97, 1.03), index)
        ]
    assert not waiting


@pytest.mark.parametrize("seed", range(5))
def test_no_retry_is_overtaken_for_long_while_the_node_stays_full(seed):
    """Ten clients wait at any time, and one admission a second is left for them."""
    gate, rng, waits_s = OverloadGate(), random.Random(seed), []
    start_times_s = {}
    for now_s in range(1000):
        while len(start_times_s) < 10:
            key = str(rng.random())
            assert not is_admitted(gate, key, 1.1, now_s)
            start_times_s[key] = now_s
        assert all(is_admitted(gate, f"first-{index}", 0.9, now_s) for index in range(30))
        for key in rng.sample(list(start_times_s), 10):
            if is_admitted(gate, key, 0.9, now_s):
                waits_s.append(now_s - start_times_s.pop(key))
    assert len(waits_s) == 1000 and max(waits_s) <= 20


def test_retry_after_follows_the_number_of_waiting_clients_and_backs_off():
    gate = OverloadGate()
    delays_s = [request_admission(gate, str(index), 2, 0) for index in range(300)]
    assert delays_s == sorted(delays_s) and (delays_s[0], delays_s[-1]) == (1, 10)
    assert request_admission(gate, "299", 2, 9) == 25
    assert request_admission(gate, "later", 2, 60) == 1


def test_a_client_that_obeys_a_long_retry_after_still_counts_as_a_retry():
    """The other clients give up meanwhile, which shortens `Retry-After` for later ones."""
    gate = create_overloaded_gate(300)
    assert request_admission(gate, "0", 2, 1) == 25
    assert request_admission(gate, "later", 2, 20) == 1
    assert not is_admitted(gate, "0", 0.95, 1 + 1.25 * 25)


def test_retries_wait_while_an_overloaded_node_still_refuses_first_attempts():
    gate = create_overloaded_gate(20)
    assert not is_admitted(gate, "0", 0.8, 3)
    assert is_admitted(gate, "1", 0.2, 3)
    assert is_admitted(gate, "0", 0.8, 8)


@pytest.mark.parametrize(("duration_s", "expected_s"), [(0, 6), (10, 16), (90, 25)])
def test_the_holdoff_grows_with_the_duration_of_the_overload(duration_s, expected_s):
    gate = create_overloaded_gate(20)
    for now_s in range(duration_s + 1):
        is_admitted(gate, f"first-{now_s}", 1.1, now_s)
        assert not any(is_admitted(gate, str(index), 0.8, now_s) for index in range(20))
    for now_s in range(duration_s, duration_s + expected_s):
        assert not any(is_admitted(gate, str(index), 0.8, now_s) for index in range(20))
    assert is_admitted(gate, "0", 0.8, duration_s + expected_s)


def test_a_few_refusals_add_no_margin():
    assert create_overloaded_gate(4).get_margin(0) == 0


@pytest.mark.parametrize(("refusal_period", "has_margin"), [(2, True), (20, False)])
def test_only_a_large_share_of_refusals_adds_a_margin_and_it_expires(refusal_period, has_margin):
    gate = OverloadGate()
    for index in range(600):
        key, now_s = str(index), index / 10
        if is_admitted(gate, key, 0.9 if index % refusal_period else 1.1, now_s):
            gate.record_end(key, now_s)
    assert (gate.get_margin(60) > 0) == has_margin
    retry_after_s = gate.request_admission("a", lambda margin: 0.9 * (1 + margin), 60)
    assert (retry_after_s is not None) == has_margin
    assert gate.get_margin(68) == 0


@pytest.mark.parametrize(("waiting_count", "expected"), [(1, True), (20, False)])
def test_in_a_surge_a_turn_that_queued_behind_a_retry_yields_like_one(waiting_count, expected):
    gate = create_overloaded_gate(waiting_count)
    assert is_admitted(gate, "0", 0.8, 7)
    gate.record_end("0", 8)
    assert is_admitted(gate, "0", 0.9, 8.1) == expected


@pytest.mark.parametrize(("waiting_count", "expected"), [(1, True), (20, False)])
def test_a_backlog_of_retries_keeps_a_margin_after_the_holdoff(waiting_count, expected):
    gate = create_overloaded_gate(waiting_count)
    retry_after_s = gate.request_admission("0", lambda margin: 0.8 * (1 + margin), 8)
    assert (retry_after_s is None) == expected
