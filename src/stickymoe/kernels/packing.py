"""The packed model file: a model's weights in the layouts that the kernels read.

The file name holds the format version and the model fingerprint, and the configuration determines
the offset of each section. The file ends with a checksum of its name and its chunks' checksums.
"""

import contextlib
import mmap
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from rich.console import Console
from rich.progress import track

from stickymoe.kernels.linear import PANEL_WIDTH, get_packed_bytes, pack_matrix, round_up_to_panels
from stickymoe.kernels.weight_checksums import Chunk, hash_chunks
from stickymoe.model.arrays import Float32Array
from stickymoe.model.config import MAX_CONTEXT_TOKENS, ModelConfig
from stickymoe.model.registry import Model
from stickymoe.model.tables import build_rotary_tables
from stickymoe.native.cache_files import CHECKSUM_BYTES, compute_checksum

FORMAT_VERSION = 3


class Section(NamedTuple):
    """`name` is a field of `Decoder` if `layer` is None, else a field of `Layer` or "experts"."""

    name: str
    layer: int | None = None


class Extent(NamedTuple):
    dtype: type[np.generic]
    start: int
    end: int


class MappedFile(NamedTuple):
    """A verified packed model file. `chunks` are in file order."""

    path: Path
    mapping: mmap.mmap
    chunks: list[Chunk]


def compute_layout(config: ModelConfig) -> dict[Section, Extent]:
    """Return the byte range of each section, in file order. Each starts at a cache line."""
    hidden_size, query_size = config.hidden_size, config.num_attention_heads * config.head_dim
    qkv_size = query_size + 2 * config.num_key_value_heads * config.head_dim
    sections: list[tuple[Section, type[np.generic], int]] = []
    for layer in range(config.num_layers):
        sections += [
            (Section("experts", layer), np.uint8, config.num_experts * config.expert_bytes),
            (Section("qkv", layer), np.uint8, get_packed_bytes(hidden_size, qkv_size)),
            (Section("output", layer), np.uint8, get_packed_bytes(query_size, hidden_size)),
            (Section("router", layer), np.uint8, get_packed_bytes(hidden_size, config.num_experts)),
            (Section("router_bias", layer), np.float32, round_up_to_panels(config.num_experts)),
        ]
    sections += [
        (Section("lm_head"), np.uint8, get_packed_bytes(hidden_size, config.vocab_size)),
        (Section("logit_bias"), np.float32, round_up_to_panels(config.vocab_size)),
        (Section("embeddings"), np.float32, config.vocab_size * hidden_size),
        (Section("rotary_table"), np.float32, MAX_CONTEXT_TOKENS * config.head_dim),
    ]
    layout, offset = {}, 0
    for section, dtype, element_count in sections:
        layout[section] = Extent(dtype, offset, offset + element_count * np.dtype(dtype).itemsize)
        offset = layout[section].end
    return layout


def _pad_bias(bias: Float32Array) -> Float32Array:
    """Pad to whole panels with -inf, so that a padding channel is never selected."""
    return np.pad(bias, (0, -len(bias) % PANEL_WIDTH), constant_values=-np.inf)


def _generate_sections(model: Model) -> Iterator[tuple[Section, NDArray[Any]]]:
    """Yield the sections in file order, holding one layer in memory at a time."""
    console = Console(stderr=True)
    for index in track(
        range(model.config.num_layers),
        "Packing layers",
        console=console,
        transient=True,
        disable=not console.is_terminal,
    ):
        layer = model.weights.load_layer(index)
        expert_matrices = [
            pack_matrix(matrices[expert])
            for expert in range(model.config.num_experts)
            for matrices in (layer.gate, layer.up, layer.down)
        ]
        yield Section("experts", index), np.concatenate(expert_matrices)
        yield Section("qkv", index), pack_matrix(layer.qkv)
        yield Section("output", index), pack_matrix(layer.output)
        yield Section("router", index), pack_matrix(layer.router)
        yield Section("router_bias", index), _pad_bias(layer.router_bias)
    vocabulary = model.weights.load_vocabulary()
    yield Section("lm_head"), pack_matrix(vocabulary.lm_head)
    yield Section("logit_bias"), _pad_bias(vocabulary.logit_bias)
    yield Section("embeddings"), vocabulary.embeddings
    yield Section("rotary_table"), np.hstack(build_rotary_tables(model.config))


def _hash_section(
    config: ModelConfig, section: Section, data: memoryview, file_offset: int
) -> Iterator[Chunk]:
    unit_bytes = config.expert_bytes if section.name == "experts" else len(data)
    return hash_chunks(data, file_offset, unit_bytes)


def compute_file_checksum(path: Path, chunks: Iterable[Chunk]) -> bytes:
    return compute_checksum(path, b"".join(chunk.checksum for chunk in chunks))


def write_packed_model(model: Model, path: Path) -> None:
    """Write the file atomically. The caller excludes other writers."""
    layout = compute_layout(model.config)
    chunks: list[Chunk] = []
    temporary_path = path.with_suffix(".tmp")
    try:
        with temporary_path.open("wb") as file:
            for section, array in _generate_sections(model):
                dtype, start, end = layout[section]
                if array.dtype != dtype or array.nbytes != end - start:
                    raise ValueError(
                        f"{section} has {array.nbytes} bytes of {array.dtype}, "
                        f"expected {end - start} bytes of {np.dtype(dtype)}"
                    )
                data = np.ascontiguousarray(array).data.cast("B")
                chunks += _hash_section(model.config, section, data, start)
                file.write(data)
            file.write(compute_file_checksum(path, chunks))
            file.flush()
            os.fsync(file.fileno())
            # Evict the small pages that the writes created: readers then map huge pages.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def map_packed_model(config: ModelConfig, path: Path) -> MappedFile | None:
    """Map the file read-only. Return None if it is missing or its checksum does not match."""
    layout = compute_layout(config)
    file_bytes = max(extent.end for extent in layout.values()) + CHECKSUM_BYTES
    if not path.is_file() or path.stat().st_size != file_bytes:
        return None
    with path.open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    with contextlib.suppress(OSError):  # Linux may be built without transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    chunks: list[Chunk] = []
    for section, (_, start, end) in layout.items():
        chunks += _hash_section(config, section, memoryview(mapping)[start:end], start)
    if compute_file_checksum(path, chunks) != mapping[-CHECKSUM_BYTES:]:
        return None
    mapping.madvise(mmap.MADV_DONTNEED)  # Only the weights that a node uses become resident again.
    return MappedFile(path, mapping, chunks)
