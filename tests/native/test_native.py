import gc
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from stickymoe.native import compiler
from stickymoe.native.atomic import acquire_lock, create_lock, release_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements, get_monotonic_ns, zero_elements
from stickymoe.native.pointer import Pointer, cast_pointer, get_address, get_pointer
from stickymoe.native.struct import Struct, allocate_array


class Item(Struct):
    is_set: bool
    scale: np.float32
    values: Pointer[np.int16]
    successor: "Item"


class Container(Struct):
    count: int
    items: Pointer[Item]
    lock: Pointer[np.int64]


@kernel
def sum_items(container):
    total = 0.0
    for index in range(container.count):
        item = cast_pointer(get_address(container.items + index), Item)[0]
        total += item.scale * (item.values + 1)[0]
        item.is_set = True
        item.values[0] = -index
        item.successor = container.items[(index + 1) % container.count]
    return total


@kernel
def increment_count(container, iteration_count):
    for _ in range(iteration_count):
        acquire_lock(container.lock)
        container.count += 1
        release_lock(container.lock)


@kernel
def shift_values(values):
    copy_elements(values + 1, values, 3)
    zero_elements(values, 1)
    return get_monotonic_ns()


def test_python_and_kernels_share_struct_fields():
    container = Container(count=3, items=allocate_array(Item, 3))
    for index in range(3):
        container.items[index].set_fields(scale=index + 0.5, values=np.array([9, 2], np.int16))
    gc.collect()
    assert sum_items(container) == 9.0
    assert container.items[2].is_set
    assert container.items[2].values[0] == -2
    assert container.items[2].successor.scale == 0.5


def test_pointer_field_rejects_another_dtype():
    with pytest.raises(TypeError, match="values"):
        Item(values=np.zeros(2, np.int32))


def test_lock_excludes_threads():
    container = Container(lock=create_lock())
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_count, [container] * 4, [50_000] * 4))
    assert container.count == 200_000


def test_memory_functions_and_clock():
    values = np.array([1, 2, 3, 4, 5], np.int32)
    before_ns = time.monotonic_ns()
    assert before_ns <= shift_values(get_pointer(values)) <= time.monotonic_ns()
    assert values.tolist() == [0, 1, 2, 3, 5]


def test_cache_key_covers_indirect_imports(tmp_path, monkeypatch):
    digests = set()
    for value in (1, 2):
        package = tmp_path / str(value) / "stickymoe"
        package.mkdir(parents=True)
        monkeypatch.setattr(compiler, "_SOURCE_ROOT", package.parent)
        (package / "first.py").write_text("from stickymoe.second import (\n    name,\n)\n")
        (package / "second.py").write_text("from stickymoe import third\n")
        (package / "third.py").write_text(f"VALUE = {value}\n")
        digests.add(compiler._compute_source_digest(package / "first.py"))
    assert len(digests) == 2
