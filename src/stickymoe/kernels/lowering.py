"""The tile functions that have one lowering per instruction set, with identical results.

The default is the fastest that the CPU supports; STICKYMOE_LOWERING overrides it.
"""

import os
from collections.abc import Callable
from itertools import product
from typing import Any

from numba import types
from numba.core import cgutils, codegen, config

from stickymoe.errors import UsageError
from stickymoe.kernels.lowerings import avx2, portable, vnni
from stickymoe.kernels.tile import (
    INT32,
    TileType,
    create_constant,
    emit_broadcast,
    emit_concatenation,
    emit_split,
    map_rows,
    tile_intrinsic,
)

_REQUIRED_FEATURES = {"vnni": {"+avx512bw", "+avx512vnni"}, "avx2": {"+avx2"}, "portable": set()}


def select_lowering(requested: str, cpu_features: str) -> str:
    """Return `requested`, or if it is empty the fastest lowering for the LLVM `cpu_features`."""
    features = set(cpu_features.split(","))
    supported = [name for name, required in _REQUIRED_FEATURES.items() if required <= features]
    if requested and requested not in supported:
        raise UsageError(
            f"STICKYMOE_LOWERING={requested!r} is invalid: this CPU supports {', '.join(supported)}"
        )
    return requested or supported[0]


LOWERING = select_lowering(
    os.environ.get("STICKYMOE_LOWERING", ""),
    codegen.get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES,
)
_EMITTERS = {"vnni": vnni, "avx2": avx2, "portable": portable}[LOWERING]

# Four rows of this many int32 sums fit the registers, beside their operands.
GEMM_LANES: int = _EMITTERS.GEMM_LANES

# The rows of `prepare_factors` for each quantized row.
FACTOR_ROWS: int = _EMITTERS.FACTOR_ROWS


def _map_registers(emit_register: Callable[..., Any]) -> Callable[..., Any]:
    """Extend an emitter for one register of 32-bit lanes to rows of 2**n registers."""

    def emit_row(builder: Any, *rows: Any) -> Any:
        split_rows = (emit_split(builder, row, _EMITTERS.REGISTER_LANES) for row in rows)
        operands = zip(*split_rows, strict=True)
        return emit_concatenation(builder, [emit_register(builder, *parts) for parts in operands])

    return emit_row


emit_int16_dot = _map_registers(_EMITTERS.emit_int16_dot)


@tile_intrinsic
def add_byte_products(_typing_context: Any, sums: Any, left: Any, _stride: Any, right: Any) -> Any:
    """Return `sums + left @ right`, where a product of words is a dot product of four bytes.

    `left` points into a result of `prepare_factors`, whose rows are `stride` words apart. The words
    of the tile `right` hold unsigned bytes. The product is fully unrolled.
    """
    lane_count = _EMITTERS.REGISTER_LANES
    register_type = TileType(types.int32, 1, lane_count)

    def emit_ir(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        words, stride = builder.bitcast(values[1], INT32.as_pointer()), values[2]
        sum_rows, right_rows = (
            [emit_split(builder, row, lane_count) for row in cgutils.unpack_tuple(builder, tile)]
            for tile in (values[0], values[3])
        )

        def emit_factor(row: int, column: int) -> Any:
            index = builder.add(builder.mul(stride, stride.type(row)), stride.type(column))
            word = builder.load(builder.gep(words, [index]), align=1)
            return emit_broadcast(context, builder, word, types.int32, register_type)[0]

        # One block of sums is finished before the next, so that it stays in registers.
        parts, block_size = range(len(sum_rows[0])), GEMM_LANES // lane_count
        for start, column in product(parts[::block_size], range(len(right_rows))):
            for row, sum_row in enumerate(sum_rows):
                factors = [emit_factor(row * FACTOR_ROWS + n, column) for n in range(FACTOR_ROWS)]
                for part in parts[start : start + block_size]:
                    operands = sum_row[part], right_rows[column][part], *factors
                    sum_row[part] = _EMITTERS.emit_byte_dot(builder, *operands)
        return cgutils.pack_array(builder, [emit_concatenation(builder, row) for row in sum_rows])

    return sums(sums, left, types.int64, right), emit_ir


@tile_intrinsic
def add_int16_pairs(_typing_context: Any, sums: Any, words: Any) -> Any:
    """Add both int16 halves of each lane of `words` to that lane of `sums`."""

    def emit_row(builder: Any, sum_row: Any, word_row: Any) -> Any:
        ones = create_constant(word_row.type, 0x0001_0001)
        return emit_int16_dot(builder, sum_row, word_row, ones)

    return map_rows(emit_row, [sums, words])


@tile_intrinsic
def round_to_int32(_typing_context: Any, tile: Any) -> Any:
    """Round float32 lanes, which must be in the range of int32, half to even."""
    return map_rows(_map_registers(_EMITTERS.emit_round), [tile], dtype=types.int32)


@tile_intrinsic
def pack_to_int16(_typing_context: Any, tile: Any) -> Any:
    """Round rows of 32 float32 half to even, with saturation.

    The result takes four lanes from each half of the row in turn, as `packssdw` does. NaN and lanes
    above the range of int32 may give -32768.
    """
    return map_rows(_EMITTERS.emit_pack, [tile], dtype=types.int16)


@tile_intrinsic
def look_up_weights(_typing_context: Any, distances: Any) -> Any:
    """Return the `ATTENTION_WEIGHTS` of rows of 32 int16 distances, which are read as unsigned."""
    return map_rows(_EMITTERS.emit_weights, [distances])
