"""The C library's `errno`, for kernels."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stickymoe.native.compiler import intrinsic


@intrinsic
def get_errno(_typing_context: Any) -> Any:
    """Return the error number of this thread's last failed call."""

    def emit(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> Any:
        function_type = ir.FunctionType(ir.IntType(32).as_pointer(), [])
        function = cgutils.get_or_insert_function(builder.module, function_type, "__errno_location")
        return builder.sext(builder.load(builder.call(function, [])), ir.IntType(64))

    return types.int64(), emit
