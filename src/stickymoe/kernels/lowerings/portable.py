"""Emitters that use only target-independent LLVM IR."""

from typing import Any

from llvmlite import ir
from numba.core import cgutils

from stickymoe.kernels.tile import INT16, INT32, create_constant, emit_generic_call, emit_shuffle
from stickymoe.model.tables import ATTENTION_WEIGHTS, MAX_SCORE_DISTANCE

REGISTER_LANES = 16
GEMM_LANES = 16
FACTOR_ROWS = 1

_INT16_REGISTER = ir.VectorType(INT16, 2 * REGISTER_LANES)


def emit_pair_sums(builder: Any, row: Any) -> Any:
    even, odd = (emit_shuffle(builder, row, range(start, row.type.count, 2)) for start in (0, 1))
    return builder.add(even, odd)


def emit_int16_dot(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    product_type = ir.VectorType(INT32, 2 * REGISTER_LANES)
    factors = (builder.bitcast(words, _INT16_REGISTER) for words in (left, right))
    products = builder.mul(*(builder.sext(factor, product_type) for factor in factors))
    return builder.add(sums, emit_pair_sums(builder, products))


def emit_byte_dot(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    """Multiply the even bytes, and then the odd bytes, as int16."""
    eight = create_constant(_INT16_REGISTER, 8)
    unsigned, signed = (builder.bitcast(words, _INT16_REGISTER) for words in (unsigned, signed))
    even_bytes = builder.shl(unsigned, eight), builder.shl(signed, eight)
    for left, right in even_bytes, (unsigned, signed):
        factors = builder.lshr(left, eight), builder.ashr(right, eight)
        sums = emit_int16_dot(builder, sums, *factors)
    return sums


def emit_round(builder: Any, row: Any) -> Any:
    rounded = emit_generic_call(builder, "rint", row)
    return builder.fptosi(rounded, ir.VectorType(INT32, row.type.count))


def emit_pack(builder: Any, row: Any) -> Any:
    for symbol, limit in ("<", 32767.0), (">", -32768.0):
        limits = create_constant(row.type, limit)
        row = builder.select(builder.fcmp_ordered(symbol, row, limits), row, limits)
    rounded = builder.trunc(emit_round(builder, row), _INT16_REGISTER)
    return emit_shuffle(builder, rounded, sorted(range(row.type.count), key=lambda lane: lane & 12))


def emit_weights(builder: Any, distances: Any) -> Any:
    name = "attention_weights"
    table = builder.module.globals.get(name) or cgutils.global_constant(
        builder, name, cgutils.create_constant_array(INT16, ATTENTION_WEIGHTS.tolist())
    )
    limits = create_constant(distances.type, MAX_SCORE_DISTANCE)
    weights = indices = emit_generic_call(builder, "umin", distances, limits)
    for lane in map(INT32, range(distances.type.count)):
        entry = builder.gep(table, [INT32(0), builder.extract_element(indices, lane)])
        weights = builder.insert_element(weights, builder.load(entry), lane)
    return weights
