"""Locates a kernel's machine code in this process's memory."""

import ctypes
from pathlib import Path
from typing import Any


def find_loaded_code(dispatcher: Any) -> memoryview:
    """Return the memory mapping that holds the code of a compiled kernel and of its callees.

    LLVM makes it read-only when it has linked the kernel, and Numba never unloads one.
    """
    result = next(iter(dispatcher.overloads.values()))
    address = result.library.get_pointer_to_function(result.fndesc.llvm_func_name)
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        start, end = (int(bound, 16) for bound in line.split()[0].split(b"-"))
        if start <= address < end:
            return memoryview((ctypes.c_uint8 * (end - start)).from_address(start))
    raise LookupError(f"no memory mapping contains address={address:#x}")
