"""Runs one schedule on the real or a mutated protocol."""

from collections import Counter
from contextlib import nullcontext

from tests.turn_log.simulation.expiry_schedule import ExpirySchedule
from tests.turn_log.simulation.mutations import MUTATIONS
from tests.turn_log.simulation.schedule import Schedule, run_schedule


def find_violation(
    seed, mutation=None, has_damage=False, has_small_pages=False, replica_count=3, has_expiry=False
):
    """Return (the violated property or None, event counts)."""
    schedule_type = ExpirySchedule if has_expiry else Schedule
    with MUTATIONS[mutation] if mutation else nullcontext():
        try:
            return None, run_schedule(
                seed, has_damage, has_small_pages, replica_count, schedule_type
            )
        except (AssertionError, ValueError) as error:  # ValueError: the log lost a map version.
            return str(error), Counter()
