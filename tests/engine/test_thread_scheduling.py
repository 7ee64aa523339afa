import os
import subprocess
import sys

import pytest

# The policy is per thread and inherited, so each case needs its own process.
SCRIPT = """
import os, sys, threading
from stickymoe.engine.thread_scheduling import WORKER_THREAD_NAME, configure_threads

os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
names = ["log"] + [WORKER_THREAD_NAME] * int(sys.argv[1])
threads = [threading.Thread(None, threading.Event().wait, name, daemon=True) for name in names]
for thread in threads:
    thread.start()
print(int(configure_threads(threads[1:])), os.sched_getscheduler(0))
print(*(os.sched_getscheduler(thread.native_id) for thread in threads[:2]))
"""


@pytest.mark.parametrize(
    ("worker_count", "expected"),
    [
        (1, [True, os.SCHED_BATCH, os.SCHED_BATCH, os.SCHED_OTHER]),
        (2, [False, os.SCHED_OTHER, os.SCHED_OTHER, os.SCHED_OTHER]),
    ],
)
def test_other_threads_stop_preempting_only_workers_with_a_cpu_each(worker_count, expected):
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, str(worker_count)])
    assert list(map(int, output.split())) == expected
