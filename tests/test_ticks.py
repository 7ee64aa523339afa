import random
import time

import pytest

from stickymoe.ticks import TICK_NS, get_aligned_delay_s, get_tick_phase_ns


@pytest.mark.parametrize(("interval_s", "tick_count"), [(0.01, 1), (0.25, 4), (0.4, 6)])
def test_early_and_late_timers_stay_on_consecutive_periods(monkeypatch, interval_s, tick_count):
    rng = random.Random(tick_count)
    period_ns = tick_count * TICK_NS
    for _ in range(200):
        due_ns = rng.randrange(10**9, 10**10) * period_ns + get_tick_phase_ns()
        now_ns = due_ns + int(rng.uniform(-0.49, 0.49) * period_ns)
        monkeypatch.setattr(time, "monotonic_ns", lambda now_ns=now_ns: now_ns)
        assert now_ns + round(1e9 * get_aligned_delay_s(interval_s)) == due_ns + period_ns
