"""Runs `stickymoe` with frequent self-tests. SIGUSR1 changes a constant in its loaded kernels."""

import ctypes
import mmap
import re
import signal
import struct
from pathlib import Path

EXP2_COEFFICIENT = struct.pack("f", 0.33984375)
WRONG_COEFFICIENT = struct.pack("f", 0.46484375)  # One bit differs.


def damage_loaded_kernels(*_signal_arguments):
    """LLVM loads machine code and constants into anonymous read-only mappings."""
    pattern = re.compile(r"^(\w+)-(\w+) r-.p 0+ 00:00 0 *$", re.MULTILINE)
    for addresses in pattern.findall(Path("/proc/self/maps").read_text()):
        start, end = (int(address, 16) for address in addresses)
        for match in re.finditer(re.escape(EXP2_COEFFICIENT), ctypes.string_at(start, end - start)):
            protection = mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC
            ctypes.CDLL(None).mprotect(ctypes.c_void_p(start), end - start, protection)
            ctypes.memmove(start + match.start(), WRONG_COEFFICIENT, len(WRONG_COEFFICIENT))


if __name__ == "__main__":
    from stickymoe.cli.main import main
    from stickymoe.engine.integrity import monitor

    monitor.SELF_TEST_INTERVAL_RANGE_S = (0.5, 0.5)
    signal.signal(signal.SIGUSR1, damage_loaded_kernels)
    main()
