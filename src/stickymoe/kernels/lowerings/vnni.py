"""Emitters for AVX-512 with VNNI: 32 registers of 16 words."""

from typing import Any

from llvmlite import ir

from stickymoe.kernels.tile import INT16, INT32, create_constant, emit_call, emit_split
from stickymoe.model.tables import ATTENTION_MANTISSAS, LOG_FRACTION_BITS

REGISTER_LANES = 16
GEMM_LANES = 64
FACTOR_ROWS = 1

_INT16_REGISTER = ir.VectorType(INT16, 2 * REGISTER_LANES)
_INT32_REGISTER = ir.VectorType(INT32, REGISTER_LANES)


def emit_int16_dot(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    return emit_call(builder, "x86.avx512.vpdpwssd.512", sums.type, sums, left, right)


def emit_byte_dot(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    return emit_call(builder, "x86.avx512.vpdpbusd.512", sums.type, sums, unsigned, signed)


def emit_round(builder: Any, register: Any) -> Any:
    all_lanes, current_rounding_mode = INT16(-1), INT32(4)
    arguments = register, _INT32_REGISTER(None), all_lanes, current_rounding_mode
    return emit_call(builder, "x86.avx512.mask.cvtps2dq.512", _INT32_REGISTER, *arguments)


def emit_pack(builder: Any, row: Any) -> Any:
    halves = (emit_round(builder, half) for half in emit_split(builder, row, REGISTER_LANES))
    return emit_call(builder, "x86.avx512.packssdw.512", _INT16_REGISTER, *halves)


def emit_weights(builder: Any, distances: Any) -> Any:
    def emit_instruction(name: str, *operands: Any) -> Any:
        return emit_call(builder, f"x86.avx512.{name}.512", _INT16_REGISTER, *operands)

    low, high = map(_INT16_REGISTER, ATTENTION_MANTISSAS.reshape(2, -1).tolist())
    # The shift comes first, so that the permutation can overwrite `distances` without a copy.
    shifts = builder.lshr(distances, create_constant(_INT16_REGISTER, LOG_FRACTION_BITS))
    mantissas = emit_instruction("vpermi2var.hi", low, distances, high)
    shifted = emit_instruction("psrlv.w", mantissas, shifts)
    return emit_instruction("pavg.w", shifted, _INT16_REGISTER(None))
