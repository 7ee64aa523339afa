"""A cache file loads only if it is intact and under its own name. Any other is rebuilt."""

import importlib.util
import random
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from stickymoe.native.cache_files import read_cache_file, write_cache_file
from tests.support.bit_flips import flip_random_bit

MODULE_SOURCE = """
from stickymoe.native.compiler import kernel

@kernel
def triple_value(value):
    return 3 * value
"""


def test_every_flipped_bit_and_every_truncation_is_detected(tmp_path):
    path = tmp_path / "entry"
    write_cache_file(path, b"content")
    data = path.read_bytes()
    assert read_cache_file(path) == b"content"
    number = int.from_bytes(data)
    flipped = [(number ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
    for damaged in [*flipped, *(data[:length] for length in range(len(data))), data + b"\0"]:
        path.write_bytes(damaged)
        assert read_cache_file(path) is None


def test_file_is_bound_to_its_name_but_not_to_the_cache_directory(tmp_path):
    write_cache_file(tmp_path / "cache/module/entry", b"content")
    copy = shutil.copytree(tmp_path / "cache", tmp_path / "copy")
    assert read_cache_file(copy / "module/entry") == b"content"
    shutil.copy(copy / "module/entry", copy / "module/other")
    assert read_cache_file(copy / "module/other") is None
    assert read_cache_file((copy / "module").rename(copy / "other") / "entry") is None


def test_concurrent_writers_never_expose_a_partial_file(tmp_path):
    contents = [bytes([index]) * (index << 14) for index in range(1, 64)]

    def write_and_read(content):
        write_cache_file(tmp_path / "entry", content)
        return read_cache_file(tmp_path / "entry")

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(write_and_read, contents)) <= set(contents)
    assert [path.name for path in tmp_path.iterdir()] == ["entry"]


@pytest.fixture
def count_compilations(tmp_path, monkeypatch):
    """Return a function that imports a kernel anew, and checks two of its overloads."""
    monkeypatch.setenv("STICKYMOE_CACHE_DIR", str(tmp_path / "cache"))
    (tmp_path / "example.py").write_text(MODULE_SOURCE)
    specification = importlib.util.spec_from_file_location("example", tmp_path / "example.py")

    def import_and_call():
        module = importlib.util.module_from_spec(specification)
        monkeypatch.setitem(sys.modules, "example", module)
        specification.loader.exec_module(module)
        assert (module.triple_value(2), module.triple_value(0.5)) == (6, 1.5)
        return module.triple_value.stats.cache_misses.total()

    return import_and_call


def test_kernel_with_a_flipped_bit_is_compiled_again(count_compilations, tmp_path, caplog):
    assert (count_compilations(), count_compilations()) == (2, 0)
    generator = random.Random(0)
    for _ in range(12):
        path = generator.choice(sorted(tmp_path.glob("cache/kernels/*/*")))
        flip_random_bit(path, generator)
        caplog.clear()
        assert (count_compilations(), count_compilations()) == (1, 0)
        assert str(path) in caplog.text


def test_kernel_of_another_signature_is_not_loaded(count_compilations, tmp_path):
    count_compilations()
    first_path, second_path = tmp_path.glob("cache/kernels/*/*.nbc")
    shutil.copy(first_path, second_path)
    assert count_compilations() == 1


def test_kernels_run_without_a_writable_cache(count_compilations, tmp_path, caplog):
    (tmp_path / "cache").touch()
    assert count_compilations() == 2
    assert "cannot write cache file" in caplog.text
