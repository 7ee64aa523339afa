"""The product of 15-bit attention weights and int8 values, in both lowerings.

`vnni` multiplies the low and the high bytes of the weights separately, so that values need no sign
extension. `portable` multiplies int16. The format of the weights and of the partial sums therefore
depends on the lowering, and only the three functions of this module interpret it.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stickymoe.kernels.kv_layout import GROUP_SIZE, VALUE_LANES, VALUE_RUN
from stickymoe.kernels.lowering import emit_byte_dot, emit_int16_dot, select_emitter
from stickymoe.kernels.tile import (
    INT32,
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

# A `portable` partial sum takes 8 products per group, and 64 * 8 * 32767 * 127 < 2**31.
MAX_SUM_GROUPS = 64

_INT8, _INT16, _INT64 = ir.IntType(8), ir.IntType(16), ir.IntType(64)
_WORDS = ir.VectorType(INT32, LANES)
_ROW_BYTES = 2 * GROUP_SIZE
_RUN_BYTES = 2 * VALUE_RUN


@tile_intrinsic
def encode_weights(_typing_context: Any, weights: Any) -> Any:
    """Convert rows of 32 int16 weights to the format that `add_weighted_values` reads."""

    def emit_vnni(builder: Any, row: Any) -> Any:
        order = sorted(range(_ROW_BYTES), key=lambda byte: (byte // _RUN_BYTES, byte % 2))
        row_bytes = builder.bitcast(row, ir.VectorType(_INT8, _ROW_BYTES))
        return builder.bitcast(emit_shuffle(builder, row_bytes, order), row.type)

    return map_rows(select_emitter(emit_vnni, lambda _builder, row: row), [weights])


def _emit_load(builder: Any, pointer: Any, offset: int, element: Any, count: int) -> Any:
    address = builder.gep(pointer, [INT32(offset)])
    vector_pointer = builder.bitcast(address, ir.VectorType(element, count).as_pointer())
    return builder.load(vector_pointer, align=1)


def _emit_products_vnni(builder: Any, sums: list[list[Any]], weights: Any, values_end: Any) -> None:
    """The registers of a query are [half of the channels, weight byte], with 2 lanes a channel."""
    offsets = -CACHE_LINE_BYTES, -2 * CACHE_LINE_BYTES
    halves = [_emit_load(builder, values_end, offset, INT32, LANES) for offset in offsets]
    for query, registers in enumerate(sums):
        for byte in 0, 1:
            run_weights = _emit_load(
                builder, weights, query * _ROW_BYTES + byte * VALUE_RUN, _INT64, 1
            )
            factors = builder.bitcast(emit_shuffle(builder, run_weights, [0] * 8), _WORDS)
            for half, values in enumerate(halves):
                index = 2 * half + byte
                registers[index] = emit_byte_dot(builder, registers[index], factors, values)


def _emit_products_portable(
    builder: Any, sums: list[list[Any]], weights: Any, values_end: Any
) -> None:
    """Each register of a query has four channels, with 4 lanes a channel."""
    for quarter in range(4):
        offset = quarter % 2 * 2 * LANES - (quarter // 2 + 1) * CACHE_LINE_BYTES
        narrow_values = _emit_load(builder, values_end, offset, _INT8, 2 * LANES)
        values = builder.sext(narrow_values, ir.VectorType(_INT16, 2 * LANES))
        for query, registers in enumerate(sums):
            run_weights = _emit_load(builder, weights, query * _ROW_BYTES, _INT16, VALUE_RUN)
            factors = emit_shuffle(builder, run_weights, list(range(VALUE_RUN)) * 4)
            registers[quarter] = emit_int16_dot(builder, registers[quarter], factors, values)


@tile_intrinsic
def add_weighted_values(_typing_context: Any, sums: Any, weights: Any, values_end: Any) -> Any:
    """Add the products of 8 positions to `sums`, which has one row of `SUM_LANES` per query.

    `weights` points into the rows of `encode_weights`. 16 channels of values precede `values_end`.
    """
    emit_products = select_emitter(_emit_products_vnni, _emit_products_portable)

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        rows = [emit_split(builder, row, LANES) for row in cgutils.unpack_tuple(builder, values[0])]
        emit_products(builder, rows, values[1], values[2])
        return cgutils.pack_array(builder, [emit_concatenation(builder, row) for row in rows])

    return sums(sums, weights, values_end), emit


def _emit_pair_sums(builder: Any, row: Any) -> Any:
    even, odd = (emit_shuffle(builder, row, range(start, row.type.count, 2)) for start in (0, 1))
    return builder.add(even, odd)


@tile_intrinsic
def reduce_value_sums(_typing_context: Any, sums: Any) -> Any:
    """Return the int64 total of each channel in a result of `add_weighted_values`."""

    def emit_vnni(builder: Any, row: Any) -> Any:
        byte_sums = _emit_pair_sums(builder, row)
        low, high = (
            builder.sext(
                emit_shuffle(builder, byte_sums, [lane for lane in range(32) if lane & 8 == bit]),
                ir.VectorType(_INT64, VALUE_LANES),
            )
            for bit in (0, 8)
        )
        return builder.add(low, builder.shl(high, create_constant(high.type, 8)))

    def emit_portable(builder: Any, row: Any) -> Any:
        wide_row = builder.sext(row, ir.VectorType(_INT64, SUM_LANES))
        return _emit_pair_sums(builder, _emit_pair_sums(builder, wide_row))

    emit_row = select_emitter(emit_vnni, emit_portable)
    return map_rows(emit_row, [sums], dtype=types.int64, lane_count=VALUE_LANES)
