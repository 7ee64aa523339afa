"""Atomic operations on `Pointer[np.int64]`, and a mutex, for kernels."""

from typing import Any

import numpy as np

from stickymoe.native.compiler import inline_kernel, intrinsic
from stickymoe.native.libc import declare_function
from stickymoe.native.pointer import Pointer, get_pointer

_MUTEX_WORDS = 8
_SPIN_COUNT = 300

_pthread_mutex_lock = declare_function("pthread_mutex_lock")
_pthread_mutex_trylock = declare_function("pthread_mutex_trylock")
_pthread_mutex_unlock = declare_function("pthread_mutex_unlock")


@intrinsic
def fetch_and_add(_typing_context: Any, pointer: Any, _increment: Any) -> Any:
    """Add `increment` to `pointer[0]` and return the previous value."""

    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        address = builder.bitcast(arguments[0], arguments[1].type.as_pointer())
        return builder.atomic_rmw("add", address, arguments[1], "seq_cst")

    return pointer.dtype(pointer, pointer.dtype), emit


def create_lock() -> Pointer[np.int64]:
    """Allocate a mutex. On Linux, zeroed memory is an unlocked `pthread_mutex_t`."""
    return get_pointer(np.zeros(_MUTEX_WORDS, np.int64))


@inline_kernel
def try_acquire_lock(lock: Pointer[np.int64]) -> bool:
    return _pthread_mutex_trylock(lock) == 0


@inline_kernel
def acquire_lock(lock: Pointer[np.int64]) -> None:
    """Spin briefly before sleeping: most critical sections are shorter than a context switch."""
    for _ in range(_SPIN_COUNT):
        if try_acquire_lock(lock):
            return
    _pthread_mutex_lock(lock)


@inline_kernel
def release_lock(lock: Pointer[np.int64]) -> None:
    _pthread_mutex_unlock(lock)
