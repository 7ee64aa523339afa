"""A bounded list of integers for kernels: a free list, a queue or a set of struct indices."""

from collections.abc import Iterable

import numpy as np

from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct


class IndexList(Struct):
    """The caller sizes `values` for every index that can be present at once."""

    values: Pointer[np.int64]
    count: int


def create_index_list(capacity: int, initial_values: Iterable[int] = ()) -> IndexList:
    initial = list(initial_values)
    values = np.zeros(capacity, np.int64)
    values[: len(initial)] = initial
    return IndexList(values=values, count=len(initial))


@kernel
def append_index(indices: IndexList, value: int) -> None:
    indices.values[indices.count] = value
    indices.count += 1


@kernel
def pop_index(indices: IndexList) -> int:
    """Remove and return the last value."""
    indices.count -= 1
    return int(indices.values[indices.count])


@kernel
def remove_index(indices: IndexList, value: int) -> None:
    """Remove `value` if it is present, keeping the order of the others."""
    for position in range(indices.count):
        if indices.values[position] == value:
            indices.count -= 1
            tail = indices.values + position
            copy_elements(tail, tail + 1, indices.count - position)
            return
