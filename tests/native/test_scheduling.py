import subprocess
import sys

import pytest

from stickymoe.native.scheduling import EVENT_LOOP_NICENESS

SCRIPT = """
import os, sys, threading
from stickymoe.native.scheduling import configure_event_loop_thread, has_batch_policy

def print_scheduling():
    print(int(has_batch_policy()), os.getpriority(os.PRIO_PROCESS, 0))

try:
    os.setpriority(os.PRIO_PROCESS, 0, -20)
except PermissionError:
    sys.exit()
os.setpriority(os.PRIO_PROCESS, 0, int(sys.argv[1]))
configure_event_loop_thread()
print_scheduling()
threading.Thread(target=print_scheduling).start()
"""


@pytest.mark.parametrize(("niceness", "expected"), [(0, [EVENT_LOOP_NICENESS, 0]), (3, [3, 3])])
def test_only_the_event_loop_gets_a_higher_priority_and_only_by_default(niceness, expected):
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, str(niceness)], text=True)
    if not output:
        pytest.skip("this process may not raise its priority")
    assert output.splitlines() == [f"1 {value}" for value in expected]
