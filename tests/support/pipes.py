import contextlib
import os


def fill_pipe(descriptor):
    """Return the number of newlines written. The pipe's other descriptors stay blocking."""
    own_descriptor = os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    byte_count = 0
    with contextlib.suppress(BlockingIOError):
        while True:
            byte_count += os.write(own_descriptor, b"\n")
    os.close(own_descriptor)
    return byte_count
