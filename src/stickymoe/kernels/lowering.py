"""The tile functions that have two lowerings with identical results.

`vnni` uses AVX-512 instructions by name. `portable` uses only target-independent LLVM IR. The
default is `vnni` where the CPU supports it; STICKYMOE_LOWERING=portable overrides that.
"""

import os
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils, codegen, config

from stickymoe.errors import UsageError
from stickymoe.kernels.tile import (
    INT32,
    LANES,
    TileType,
    create_constant,
    emit_broadcast,
    emit_call,
    emit_concatenation,
    emit_generic_call,
    emit_shuffle,
    emit_split,
    map_rows,
    tile_intrinsic,
)
from stickymoe.model.tables import (
    ATTENTION_MANTISSAS,
    ATTENTION_WEIGHTS,
    LOG_FRACTION_BITS,
    MAX_SCORE_DISTANCE,
)

_INT16 = ir.IntType(16)
_INT16_REGISTER = ir.VectorType(_INT16, 2 * LANES)
_INT32_REGISTER = ir.VectorType(INT32, LANES)


def select_lowering(requested: str, cpu_features: str) -> str:
    """Return `requested`, or if it is empty the fastest lowering for the LLVM `cpu_features`."""
    has_vnni = {"+avx512bw", "+avx512vnni"} <= set(cpu_features.split(","))
    supported = ("vnni", "portable") if has_vnni else ("portable",)
    if requested and requested not in supported:
        raise UsageError(
            f"STICKYMOE_LOWERING={requested!r} is invalid: this CPU supports {', '.join(supported)}"
        )
    return requested or supported[0]


LOWERING = select_lowering(
    os.environ.get("STICKYMOE_LOWERING", ""),
    codegen.get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES,
)


def select_emitter(vnni: Callable[..., Any], portable: Callable[..., Any]) -> Callable[..., Any]:
    return vnni if LOWERING == "vnni" else portable


def _map_registers(emit_register: Callable[..., Any]) -> Callable[..., Any]:
    """Extend an emitter for 16 lanes of 32 bits to rows of 2**n such registers."""

    def emit_row(builder: Any, *rows: Any) -> Any:
        operands = zip(*(emit_split(builder, row, LANES) for row in rows), strict=True)
        parts = [emit_register(builder, *registers) for registers in operands]
        return emit_concatenation(builder, parts)

    return emit_row


