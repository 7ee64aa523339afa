"""The real core under deterministic simulation, and the simulation's power to find faults."""

import pytest

from tests.turn_log.simulation import (  # noqa: F401
    expiry_races,
    failed_write_races,
    history_races,
    quorum_races,
    recovery_races,
)
from tests.turn_log.simulation.membership_races import MEMBERSHIP_RACES, SteppedCluster
from tests.turn_log.simulation.mutations import MUTATIONS
from tests.turn_log.simulation.races import RACES, ScriptedCluster
from tests.turn_log.simulation.schedule import run_schedule
from tests.turn_log.simulation.search import find_violation

SCRIPTED_MUTATIONS = {mutation: race for race in RACES for mutation in RACES[race]}
MEMBERSHIP_MUTATIONS = [
    (mutation, *race) for race, (_, mutations) in MEMBERSHIP_RACES.items() for mutation in mutations
]
RANDOM_MUTATIONS = sorted(
    MUTATIONS.keys() - SCRIPTED_MUTATIONS - {mutation for mutation, *_ in MEMBERSHIP_MUTATIONS}
)


@pytest.mark.parametrize("first_seed", range(0, 300, 50))
def test_random_schedules_have_no_violation(first_seed):
    for seed in range(first_seed, first_seed + 50):
        violation, counts = find_violation(seed)
        assert violation is None, f"seed={seed}"
        assert not counts["recoveries"], f"seed={seed}"


@pytest.mark.parametrize("first_seed", range(300, 400, 50))
def test_schedules_with_damaged_entries_have_no_violation(first_seed):
    for seed in range(first_seed, first_seed + 50):
        violation, counts = find_violation(seed, has_damage=True)
        assert violation is None, f"seed={seed}"
        assert not counts["recoveries"], f"seed={seed}"


@pytest.mark.parametrize("first_seed", range(400, 500, 50))
def test_schedules_with_paged_reads_have_no_violation(first_seed):
    for seed in range(first_seed, first_seed + 50):
        violation, counts = find_violation(seed, has_small_pages=True)
        assert violation is None, f"seed={seed}"
        assert not counts["recoveries"], f"seed={seed}"


@pytest.mark.parametrize("first_seed", range(500, 600, 25))
def test_schedules_with_five_replicas_have_no_violation(first_seed):
    for seed in range(first_seed, first_seed + 25):
        violation, counts = find_violation(seed, has_damage=seed % 5 == 0, replica_count=5)
        assert violation is None, f"seed={seed}"
        assert not counts["recoveries"], f"seed={seed}"


@pytest.mark.parametrize(("first_seed", "replica_count"), [(600, 3), (630, 3), (700, 5)])
def test_schedules_with_expiring_tombstones_have_no_violation(first_seed, replica_count):
    expiry_count = 0
    for seed in range(first_seed, first_seed + 30):
        violation, counts = find_violation(
            seed, None, seed % 5 == 0, seed % 7 == 0, replica_count, has_expiry=True
        )
        assert violation is None, f"seed={seed}"
        assert not counts["recoveries"], f"seed={seed}"
        expiry_count += counts["expiries"]
    assert expiry_count


def test_schedule_is_deterministic():
    assert run_schedule(0) == run_schedule(0) != run_schedule(1)


@pytest.mark.parametrize("race", RACES)
def test_scripted_race_has_no_violation(race):
    for seed in range(20):
        ScriptedCluster(seed).run_script(race)


@pytest.mark.parametrize("mutation", SCRIPTED_MUTATIONS)
def test_scripted_race_fails_without_its_rule(mutation):
    safety_violation = "saved turn|two values under one ballot"
    with MUTATIONS[mutation], pytest.raises(AssertionError, match=safety_violation):
        ScriptedCluster().run_script(SCRIPTED_MUTATIONS[mutation])


@pytest.mark.parametrize(("race", "replica_count"), MEMBERSHIP_RACES)
def test_membership_race_has_no_violation(race, replica_count):
    for seed in range(20 if replica_count == 3 else 8):
        SteppedCluster(seed, replica_count).run_script(race)


@pytest.mark.parametrize(("mutation", "race", "replica_count"), MEMBERSHIP_MUTATIONS)
def test_membership_race_fails_without_its_rule(mutation, race, replica_count):
    violation, _ = MEMBERSHIP_RACES[race, replica_count]
    with MUTATIONS[mutation], pytest.raises(AssertionError, match=violation):
        SteppedCluster(0, replica_count).run_script(race)


@pytest.mark.parametrize("mutation", RANDOM_MUTATIONS)
def test_random_schedules_fail_without_a_rule(mutation):
    assert any(find_violation(seed, mutation)[0] for seed in range(1000))
