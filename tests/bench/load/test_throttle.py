import subprocess
import sys
import time

from stickymoe.bench.load.throttle import throttle_processes

BUSY_LOOP = """
import select, sys, time
print(flush=True)
sys.stdin.readline()
start_time = time.process_time()
while not select.select([sys.stdin], [], [], 0)[0]:
    pass
print(time.process_time() - start_time)
"""


def test_a_throttled_process_gets_a_fraction_of_the_time_and_resumes():
    command = [sys.executable, "-c", BUSY_LOOP]
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        start_time = time.monotonic()
        with throttle_processes([process.pid]):
            process.stdin.write(b"\n")
            time.sleep(1)
            process.stdin.close()
        assert process.wait(timeout=30) == 0
        assert float(process.stdout.read()) < 0.3 * (time.monotonic() - start_time)


def test_a_process_may_exit_while_it_is_throttled():
    with subprocess.Popen(["sleep", "30"]) as process, throttle_processes([process.pid]):
        process.kill()
        assert process.wait(timeout=30) < 0