def _emit_int16_dot_vnni(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    return emit_call(builder, "x86.avx512.vpdpwssd.512", sums.type, sums, left, right)


def _emit_int16_dot_portable(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    """Use the pattern that the x86 backend selects as `pmaddwd`."""
    product_type = ir.VectorType(INT32, 2 * LANES)
    factors = (builder.bitcast(words, _INT16_REGISTER) for words in (left, right))
    products = builder.mul(*(builder.sext(factor, product_type) for factor in factors))
    even, odd = (emit_shuffle(builder, products, range(start, 2 * LANES, 2)) for start in (0, 1))
    return builder.add(sums, builder.add(even, odd))


def _emit_byte_dot_vnni(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    return emit_call(builder, "x86.avx512.vpdpbusd.512", sums.type, sums, unsigned, signed)


def _emit_byte_dot_portable(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    """Multiply the even bytes, and then the odd bytes, as int16."""
    eight = create_constant(_INT16_REGISTER, 8)
    unsigned, signed = (builder.bitcast(words, _INT16_REGISTER) for words in (unsigned, signed))
    even_bytes = builder.shl(unsigned, eight), builder.shl(signed, eight)
    for left, right in even_bytes, (unsigned, signed):
        factors = builder.lshr(left, eight), builder.ashr(right, eight)
        sums = _emit_int16_dot_portable(builder, sums, *factors)
    return sums


emit_int16_dot = select_emitter(_emit_int16_dot_vnni, _emit_int16_dot_portable)
emit_byte_dot = select_emitter(_emit_byte_dot_vnni, _emit_byte_dot_portable)


def _define_matrix_product(emit_dot: Callable[..., Any], sums: Any, left: Any, right: Any) -> Any:
    """Define `sums + left @ right` over 32-bit words, fully unrolled. `left` is in memory."""
    emit_row = _map_registers(emit_dot)
    row_type = TileType(types.int32, 1, sums.lane_count)

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        sum_rows = cgutils.unpack_tuple(builder, values[0])
        words, stride = builder.bitcast(values[1], INT32.as_pointer()), values[2]
        for column, right_row in enumerate(cgutils.unpack_tuple(builder, values[3])):
            for row, sum_row in enumerate(sum_rows):
                index = builder.add(builder.mul(stride, stride.type(row)), stride.type(column))
                word = builder.load(builder.gep(words, [index]), align=1)
                (left_row,) = emit_broadcast(context, builder, word, types.int32, row_type)
                sum_rows[row] = emit_row(builder, sum_row, right_row, left_row)
        return cgutils.pack_array(builder, sum_rows)

    return sums(sums, left, types.int64, right), emit


@tile_intrinsic
def add_byte_products(_typing_context: Any, sums: Any, left: Any, _stride: Any, right: Any) -> Any:
    """Return `sums + left @ right`, where a product of words is a dot product of four bytes.

    `left` points to signed bytes, in rows that are `stride` words apart. The words of the tile
    `right` hold unsigned bytes.
    """
    return _define_matrix_product(emit_byte_dot, sums, left, right)


@tile_intrinsic
def add_int16_pairs(_typing_context: Any, sums: Any, words: Any) -> Any:
    """Add both int16 halves of each lane of `words` to that lane of `sums`."""
    emit_dot = _map_registers(emit_int16_dot)

    def emit_row(builder: Any, sum_row: Any, word_row: Any) -> Any:
        return emit_dot(builder, sum_row, word_row, create_constant(word_row.type, 0x0001_0001))

    return map_rows(emit_row, [sums, words])


def _emit_round_vnni(builder: Any, register: Any) -> Any:
    all_lanes, current_rounding_mode = _INT16(-1), INT32(4)
    arguments = register, _INT32_REGISTER(None), all_lanes, current_rounding_mode
    return emit_call(builder, "x86.avx512.mask.cvtps2dq.512", _INT32_REGISTER, *arguments)


def _emit_round_portable(builder: Any, row: Any) -> Any:
    rounded = emit_generic_call(builder, "rint", row)
    return builder.fptosi(rounded, ir.VectorType(INT32, row.type.count))


@tile_intrinsic
def round_to_int32(_typing_context: Any, tile: Any) -> Any:
    """Round float32 lanes, which must be in the range of int32, half to even."""
    emit_row = select_emitter(_map_registers(_emit_round_vnni), _emit_round_portable)
    return map_rows(emit_row, [tile], dtype=types.int32)


def _emit_bound(builder: Any, row: Any, symbol: str, limit: float) -> Any:
    limits = create_constant(row.type, limit)
    return builder.select(builder.fcmp_ordered(symbol, row, limits), row, limits)


@tile_intrinsic
def pack_to_int16(_typing_context: Any, tile: Any) -> Any:
    """Round rows of 32 float32 half to even, with saturation.

    The result takes four lanes from each half of the row in turn, as `packssdw` does. NaN and lanes
    above the range of int32 may give -32768.
    """

    def emit_vnni(builder: Any, row: Any) -> Any:
        halves = (_emit_round_vnni(builder, half) for half in emit_split(builder, row, LANES))
        return emit_call(builder, "x86.avx512.packssdw.512", _INT16_REGISTER, *halves)

    def emit_portable(builder: Any, row: Any) -> Any:
        clamped = _emit_bound(builder, _emit_bound(builder, row, "<", 32767.0), ">", -32768.0)
        rounded = builder.trunc(_emit_round_portable(builder, clamped), _INT16_REGISTER)
        return emit_shuffle(builder, rounded, sorted(range(2 * LANES), key=lambda lane: lane & 12))

    return map_rows(select_emitter(emit_vnni, emit_portable), [tile], dtype=types.int16)


def _emit_weights_vnni(builder: Any, distances: Any) -> Any:
    def emit_instruction(name: str, *operands: Any) -> Any:
        return emit_call(builder, f"x86.avx512.{name}.512", _INT16_REGISTER, *operands)

    low, high = map(_INT16_REGISTER, ATTENTION_MANTISSAS.reshape(2, -1).tolist())
    shifts = builder.lshr(distances, create_constant(_INT16_REGISTER, LOG_FRACTION_BITS))
    mantissas = emit_instruction("vpermi2var.hi", low, distances, high)
    shifted = emit_instruction("psrlv.w", mantissas, shifts)
    return emit_instruction("pavg.w", shifted, _INT16_REGISTER(None))


def _emit_weights_portable(builder: Any, distances: Any) -> Any:
    name = "attention_weights"
    table = builder.module.globals.get(name) or cgutils.global_constant(
        builder, name, cgutils.create_constant_array(_INT16, ATTENTION_WEIGHTS.tolist())
    )
    limits = create_constant(distances.type, MAX_SCORE_DISTANCE)
    weights = indices = emit_generic_call(builder, "umin", distances, limits)
    for lane in map(INT32, range(distances.type.count)):
        entry = builder.gep(table, [INT32(0), builder.extract_element(indices, lane)])
        weights = builder.insert_element(weights, builder.load(entry), lane)
    return weights


@tile_intrinsic
def look_up_weights(_typing_context: Any, distances: Any) -> Any:
    """Return the `ATTENTION_WEIGHTS` of rows of 32 int16 distances, which are read as unsigned."""
    return map_rows(select_emitter(_emit_weights_vnni, _emit_weights_portable), [distances])
