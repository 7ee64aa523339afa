"""Intrinsics that create, load and store tiles. Addresses need no alignment."""

from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils, config

from stickymoe.kernels.tile import INT32, TileType, emit_broadcast, emit_call, tile_intrinsic

CACHE_LINE_BYTES = 64

# Prefetching into L1 takes a tenth less time on Zen 5, and up to twice as long on Zen 4, the only
# other CPU that was measured (journal/decode-attention.md). The values are LLVM's localities.
_L1_LOCALITY, _L2_LOCALITY = 3, 2
_CPU_NAME = config.CPU_NAME or binding.get_host_cpu_name()
_PREFETCH_LOCALITY = _L1_LOCALITY if _CPU_NAME == "znver5" else _L2_LOCALITY


@tile_intrinsic
def fill_tile(_typing_context: Any, value: Any, row_count: Any, lane_count: Any) -> Any:
    """Broadcast `value`, a NumPy scalar or a tile, to the given shape."""
    dtype = value.dtype if isinstance(value, TileType) else value
    tile = TileType(dtype, row_count.literal_value, lane_count.literal_value)

    def emit_ir(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return cgutils.pack_array(builder, emit_broadcast(context, builder, values[0], value, tile))

    return tile(value, row_count, lane_count), emit_ir


@tile_intrinsic
def get_lane_indices(_typing_context: Any, scalar_class: Any, lane_count: Any) -> Any:
    """Return one row with the values 0, 1, ..., `lane_count` - 1."""
    tile = TileType(scalar_class.instance_type, 1, lane_count.literal_value)

    def emit_ir(context: Any, *_: Any) -> Any:
        return context.get_value_type(tile)([list(range(tile.lane_count))])

    return tile(scalar_class, lane_count), emit_ir


def _emit_row_pointers(context: Any, builder: Any, tile: TileType, start: Any, stride: Any) -> Any:
    row_type = context.get_value_type(tile).element
    pointers = [builder.bitcast(start, row_type.element.as_pointer())]
    for row in range(1, tile.row_count):
        pointers.append(builder.gep(pointers[0], [builder.mul(stride, stride.type(row))]))
    return [builder.bitcast(pointer, row_type.as_pointer()) for pointer in pointers]


def _emit_load(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    pointers = _emit_row_pointers(context, builder, signature.return_type, *values[:2])
    return cgutils.pack_array(builder, [builder.load(pointer, align=1) for pointer in pointers])


def _emit_store(context: Any, builder: Any, signature: Any, values: Any) -> None:
    pointers = _emit_row_pointers(context, builder, signature.args[-1], *values[:2])
    for row, pointer in zip(cgutils.unpack_tuple(builder, values[-1]), pointers, strict=True):
        builder.store(row, pointer, align=1)


@tile_intrinsic
def load_vector(_typing_context: Any, pointer: Any, lane_count: Any) -> Any:
    """Load a tile of one row."""
    return TileType(pointer.dtype, 1, lane_count.literal_value)(pointer, lane_count), _emit_load


@tile_intrinsic
def load_tile(
    _typing_context: Any, pointer: Any, _row_stride: Any, row_count: Any, lane_count: Any
) -> Any:
    """Load rows that start `row_stride` elements apart."""
    tile = TileType(pointer.dtype, row_count.literal_value, lane_count.literal_value)
    return tile(pointer, types.int64, row_count, lane_count), _emit_load


@tile_intrinsic
def store_vector(_typing_context: Any, pointer: Any, tile: Any) -> Any:
    """Store a tile of one row."""
    is_valid = tile.dtype == pointer.dtype and tile.row_count == 1
    return (types.none(pointer, tile), _emit_store) if is_valid else None


@tile_intrinsic
def store_tile(_typing_context: Any, pointer: Any, _row_stride: Any, tile: Any) -> Any:
    """Store rows that start `row_stride` elements apart."""
    is_valid = tile.dtype == pointer.dtype
    return (types.none(pointer, types.int64, tile), _emit_store) if is_valid else None


@tile_intrinsic
def prefetch_bytes(_typing_context: Any, pointer: Any, byte_count: Any) -> Any:
    """Prefetch a constant `byte_count` from `pointer`. An invalid address does not fault."""
    offsets = range(0, byte_count.literal_value, CACHE_LINE_BYTES)

    def emit_ir(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        for_reading, locality, data_cache = INT32(0), INT32(_PREFETCH_LOCALITY), INT32(1)
        for offset in offsets:
            address = builder.gep(values[0], [INT32(offset)])
            arguments = address, for_reading, locality, data_cache
            emit_call(builder, "prefetch.p0", ir.VoidType(), *arguments)

    return types.none(pointer, byte_count), emit_ir
