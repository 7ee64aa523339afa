"""C structs, declared as annotated classes, that Python and kernels share by reference.

A field is a NumPy scalar type, `int` (int64), `float` (float64), `bool`, a `Pointer`, or another
`Struct`, which is stored as its address. Fields start as zero. A struct keeps alive the arrays,
pointers and structs that Python assigns to its fields.
"""

import ctypes
import typing
from typing import Any, ClassVar, Self, TypeVar

import numpy as np
from numba import extending, types
from numba.core import imputils
from numba.core.typing import templates

from stickymoe.native.pointer import (
    AddressType,
    Pointer,
    emit_load,
    emit_store,
    get_c_type,
    get_numba_type,
    get_pointer,
    get_pointer_type,
)

StructT = TypeVar("StructT", bound="Struct")

_STRUCT_CLASSES: dict[str, type["Struct"]] = {}


class _Allocation:
    """Zeroed memory, and the objects that its pointer fields refer to, by field address."""

    def __init__(self, size_bytes: int) -> None:
        self.memory = np.zeros(size_bytes // 8 + 1, np.int64)
        self.referents: dict[int, object] = {}


class _Field:
    """The descriptor through which Python reads and writes one field."""

    def __init__(self, name: str, annotation: Any, minimum_offset: int) -> None:
        self.name = name
        self.is_pointer = typing.get_origin(annotation) is Pointer
        self.target = typing.get_args(annotation)[0] if self.is_pointer else annotation
        self.numba_type = (get_pointer_type if self.is_pointer else get_numba_type)(self.target)
        self.is_address = isinstance(self.numba_type, AddressType)
        self.c_type = ctypes.c_int64 if self.is_address else get_c_type(annotation)
        size_bytes = ctypes.sizeof(self.c_type)
        self.offset = minimum_offset + -minimum_offset % size_bytes
        self.end_offset = self.offset + size_bytes

    def __get__(self, instance: "Struct | None", _owner: object = None) -> Any:
        if instance is None:
            return self
        value = self.c_type.from_address(instance.address + self.offset).value
        if self.is_pointer:
            return Pointer(value, self.target, instance._allocation)
        return self.target.from_address(value, instance._allocation) if self.is_address else value

    def __set__(self, instance: "Struct", value: Any) -> None:
        address = instance.address + self.offset
        if self.is_address:
            referent = get_pointer(value) if isinstance(value, np.ndarray) else value
            if referent._numba_type_ != self.numba_type:
                raise TypeError(f"{self.name} is {self.numba_type}, not {referent._numba_type_}")
            instance._allocation.referents[address] = referent
            value = referent.address
        self.c_type.from_address(address).value = value


class _StructClass(type):
    """The metaclass by which Numba recognises a struct class passed to `cast_pointer`."""


class Struct(metaclass=_StructClass):
    """Base class of shared structs. Keyword arguments set fields."""

    fields: ClassVar[dict[str, _Field]]
    size_bytes: ClassVar[int]
    numba_type: ClassVar["StructType"]

    def __init_subclass__(cls) -> None:
        cls.fields = {}
        name = f"{cls.__module__}.{cls.__qualname__}"
        _STRUCT_CLASSES[name] = cls
        cls.numba_type = StructType(name)
        offset = 0
        for field_name, hint in typing.get_type_hints(cls, localns={cls.__name__: cls}).items():
            if typing.get_origin(hint) is not ClassVar:
                field = cls.fields[field_name] = _Field(field_name, hint, offset)
                setattr(cls, field_name, field)
                offset = field.end_offset
        cls.size_bytes = offset + -offset % 8

    def __init__(self, **values: Any) -> None:
        self._allocation = _Allocation(self.size_bytes)
        self.address: int = self._allocation.memory.ctypes.data
        self.set_fields(**values)

    @classmethod
    def from_address(cls, address: int, allocation: _Allocation) -> Self:
        view = cls.__new__(cls)
        view.address, view._allocation = address, allocation
        return view

    def set_fields(self, **values: Any) -> None:
        for name, value in values.items():
            self.fields[name].__set__(self, value)

    def get_fields(self) -> dict[str, Any]:
        return {name: field.__get__(self) for name, field in self.fields.items()}

    @property
    def _numba_type_(self) -> "StructType":
        return self.numba_type


def allocate_array(struct_class: type[StructT], count: int) -> Pointer[StructT]:
    """Allocate `count` zeroed, contiguous structs."""
    allocation = _Allocation(struct_class.size_bytes * count)
    return Pointer(allocation.memory.ctypes.data, struct_class, allocation)


class StructType(AddressType):
    """The Numba type of a `Struct` subclass. It holds only the name, so that it can be cached."""

    @property
    def size_bytes(self) -> int:
        return _STRUCT_CLASSES[self.name].size_bytes

    @property
    def fields(self) -> dict[str, _Field]:
        return _STRUCT_CLASSES[self.name].fields


class _StructAttributes(templates.AttributeTemplate):  # type: ignore[misc]
    key = StructType

    def generic_resolve(self, struct_type: StructType, name: str) -> Any:
        field = struct_type.fields.get(name)
        return field and field.numba_type


def _emit_field_address(context: Any, builder: Any, struct: Any, field: _Field) -> Any:
    return builder.gep(struct, [context.get_constant(types.int64, field.offset)], inbounds=True)


def _lower_getattr(context: Any, builder: Any, struct_type: Any, struct: Any, name: str) -> Any:
    field = struct_type.fields[name]
    address = _emit_field_address(context, builder, struct, field)
    return emit_load(context, builder, field.numba_type, address)


def _lower_setattr(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    field = signature.args[0].fields[name]
    value = context.cast(builder, arguments[1], signature.args[1], field.numba_type)
    address = _emit_field_address(context, builder, arguments[0], field)
    emit_store(context, builder, field.numba_type, address, value)


extending.register_model(StructType)(extending.models.OpaqueModel)
templates.infer_getattr(_StructAttributes)
imputils.lower_getattr_generic(StructType)(_lower_getattr)
imputils.lower_setattr_generic(StructType)(_lower_setattr)
extending.typeof_impl.register(_StructClass)(lambda cls, _context: types.TypeRef(cls.numba_type))
