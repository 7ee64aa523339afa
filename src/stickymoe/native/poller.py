"""epoll with a nanosecond timeout, for kernels. One thread at a time may wait on a `Poller`."""

import platform
import select

import numpy as np

from stickymoe.native.compiler import kernel
from stickymoe.native.libc import epoll_ctl, epoll_wait, ppoll
from stickymoe.native.pointer import Pointer, cast_pointer, get_pointer
from stickymoe.native.struct import Struct

_MAX_EVENT_COUNT = 64
_EPOLL_CTL_ADD = 1
_EPOLL_CTL_DEL = 2
_READABLE = select.POLLIN
# `struct epoll_event` is packed on x86-64 only.
_EVENT_WORDS = 3 if platform.machine() == "x86_64" else 4
_DATA_WORD = _EVENT_WORDS - 2


class Poller(Struct):
    epoll_fd: int
    poll_fd: Pointer[np.int32]
    timeout: Pointer[np.int64]
    registration: Pointer[np.int32]


def create_poller(epoll_fd: int) -> Poller:
    return Poller(
        epoll_fd=epoll_fd,
        poll_fd=np.array([epoll_fd, _READABLE], np.int32),
        timeout=np.zeros(2, np.int64),
        registration=np.full(_EVENT_WORDS, _READABLE, np.int32),
    )


def allocate_events() -> Pointer[np.int32]:
    """Return a buffer for one thread's `collect_events`."""
    return get_pointer(np.zeros(_MAX_EVENT_COUNT * _EVENT_WORDS, np.int32))


@kernel
def register_reader(poller: Poller, fd: int, key: int) -> None:
    cast_pointer(poller.registration + _DATA_WORD, np.int64)[0] = key
    epoll_ctl(poller.epoll_fd, _EPOLL_CTL_ADD, fd, poller.registration)


@kernel
def unregister_reader(poller: Poller, fd: int) -> None:
    epoll_ctl(poller.epoll_fd, _EPOLL_CTL_DEL, fd, poller.registration)


@kernel
def wait_until_readable(poller: Poller, timeout_ns: int) -> bool:
    """Return whether a descriptor became readable within `timeout_ns`."""
    poller.timeout[0] = timeout_ns // 1_000_000_000
    poller.timeout[1] = timeout_ns % 1_000_000_000
    return ppoll(poller.poll_fd, 1, poller.timeout, 0) > 0


@kernel
def collect_events(poller: Poller, events: Pointer[np.int32]) -> int:
    """Return the number of readable descriptors, without waiting."""
    return max(0, epoll_wait(poller.epoll_fd, events, _MAX_EVENT_COUNT, 0))


@kernel
def get_event_key(events: Pointer[np.int32], event_index: int) -> int:
    return int(cast_pointer(events + (event_index * _EVENT_WORDS + _DATA_WORD), np.int64)[0])
