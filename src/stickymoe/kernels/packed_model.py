"""A model's packed weights, memory-mapped from the user cache directory."""

import bisect
import mmap
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
from filelock import FileLock
from msgspec.structs import asdict
from numpy.typing import NDArray

from stickymoe.errors import IntegrityError, UsageError
from stickymoe.kernels.packing import (
    FORMAT_VERSION,
    MappedFile,
    Section,
    compute_file_checksum,
    compute_layout,
    map_packed_model,
    write_packed_model,
)
from stickymoe.kernels.quantization import SCALE_BYTES
from stickymoe.kernels.structs import Decoder, Layer, Workspace
from stickymoe.kernels.weight_checksums import Chunk
from stickymoe.kernels.workspace import create_workspace
from stickymoe.model.config import ModelConfig
from stickymoe.model.registry import Model
from stickymoe.native.cache_files import get_cache_directory, log_damaged_file
from stickymoe.native.struct import allocate_array


def _create_decoder(config: ModelConfig, arrays: dict[Section, NDArray[Any]]) -> Decoder:
    layers = allocate_array(Layer, config.num_layers)
    decoder = Decoder(
        **{name: value for name, value in asdict(config).items() if name in Decoder.fields},
        query_row_bytes=config.num_attention_heads * (config.head_dim + SCALE_BYTES)
        + config.kv_bytes_per_token // config.num_layers,
        kv_row_bytes=config.kv_bytes_per_token // config.num_layers,
        expert_input_bytes=config.hidden_size + SCALE_BYTES,
        layers=layers,
    )
    for (name, layer), array in arrays.items():
        if name != "experts":
            setattr(decoder if layer is None else layers[layer], name, array)
    return decoder


def _raise_integrity_error(reason: str) -> NoReturn:
    raise IntegrityError(reason)


class PackedModel:
    """A read-only mapping of a packed model file. Processes on one machine share its pages."""

    def __init__(self, model: Model, file: MappedFile) -> None:
        self.source = model
        self.config = config = model.config
        self.on_damage: Callable[[str], NoReturn] = _raise_integrity_error
        self.path, self._mapping, self._chunks = file
        self.checksum = compute_file_checksum(file.path, file.chunks).hex()
        self._bytes = np.frombuffer(self._mapping, np.uint8)
        self._address: int = self._bytes.ctypes.data
        self._layout = compute_layout(config)
        arrays = {
            section: self._bytes[start:end].view(dtype)
            for section, (dtype, start, end) in self._layout.items()
        }
        self.decoder = _create_decoder(config, arrays)
        self._resident_chunks = {
            chunk
            for section, (_, start, end) in self._layout.items()
            if section.name != "experts"
            for chunk in self._get_chunks(start, end - start)
        }
        self.set_extra_end_tokens(config.extra_end_token_ids)

    def set_extra_end_tokens(self, token_ids: tuple[int, ...]) -> None:
        self.decoder.set_fields(
            extra_end_tokens=np.array(token_ids, np.int64), extra_end_token_count=len(token_ids)
        )

    def create_workspace(self) -> Workspace:
        return create_workspace(self.config)

    def get_expert_address(self, layer: int, expert: int) -> int:
        """Return the address for `run_experts`. It is valid whether or not the expert is loaded."""
        return self._address + self._get_expert_offset(layer, expert)

    def get_expert_addresses(self) -> NDArray[np.int64]:
        """Return the address of every expert, indexed by [layer, expert]."""
        shape = self.config.num_layers, self.config.num_experts
        addresses = [self.get_expert_address(layer, expert) for layer, expert in np.ndindex(shape)]
        return np.array(addresses, np.int64).reshape(shape)

    def load_expert(self, layer: int, expert: int) -> None:
        """Fault in the pages of an expert, and verify them. Blocks if they are on disk."""
        chunks = self._get_chunks(self._get_expert_offset(layer, expert), self.config.expert_bytes)
        self._resident_chunks.update(chunks)
        for chunk in chunks:
            self.verify_chunk(chunk)

    def unload_expert(self, layer: int, expert: int) -> None:
        """Unmap the pages of an expert, so that the operating system reclaims them first."""
        start = self._get_expert_offset(layer, expert)
        self._resident_chunks.difference_update(self._get_chunks(start, self.config.expert_bytes))
        self._mapping.madvise(
            mmap.MADV_DONTNEED, start - start % mmap.PAGESIZE, self.config.expert_bytes
        )

    def iterate_resident_chunks(self) -> Iterator[Chunk]:
        """Yield the chunks of the dense weights and loaded experts, which may change meanwhile."""
        return (chunk for chunk in self._chunks if chunk in self._resident_chunks)

    def verify_chunk(self, chunk: Chunk) -> None:
        """Call `on_damage` if the bytes have changed since the file was mapped."""
        if not chunk.is_intact(self._bytes.data):
            self.on_damage(
                f"bytes {chunk.start} to {chunk.end} of the weights mapped from {self.path} "
                "no longer match their checksum"
            )

    def _get_chunks(self, start: int, byte_count: int) -> list[Chunk]:
        first_index, end_index = (
            bisect.bisect_left(self._chunks, offset, key=lambda chunk: chunk.start)
            for offset in (start, start + byte_count)
        )
        return self._chunks[first_index:end_index]

    def _get_expert_offset(self, layer: int, expert: int) -> int:
        if not (0 <= layer < self.config.num_layers and 0 <= expert < self.config.num_experts):
            raise IndexError(f"model {self.config.name} has no expert {expert} in layer {layer}")
        return (
            self._layout[Section("experts", layer)].start + int(expert) * self.config.expert_bytes
        )


def _pack_once(model: Model, path: Path) -> MappedFile:
    path.parent.mkdir(parents=True, exist_ok=True)
    with FileLock(path.with_suffix(".lock")):
        if file := map_packed_model(model.config, path):  # Another process held the lock first.
            return file
        if path.exists():
            log_damaged_file(path)
        write_packed_model(model, path)
        if file := map_packed_model(model.config, path):
            return file
    raise OSError("the checksum of the written file does not match")


def open_packed_model(model: Model) -> PackedModel:
    """Map the packed weights of `model`, packing them first if the file is missing or damaged."""
    path = get_cache_directory() / "models" / f"{model.fingerprint}-v{FORMAT_VERSION}.bin"
    try:
        file = map_packed_model(model.config, path) or _pack_once(model, path)
        return PackedModel(model, file)
    except OSError as error:
        raise UsageError(
            f"cannot pack model {model.config.name} into {path}: {error}. "
            "STICKYMOE_CACHE_DIR selects another directory"
        ) from error
