"""Decorators that compile kernels, and the on-disk cache of their machine code.

Numba invalidates a cached function only when its own file changes, although the machine code
includes every callee. The cache directory of a kernel is therefore named by a digest of its
module and of every project module that it imports, directly or not.

Numba's own files have no checksum, and concurrent writers can leave an index that maps a signature
to another's code. Here each signature has one checksummed file, and there is no index.
"""

import functools
import hashlib
import inspect
import os
import pickle
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import llvmlite
import numba
from numba.core import caching, compiler, serialize
from numba.core.runtime import rtsys

from stickymoe.native.cache_files import get_cache_directory, read_cache_file, write_cache_file

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

_SOURCE_ROOT = Path(__file__).parents[2]
_IMPORT_PATTERN = re.compile(r"^from (stickymoe[\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def get_kernel_directory() -> Path:
    return get_cache_directory() / "kernels"


def get_module_directory(source_path: Path) -> Path:
    """Return the cache directory for what is derived from the module at `source_path`."""
    return get_kernel_directory() / _compute_source_digest(source_path)


def kernel(function: FunctionT) -> FunctionT:
    """Compile `function` on first use and cache it. It releases the GIL and cannot allocate."""
    dispatcher = numba.njit(**_OPTIONS)(function)
    dispatcher._cache = _KernelCache(function)
    return cast(FunctionT, dispatcher)


def inline_kernel(function: FunctionT) -> FunctionT:
    """Compile `function` into each kernel that calls it."""
    return cast(FunctionT, numba.njit(forceinline=True, **_OPTIONS)(function))


def intrinsic(function: Callable[..., Any]) -> Callable[..., Any]:
    """`numba.extending.intrinsic`, with a type that strict mypy accepts."""
    return cast(Callable[..., Any], numba.extending.intrinsic(function))


@functools.cache
def _read_module(path: Path) -> tuple[str, frozenset[Path]]:
    """Return the source of the module at `path` and the project files that it imports."""
    source = path.read_text(encoding="utf-8")
    candidates = set()
    for module, names in _IMPORT_PATTERN.findall(source):
        module_path = _SOURCE_ROOT.joinpath(*module.split("."))
        candidates.add(module_path.with_suffix(".py"))
        candidates.update(module_path / f"{name}.py" for name in re.findall(r"\w+", names))
    return source, frozenset(filter(Path.is_file, candidates))


@functools.cache
def _compute_source_digest(path: Path) -> str:
    sources: dict[Path, str] = {}
    pending = {path}
    while pending:
        current = pending.pop()
        sources[current], imports = _read_module(current)
        pending |= imports - sources.keys()
    lowering = os.environ.get("STICKYMOE_LOWERING", "")
    versions = [sys.implementation.cache_tag, numba.__version__, llvmlite.__version__]
    parts = [*versions, lowering, *sorted(sources.values())]
    return hashlib.sha256("\0".join(parts).encode()).hexdigest()[:20]


class _KernelCache(caching.NullCache):  # type: ignore[misc]
    """Loads and saves the overloads of one module-level function for its Numba dispatcher."""

    def __init__(self, function: Callable[..., Any]) -> None:
        if function.__closure__:
            raise TypeError(f"kernel {function.__qualname__} is a closure, which cannot be cached")
        # Hashed at import: by the first call, an upgrade may have replaced the source files.
        self._directory = get_module_directory(Path(inspect.getfile(function)))
        self._name = f"{function.__module__}.{function.__qualname__}"

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        rtsys.initialize(target_context)  # Numba's `refresh` also imports all that it can compile.
        content = read_cache_file(self._get_path(signature, target_context.codegen()))
        if content is None:
            return None
        return compiler.CompileResult._rebuild(target_context, *pickle.loads(content))

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:
            raise TypeError(f"kernel {self._name} embeds an address, which cannot be cached")
        path = self._get_path(signature, result.codegen)
        write_cache_file(path, serialize.dumps(result._reduce()))

    def _get_path(self, signature: Any, codegen: Any) -> Path:
        """The magic tuple holds the target triple, the CPU name and the CPU features."""
        key = repr(([str(argument) for argument in signature], codegen.magic_tuple()))
        return self._directory / f"{self._name}-{hashlib.sha256(key.encode()).hexdigest()[:20]}.nbc"
