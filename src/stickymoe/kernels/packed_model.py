"""A model's packed weights, memory-mapped from the user cache directory."""

import mmap
from pathlib import Path
from typing import Any

import numpy as np
from filelock import FileLock
from msgspec.structs import asdict
from numpy.typing import NDArray

from stickymoe.errors import UsageError
from stickymoe.kernels.packing import (
    FORMAT_VERSION,
    Section,
    compute_layout,
    map_packed_model,
    write_packed_model,
)
from stickymoe.kernels.quantization import SCALE_BYTES
from stickymoe.kernels.structs import Decoder, Layer, Workspace
from stickymoe.kernels.workspace import create_workspace
from stickymoe.model.config import ModelConfig
from stickymoe.model.registry import Model
from stickymoe.native.compiler import get_cache_directory
from stickymoe.native.struct import allocate_array


def _create_decoder(config: ModelConfig, arrays: dict[Section, NDArray[Any]]) -> Decoder:
    layers = allocate_array(Layer, config.num_layers)
    decoder = Decoder(
        **{name: value for name, value in asdict(config).items() if name in Decoder.fields},
        query_row_bytes=config.num_attention_heads * (config.head_dim + SCALE_BYTES)
        + config.kv_bytes_per_token // config.num_layers,
        kv_row_bytes=config.kv_bytes_per_token // config.num_layers,
        attention_row_bytes=config.num_attention_heads * config.head_dim + SCALE_BYTES,
        expert_input_bytes=config.hidden_size + SCALE_BYTES,
        layers=layers,
    )
    for (name, layer), array in arrays.items():
        if name != "experts":
            setattr(decoder if layer is None else layers[layer], name, array)
    return decoder


class PackedModel:
    """A read-only mapping of a packed model file. Processes on one machine share its pages."""

    def __init__(self, config: ModelConfig, mapping: mmap.mmap) -> None:
        self.config = config
        self._mapping = mapping
        self._bytes = np.frombuffer(self._mapping, np.uint8)
        self._address: int = self._bytes.ctypes.data
        self._layout = compute_layout(config)
        arrays = {
            section: self._bytes[start:end].view(dtype)
            for section, (dtype, start, end) in self._layout.items()
        }
        self.decoder = _create_decoder(config, arrays)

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
        """Fault in the pages of an expert. Blocks, without the GIL, if they are on disk."""
        start = self._get_expert_offset(layer, expert)
        self._bytes[start : start + self.config.expert_bytes].max()

    def unload_expert(self, layer: int, expert: int) -> None:
        """Unmap the pages of an expert, so that the operating system reclaims them first."""
        start = self._get_expert_offset(layer, expert)
        self._mapping.madvise(
            mmap.MADV_DONTNEED, start - start % mmap.PAGESIZE, self.config.expert_bytes
        )

    def _get_expert_offset(self, layer: int, expert: int) -> int:
        if not (0 <= layer < self.config.num_layers and 0 <= expert < self.config.num_experts):
            raise IndexError(f"model {self.config.name} has no expert {expert} in layer {layer}")
        return (
            self._layout[Section("experts", layer)].start + int(expert) * self.config.expert_bytes
        )


def _pack_once(model: Model, path: Path) -> mmap.mmap:
    path.parent.mkdir(parents=True, exist_ok=True)
    with FileLock(path.with_suffix(".lock")):
        if mapping := map_packed_model(path):  # Another process held the lock first.
            return mapping
        write_packed_model(model, path)
        if mapping := map_packed_model(path):
            return mapping
    raise OSError("the checksum of the written file does not match")


def open_packed_model(model: Model) -> PackedModel:
    """Map the packed weights of `model`, packing them first if the file is missing or damaged."""
    path = get_cache_directory() / "models" / f"{model.fingerprint}-v{FORMAT_VERSION}.bin"
    try:
        return PackedModel(model.config, map_packed_model(path) or _pack_once(model, path))
    except OSError as error:
        raise UsageError(
            f"cannot pack model {model.config.name} into {path}: {error}. "
            "STICKYMOE_CACHE_DIR selects another directory"
        ) from error
