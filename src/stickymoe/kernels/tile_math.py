"""Target-independent tile functions: conversions, selections, permutations and reductions."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.datamodel import default_manager

from stickymoe.kernels.tile import (
    INT32,
    emit_comparison,
    emit_generic_call,
    emit_shuffle,
    map_rows,
    select_by_dtype,
    tile_intrinsic,
)


def _get_row_type(dtype: Any, lane_count: int) -> Any:
    return ir.VectorType(default_manager.lookup(dtype).get_value_type(), lane_count)


@tile_intrinsic
def convert_lanes(_typing_context: Any, tile: Any, scalar_class: Any) -> Any:
    """`astype` of integer lanes: to float, or to an integer type of another width."""
    dtype = scalar_class.instance_type
    if isinstance(dtype, types.Float):
        method = select_by_dtype(tile.dtype, None, "sitofp", "uitofp")
    elif dtype.bitwidth > tile.dtype.bitwidth:
        method = select_by_dtype(tile.dtype, None, "sext", "zext")
    else:
        method = "trunc"

    def emit_row(builder: Any, row: Any) -> Any:
        return getattr(builder, method)(row, _get_row_type(dtype, tile.lane_count))

    return map_rows(emit_row, [tile], scalar_class, dtype=dtype)


@tile_intrinsic
def view_lanes(_typing_context: Any, tile: Any, scalar_class: Any) -> Any:
    """`view`: reinterpret the bits of each row."""
    dtype = scalar_class.instance_type
    lane_count = tile.lane_count * tile.dtype.bitwidth // dtype.bitwidth

    def emit_row(builder: Any, row: Any) -> Any:
        return builder.bitcast(row, _get_row_type(dtype, lane_count))

    return map_rows(emit_row, [tile], scalar_class, dtype=dtype, lane_count=lane_count)


@tile_intrinsic
def get_scalar(_typing_context: Any, tile: Any) -> Any:
    """Return the first lane of the first row."""

    def emit_ir(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return builder.extract_element(builder.extract_value(values[0], 0), INT32(0))

    return tile.dtype(tile), emit_ir


def _map_generic_call(name: str, *operands: Any) -> Any:
    return map_rows(lambda builder, *rows: emit_generic_call(builder, name, *rows), operands)


@tile_intrinsic
def compute_abs(_typing_context: Any, tile: Any) -> Any:
    return _map_generic_call("fabs", tile)


@tile_intrinsic
def compute_floor(_typing_context: Any, tile: Any) -> Any:
    return _map_generic_call("floor", tile)


@tile_intrinsic
def compute_sqrt(_typing_context: Any, tile: Any) -> Any:
    return _map_generic_call("sqrt", tile)


@tile_intrinsic
def subtract_saturating(_typing_context: Any, left: Any, right: Any) -> Any:
    return _map_generic_call("ssub.sat", left, right)


def _create_extremum_emitter(dtype: Any, symbol: str) -> Any:
    def emit_row(builder: Any, left: Any, right: Any) -> Any:
        return builder.select(emit_comparison(builder, dtype, symbol, left, right), left, right)

    return emit_row


@tile_intrinsic
def select_max(_typing_context: Any, tile: Any, other: Any) -> Any:
    return map_rows(_create_extremum_emitter(tile.dtype, ">"), [tile, other])


@tile_intrinsic
def select_min(_typing_context: Any, tile: Any, other: Any) -> Any:
    return map_rows(_create_extremum_emitter(tile.dtype, "<"), [tile, other])


@tile_intrinsic
def select_lanes(_typing_context: Any, if_true: Any, condition: Any, if_false: Any) -> Any:
    """Return `if_true if condition else if_false` for each lane."""

    def emit_row(builder: Any, true_row: Any, condition_row: Any, false_row: Any) -> Any:
        return builder.select(condition_row, true_row, false_row)

    return map_rows(emit_row, [if_true, condition, if_false])


@tile_intrinsic
def apply_row_hadamard(_typing_context: Any, tile: Any) -> Any:
    """Apply the Walsh-Hadamard butterflies to each row, in ascending order of lane stride."""
    lanes = range(tile.lane_count)

    def emit_row(builder: Any, row: Any) -> Any:
        for level in range(tile.lane_count.bit_length() - 1):
            stride = 1 << level
            swapped = emit_shuffle(builder, row, [lane ^ stride for lane in lanes])
            sums, differences = builder.fadd(row, swapped), builder.fsub(swapped, row)
            indices = [lane + tile.lane_count if lane & stride else lane for lane in lanes]
            row = emit_shuffle(builder, sums, indices, differences)
        return row

    return map_rows(emit_row, [tile])


@tile_intrinsic
def apply_column_hadamard(_typing_context: Any, tile: Any) -> Any:
    """Apply the Walsh-Hadamard butterflies to each column, in ascending order of row stride."""

    def emit_ir(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        rows = cgutils.unpack_tuple(builder, values[0])
        for level in range(tile.row_count.bit_length() - 1):
            stride = 1 << level
            rows = [
                builder.fsub(rows[index - stride], row)
                if index & stride
                else builder.fadd(row, rows[index + stride])
                for index, row in enumerate(rows)
            ]
        return cgutils.pack_array(builder, rows)

    return tile(tile), emit_ir


def _map_reduction(tile: Any, emit_pair: Any) -> Any:
    def emit_row(builder: Any, row: Any) -> Any:
        while half := row.type.count // 2:
            halves = [emit_shuffle(builder, row, range(start, start + half)) for start in (0, half)]
            row = emit_pair(builder, *halves)
        return row

    return map_rows(emit_row, [tile], lane_count=1)


@tile_intrinsic
def reduce_max(_typing_context: Any, tile: Any) -> Any:
    """Return the maximum of each row, as a tile of one lane."""
    return _map_reduction(tile, _create_extremum_emitter(tile.dtype, ">"))


@tile_intrinsic
def reduce_min(_typing_context: Any, tile: Any) -> Any:
    """Return the minimum of each row, as a tile of one lane."""
    return _map_reduction(tile, _create_extremum_emitter(tile.dtype, "<"))


@tile_intrinsic
def reduce_sum(_typing_context: Any, tile: Any) -> Any:
    """Return the wrapping sum of each row of integers, as a tile of one lane."""
    return _map_reduction(tile, ir.IRBuilder.add)
