"""Decorators that compile kernels, and the on-disk cache of their machine code.

Numba invalidates a cached function only when its own file changes, although the machine code
includes every callee. The cache directory of a kernel is therefore named by a digest of its
module and of every project module that it imports, directly or not.
"""

import functools
import hashlib
import inspect
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import platformdirs
from numba.core import caching

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

_SOURCE_ROOT = Path(__file__).parents[2]
_IMPORT_PATTERN = re.compile(r"^from (stickymoe[\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def get_cache_directory() -> Path:
    """Return the directory of compiled kernels and packed models."""
    return Path(os.environ.get("STICKYMOE_CACHE_DIR") or platformdirs.user_cache_dir("stickymoe"))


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
    parts = [numba.__version__, lowering, *sorted(sources.values())]
    return hashlib.sha256("\0".join(parts).encode()).hexdigest()[:20]


class _KernelCacheLocator(caching.InTreeCacheLocator):  # type: ignore[misc]
    def get_cache_path(self) -> str:
        return str(get_cache_directory() / "kernels" / _compute_source_digest(Path(self._py_file)))

    @classmethod
    def from_function(cls, function: Callable[..., Any], _path: str) -> "_KernelCacheLocator":
        return cls(function, inspect.getfile(function))


class _KernelCacheImpl(caching.CompileResultCacheImpl):  # type: ignore[misc]
    _locator_classes = (_KernelCacheLocator,)


class _KernelCache(caching.FunctionCache):  # type: ignore[misc]
    _impl_class = _KernelCacheImpl
