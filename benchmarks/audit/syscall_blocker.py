"""Blocks system calls of unchanged child processes on demand, with seccomp user notifications."""

import contextlib
import ctypes
import fcntl
import os
import select
import struct
import threading
from collections.abc import Iterable

SCMP_ACT_ALLOW = ctypes.c_uint32(0x7FFF0000)
SCMP_ACT_NOTIFY = ctypes.c_uint32(0x7FC00000)
SECCOMP_USER_NOTIF_FLAG_CONTINUE = 1
SECCOMP_IOCTL_NOTIF_RECV = 0xC0502100
SECCOMP_IOCTL_NOTIF_SEND = 0xC0182101
NOTIFICATION = struct.Struct("Q72x")  # The id of a `seccomp_notif`.
RESPONSE = struct.Struct("Q12xI")  # The id and flags of a `seccomp_notif_resp`.


def install_syscall_filter(syscall_names: Iterable[str], is_unblocked: threading.Event) -> None:
    """Make `syscall_names` wait for `is_unblocked`, in this thread and its future children.

    The filter cannot be removed, so the caller needs a dedicated thread.
    """
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(SCMP_ACT_ALLOW))
    for name in syscall_names:
        number = library.seccomp_syscall_resolve_name(name.encode())
        _check_result(library.seccomp_rule_add(context, SCMP_ACT_NOTIFY, number, 0))
    _check_result(library.seccomp_load(context))
    listener_fd = os.dup(_check_result(library.seccomp_notify_fd(context)))
    library.seccomp_release(context)
    # Closes the library's process-wide listener, which would keep a later filter from getting one.
    library.seccomp_reset(None, SCMP_ACT_ALLOW)
    threading.Thread(
        target=_continue_syscalls, args=(listener_fd, is_unblocked), daemon=True
    ).start()


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, f"cannot install the seccomp filter: {os.strerror(-result)}")
    return result


def _continue_syscalls(listener_fd: int, is_unblocked: threading.Event) -> None:
    """Runs until the filter's last thread has exited, which the kernel reports as POLLHUP."""
    poller = select.poll()
    poller.register(listener_fd, select.POLLIN)
    with os.fdopen(listener_fd, "rb") as listener:
        while poller.poll() == [(listener_fd, select.POLLIN)]:
            with contextlib.suppress(FileNotFoundError):  # A signal interrupted the caller.
                data = fcntl.ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, bytes(NOTIFICATION.size))
                is_unblocked.wait()
                data = RESPONSE.pack(*NOTIFICATION.unpack(data), SECCOMP_USER_NOTIF_FLAG_CONTINUE)
                fcntl.ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, data)
