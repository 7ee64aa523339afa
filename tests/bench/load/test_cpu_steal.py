import itertools
import subprocess
from pathlib import Path

import numpy as np
import pytest

from stickymoe.bench.load.cpu_steal import generate_steal_fractions, steal_cpu_time
from tests.support.waiting import wait_until


def test_steal_has_the_measured_distribution_and_persistence():
    fractions = np.array(list(itertools.islice(generate_steal_fractions(129, 1), 20_000)))
    assert np.percentile(fractions[-1], [10, 50, 90]) == pytest.approx(
        [0.035, 0.09, 0.23], rel=0.05
    )
    assert np.array_equal(np.sort(fractions[0]), np.sort(fractions[-1]))
    for lag_s, expected in (85, 0.7), (420, 0.3):
        pairs = fractions[:-lag_s].ravel(), fractions[lag_s:].ravel()
        assert np.corrcoef(*pairs)[0, 1] == pytest.approx(expected, abs=0.12)


async def test_a_process_is_stalled_and_runs_after_the_exit():
    def is_stopped():
        return Path(f"/proc/{process.pid}/stat").read_text().split()[2] == "T"

    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        with steal_cpu_time([process.pid], seed=1, scale=10) as stalled_s:
            await wait_until(lambda: stalled_s[0] > 0 and is_stopped())
        process.stdin.close()
        assert process.wait(timeout=60) == 0
