"""Raw typed pointers with the same indexing and arithmetic in Python and in kernels.

Unlike arrays they have no reference count, which threads would contend for, and no bounds.
The code that creates a pointer keeps its memory alive while kernels use it.
"""

import functools
import operator
from typing import Any, Generic, TypeVar

import numba
import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core.typing import templates
from numpy.typing import NDArray

from stickymoe.native.compiler import intrinsic

ElementT = TypeVar("ElementT")

BYTE_POINTER = ir.IntType(8).as_pointer()


class Pointer(Generic[ElementT]):
    """The address of NumPy scalars or of `Struct` records. `owner` keeps the memory alive."""

    def __init__(self, address: int, element_type: Any, owner: object = None) -> None:
        self.address = address
        self.element_type = element_type
        self.owner = owner
        self._numba_type_ = get_pointer_type(element_type)

    def __add__(self, count: Any) -> "Pointer[ElementT]":
        address = self.address + int(count) * self._numba_type_.element_bytes
        return Pointer(address, self.element_type, self.owner)

    def __getitem__(self, index: Any) -> Any:
        address = (self + index).address
        if issubclass(self.element_type, np.generic):
            return get_c_type(self.element_type).from_address(address).value
        return self.element_type.from_address(address, self.owner)

    def __setitem__(self, index: Any, value: Any) -> None:
        get_c_type(self.element_type).from_address((self + index).address).value = value


def get_pointer(array: NDArray[Any]) -> Pointer[Any]:
    """Return a pointer to the first element of the C-contiguous `array`."""
    if not array.flags.c_contiguous:
        raise ValueError(f"array with strides {array.strides} is not C-contiguous")
    return Pointer(array.ctypes.data, array.dtype.type, array)


@functools.cache
def get_c_type(scalar_type: Any) -> Any:
    return np.ctypeslib.as_ctypes_type(np.dtype(scalar_type))


def get_numba_type(element_type: Any) -> Any:
    """Return the Numba type of a scalar type or of a `Struct` subclass."""
    return getattr(element_type, "numba_type", None) or numba.from_dtype(np.dtype(element_type))


@functools.cache
def get_pointer_type(element_type: Any) -> "PointerType":
    return PointerType(get_numba_type(element_type))


class AddressType(types.Type):  # type: ignore[misc]
    """A Numba type whose value is one `i8*`, unboxed from the attribute `address`."""


class PointerType(AddressType):
    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        super().__init__(f"Pointer[{dtype}]")

    @property
    def element_bytes(self) -> int:
        if isinstance(self.dtype, AddressType):
            return int(self.dtype.size_bytes)
        return int(getattr(self.dtype, "bitwidth", 8)) // 8


extending.register_model(PointerType)(extending.models.OpaqueModel)


def _unbox_address(_type: Any, instance: Any, unboxer: Any) -> Any:
    address = unboxer.pyapi.object_getattr_string(instance, "address")
    value = unboxer.pyapi.long_as_voidptr(address)
    unboxer.pyapi.decref(address)
    return extending.NativeValue(value)


extending.unbox(AddressType)(_unbox_address)


def emit_load(context: Any, builder: Any, value_type: Any, address: Any) -> Any:
    typed_address = builder.bitcast(address, context.get_data_type(value_type).as_pointer())
    return context.unpack_value(builder, value_type, typed_address, align=1)


def emit_store(context: Any, builder: Any, value_type: Any, address: Any, value: Any) -> None:
    typed_address = builder.bitcast(address, context.get_data_type(value_type).as_pointer())
    context.pack_value(builder, value_type, value, typed_address, align=1)


def _lower_add(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    element_bytes = context.get_constant(types.int64, signature.args[0].element_bytes)
    offset = builder.mul(arguments[1], element_bytes, flags=["nsw"])
    return builder.gep(arguments[0], [offset], inbounds=True)


def _lower_getitem(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    address = _lower_add(context, builder, signature, arguments)
    if isinstance(signature.return_type, AddressType):
        return address
    return emit_load(context, builder, signature.return_type, address)


def _lower_setitem(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    address = _lower_add(context, builder, signature, arguments)
    emit_store(context, builder, signature.args[2], address, arguments[2])


def _register_operator(function: Any, lower: Any, get_signature: Any, *extra_types: Any) -> None:
    class Template(templates.AbstractTemplate):  # type: ignore[misc]
        def generic(self, arguments: Any, _keywords: Any) -> Any:
            if isinstance(arguments[0], PointerType) and isinstance(arguments[1], types.Integer):
                return get_signature(arguments[0])
            return None

    templates.infer_global(function)(Template)
    extending.lower_builtin(function, PointerType, types.Integer, *extra_types)(lower)


_register_operator(operator.add, _lower_add, lambda pointer: pointer(pointer, types.int64))
_register_operator(operator.iadd, _lower_add, lambda pointer: pointer(pointer, types.int64))
_register_operator(
    operator.getitem, _lower_getitem, lambda pointer: pointer.dtype(pointer, types.int64)
)
_register_operator(
    operator.setitem,
    _lower_setitem,
    lambda pointer: types.none(pointer, types.int64, pointer.dtype),
    types.Any,
)


@intrinsic
def cast_pointer(_typing_context: Any, source: Any, element_class: Any) -> Any:
    """In kernels: reinterpret a pointer, struct or integer address as `Pointer[element_class]`."""

    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        if isinstance(source, AddressType):
            return arguments[0]
        return builder.inttoptr(arguments[0], BYTE_POINTER)

    return PointerType(element_class.instance_type)(source, element_class), emit


@intrinsic
def get_address(_typing_context: Any, pointer: Any) -> Any:
    """In kernels: return the address of a pointer or struct as an int64."""

    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], ir.IntType(64))

    return types.int64(pointer), emit
