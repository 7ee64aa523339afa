import random

import pytest

from stickymoe.engine.overload import OverloadGate


def test_a_retry_yields_the_last_capacity_to_first_attempts():
    gate = OverloadGate()
    assert not gate.try_admit("retried", 1.01, 0)
    assert not gate.try_admit("retried", 0.95, 1)
    assert gate.try_admit("first", 0.99, 1)
    assert gate.try_admit("retried", 0.85, 2)


def test_a_client_that_returns_much_later_makes_a_first_attempt():
    gate = OverloadGate()
    gate.try_admit("a", 2, 0)
    assert gate.try_admit("a", 0.99, 60)


@pytest.mark.parametrize(("delay_s", "expected"), [(0.05, False), (3, True)])
def test_a_turn_that_queued_behind_its_predecessor_yields(delay_s, expected):
    gate = OverloadGate()
    gate.record_end("a", 0)
    assert gate.try_admit("a", 0.99, delay_s) == expected


def test_retries_progress_while_first_attempts_keep_the_node_full():
    gate, rng, waiting = OverloadGate(), random.Random(0), [f"retry-{index}" for index in range(20)]
    for key in waiting:
        gate.try_admit(key, 2, 0)
    for index in range(2000):
        gate.try_admit(f"first-{index}", rng.uniform(0.97, 1.03), index)
        waiting = [
            key for key in waiting if not gate.try_admit(key, rng.uniform(0.97, 1.03), index)
        ]
    assert not waiting


def test_retry_after_follows_the_number_of_waiting_clients():
    gate, delays_s = OverloadGate(), []
    for index in range(300):
        gate.try_admit(str(index), 2, 0)
        delays_s.append(gate.get_retry_after_s())
    assert delays_s == sorted(delays_s) and (delays_s[0], delays_s[-1]) == (1, 25)
    gate.try_admit("later", 2, 60)
    assert gate.get_retry_after_s() == 1


def test_a_client_that_obeys_a_long_retry_after_still_counts_as_a_retry():
    gate = OverloadGate()
    for index in range(300):
        gate.try_admit(str(index), 2, 0)
    assert not gate.try_admit("0", 0.95, 1.25 * gate.get_retry_after_s())
    assert gate.count_waiting_clients(1.25 * gate.get_retry_after_s()) == 300


def test_retries_wait_while_an_overloaded_node_still_refuses_first_attempts():
    gate = OverloadGate()
    for index in range(20):
        gate.try_admit(str(index), 1.1, 0)
    assert not gate.try_admit("0", 0.8, 3)
    assert gate.try_admit("1", 0.2, 3)
    assert gate.try_admit("0", 0.8, 8)


@pytest.mark.parametrize(("waiting_count", "expected"), [(1, True), (20, False)])
def test_in_a_surge_a_turn_that_queued_behind_a_retry_yields_like_one(waiting_count, expected):
    gate = OverloadGate()
    for index in range(waiting_count):
        gate.try_admit(str(index), 1.1, 0)
    assert gate.try_admit("0", 0.8, 7)
    gate.record_end("0", 8)
    assert gate.try_admit("0", 0.9, 8.1) == expected
