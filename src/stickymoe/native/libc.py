"""C functions callable from kernels. Every argument is an integer, a pointer or a struct."""

import time
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stickymoe.native.compiler import inline_kernel, intrinsic
from stickymoe.native.pointer import AddressType

_INT32 = ir.IntType(32)
_INT64 = ir.IntType(64)


def _emit_call(builder: Any, symbol: str, words: list[Any]) -> Any:
    function_type = ir.FunctionType(_INT32, [_INT64] * len(words))
    function = cgutils.get_or_insert_function(builder.module, function_type, symbol)
    return builder.sext(builder.call(function, words), _INT64)


def declare_function(symbol: str) -> Callable[..., int]:
    """Declare the C function `symbol`, whose result is read as a C `int`."""

    def define(_typing_context: Any, *argument_types: Any) -> Any:
        def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            values = cgutils.unpack_tuple(builder, arguments[0])
            words = [
                builder.ptrtoint(value, _INT64)
                if isinstance(value_type, AddressType)
                else context.cast(builder, value, value_type, types.int64)
                for value, value_type in zip(values, argument_types, strict=True)
            ]
            return _emit_call(builder, symbol, words)

        return types.int64(types.StarArgTuple.from_types(argument_types)), emit

    return intrinsic(define)


epoll_ctl = declare_function("epoll_ctl")
epoll_wait = declare_function("epoll_wait")
eventfd_read = declare_function("eventfd_read")
eventfd_write = declare_function("eventfd_write")
ppoll = declare_function("ppoll")
prctl = declare_function("prctl")
sched_yield = declare_function("sched_yield")
usleep = declare_function("usleep")


@intrinsic
def _read_clock(_typing_context: Any) -> Any:
    def emit(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> Any:
        timespec = cgutils.alloca_once(builder, ir.ArrayType(_INT64, 2))
        words = [_INT64(time.CLOCK_MONOTONIC), builder.ptrtoint(timespec, _INT64)]
        _emit_call(builder, "clock_gettime", words)
        return builder.load(timespec)

    return types.UniTuple(types.int64, 2)(), emit


@inline_kernel
def get_monotonic_ns() -> int:
    """Return the same clock as `time.monotonic_ns`."""
    seconds, nanoseconds = _read_clock()
    return int(seconds * 1_000_000_000 + nanoseconds)


@intrinsic
def set_socket_option(_typing_context: Any, _fd: Any, _level: Any, _name: Any, _value: Any) -> Any:
    """Call `setsockopt` with an `int` value."""

    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        value = cgutils.alloca_once_value(builder, builder.trunc(arguments[3], _INT32))
        words = [*arguments[:3], builder.ptrtoint(value, _INT64), _INT64(4)]
        return _emit_call(builder, "setsockopt", words)

    return types.int64(*[types.int64] * 4), emit


@intrinsic
def copy_elements(_typing_context: Any, target: Any, source: Any, _count: Any) -> Any:
    """Copy `count` elements of the type of `target`. The ranges may overlap."""

    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        cgutils.raw_memmove(builder, *arguments, target.element_bytes)

    return types.none(target, source, types.int64), emit


@intrinsic
def zero_elements(_typing_context: Any, target: Any, _count: Any) -> Any:
    """Set `count` elements at `target` to zero."""

    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        byte_count = builder.mul(arguments[1], _INT64(target.element_bytes))
        cgutils.memset(builder, arguments[0], byte_count, 0)

    return types.none(target, types.int64), emit
