"""The product of 15-bit attention weights and int8 values, in each lowering.

`vnni` multiplies the low and the high bytes of the weights separately, so that values need no sign
extension. The others multiply int16. The format of the weights and of the partial sums therefore
depends on the lowering, and only the three functions of this module interpret it.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stickymoe.kernels.kv_layout import GROUP_SIZE, VALUE_LANES, VALUE_RUN
from stickymoe.kernels.lowering import LOWERING, emit_int16_dot
from stickymoe.kernels.lowerings.portable import emit_pair_sums
from stickymoe.kernels.lowerings.vnni import emit_byte_dot
from stickymoe.kernels.tile import (
    INT8,
    INT16,
    INT32,
    INT64,
    LANES,
    create_constant,
    emit_concatenation,
    emit_shuffle,
    emit_split,
    map_rows,
    tile_intrinsic,
)
from stickymoe.kernels.tile_memory import CACHE_LINE_BYTES

# A query has four int32 partial sums for each of 16 channels.
SUM_LANES = 4 * VALUE_LANES

# A channel's products then fit one int32: 1024 * 32 * 255 * 127 or 16 * 32 * 32767 * 127 < 2**31.
MAX_SUM_GROUPS = 1024 if LOWERING == "vnni" else 16

_WORDS = ir.VectorType(INT32, LANES)
_ROW_BYTES = 2 * GROUP_SIZE
_RUN_BYTES = 2 * VALUE_RUN
_RUN_VALUE_BYTES = VALUE_RUN * VALUE_LANES


def _select_emitter(for_bytes: Any, for_int16: Any) -> Any:
    return for_bytes if LOWERING == "vnni" else for_int16


@tile_intrinsic
def encode_weights(_typing_context: Any, weights: Any) -> Any:
    """Convert rows of 32 int16 weights to the format that `add_weighted_values` reads."""

    def emit_for_bytes(builder: Any, row: Any) -> Any:
        order = sorted(range(_ROW_BYTES), key=lambda byte: (byte // _RUN_BYTES, byte % 2))
        row_bytes = builder.bitcast(row, ir.VectorType(INT8, _ROW_BYTES))
        return builder.bitcast(emit_shuffle(builder, row_bytes, order), row.type)

    return map_rows(_select_emitter(emit_for_bytes, lambda _builder, row: row), [weights])


def _emit_load(builder: Any, pointer: Any, offset: int, element: Any, count: int) -> Any:
    address = builder.gep(pointer, [INT32(offset)])
    vector_pointer = builder.bitcast(address, ir.VectorType(element, count).as_pointer())
    return builder.load(vector_pointer, align=1)


def _emit_byte_products(
    builder: Any, sums: list[list[Any]], weights: Any, values_end: Any, run: int
) -> None:
    """The registers of a query are [half of the channels, weight byte], with 2 lanes a channel."""
    offsets = [-line * CACHE_LINE_BYTES - run * _RUN_VALUE_BYTES for line in (1, 2)]
    halves = [_emit_load(builder, values_end, offset, INT32, LANES) for offset in offsets]
    for query, registers in enumerate(sums):
        for byte in 0, 1:
            offset = query * _ROW_BYTES + run * _RUN_BYTES + byte * VALUE_RUN
            run_weights = _emit_load(builder, weights, offset, INT64, 1)
            factors = builder.bitcast(emit_shuffle(builder, run_weights, [0] * 8), _WORDS)
            for half, values in enumerate(halves):
                index = 2 * half + byte
                registers[index] = emit_byte_dot(builder, registers[index], factors, values)


def _emit_int16_products(
    builder: Any, sums: list[list[Any]], weights: Any, values_end: Any, quarter: int
) -> None:
    """Each register of a query has four channels, with 4 lanes a channel.

    Only a quarter of the sums fits the registers of AVX2, so each takes all runs in turn.
    """
    offset = quarter % 2 * 2 * LANES - (quarter // 2 + 1) * CACHE_LINE_BYTES
    for run in range(GROUP_SIZE // VALUE_RUN):
        narrow_values = _emit_load(
            builder, values_end, offset - run * _RUN_VALUE_BYTES, INT8, 2 * LANES
        )
        values = builder.sext(narrow_values, ir.VectorType(INT16, 2 * LANES))
        for query, registers in enumerate(sums):
            start = query * _ROW_BYTES + run * _RUN_BYTES
            run_weights = _emit_load(builder, weights, start, INT16, VALUE_RUN)
            factors = emit_shuffle(builder, run_weights, list(range(VALUE_RUN)) * 4)
            words = (builder.bitcast(row, _WORDS) for row in (factors, values))
            registers[quarter] = emit_int16_dot(builder, registers[quarter], *words)


@tile_intrinsic
def add_weighted_values(
    _typing_context: Any, sums: Any, weights: Any, values_end: Any, step: Any
) -> Any:
    """Add a quarter of a group's products to `sums`, which has one row of `SUM_LANES` per query.

    The constant `step` selects it. `weights` points to the rows of `encode_weights`, and 16
    channels of values precede `values_end`.
    """
    emit_products = _select_emitter(_emit_byte_products, _emit_int16_products)

    def emit_ir(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        rows = [emit_split(builder, row, LANES) for row in cgutils.unpack_tuple(builder, values[0])]
        emit_products(builder, rows, values[1], values[2], step.literal_value)
        return cgutils.pack_array(builder, [emit_concatenation(builder, row) for row in rows])

    return sums(sums, weights, values_end, step), emit_ir


@tile_intrinsic
def reduce_value_sums(_typing_context: Any, sums: Any) -> Any:
    """Return the int64 total of each channel in a result of `add_weighted_values`."""

    def emit_for_bytes(builder: Any, row: Any) -> Any:
        byte_sums = emit_pair_sums(builder, row)
        low, high = (
            builder.sext(
                emit_shuffle(builder, byte_sums, [lane for lane in range(32) if lane & 8 == bit]),
                ir.VectorType(INT64, VALUE_LANES),
            )
            for bit in (0, 8)
        )
        return builder.add(low, builder.shl(high, create_constant(high.type, 8)))

    def emit_for_int16(builder: Any, row: Any) -> Any:
        totals = emit_pair_sums(builder, emit_pair_sums(builder, row))
        return builder.sext(totals, ir.VectorType(INT64, VALUE_LANES))

    emit_row = _select_emitter(emit_for_bytes, emit_for_int16)
    return map_rows(emit_row, [sums], dtype=types.int64, lane_count=VALUE_LANES)
