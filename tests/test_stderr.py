import contextlib
import os
import subprocess
import sys

from stickymoe.stderr import QueuedWriter
from tests.support.pipes import fill_pipe

EXIT_PROGRAM = """
import sys
from stickymoe.stderr import exit_process, install_queued_stderr

install_queued_stderr()
print("last line", file=sys.stderr, flush=True)
"""


def test_lines_are_queued_in_order_and_then_dropped_while_the_pipe_is_full(caplog):
    read_descriptor, write_descriptor = os.pipe()
    filled_bytes = fill_pipe(read_descriptor)
    writer = QueuedWriter(write_descriptor, max_queued_bytes=6)
    for index in range(5):
        writer.write(b"%d\n" % index)
    assert writer.dropped_count == 2 and not writer.wait_until_written(0)
    with os.fdopen(read_descriptor, "rb") as pipe:
        assert pipe.read(filled_bytes + 6)[filled_bytes:] == b"0\n1\n2\n"
        assert writer.wait_until_written(30)
    assert [(item.message, item.count) for item in caplog.records] == [("log lines dropped", 2)]

    writer.write(b"5\n")  # The reader has left.
    assert writer.wait_until_written(30) and writer.dropped_count == 3
    os.close(write_descriptor)


def test_an_exit_writes_the_queued_lines_but_does_not_need_a_reader():
    for statement in "sys.exit(3)", "exit_process(3)":
        command = [sys.executable, "-c", EXIT_PROGRAM + statement]
        result = subprocess.run(command, capture_output=True)
        assert (result.returncode, result.stderr) == (3, b"last line\n")
        with contextlib.ExitStack() as stack:
            read_descriptor, write_descriptor = descriptors = os.pipe()
            for descriptor in descriptors:
                stack.callback(os.close, descriptor)
            fill_pipe(read_descriptor)
            assert subprocess.run(command, stderr=write_descriptor, timeout=60).returncode == 3
