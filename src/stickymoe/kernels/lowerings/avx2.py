"""Emitters for AVX2: 16 registers of 8 words, with no dot product or 16-bit permutation."""

from typing import Any

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray

from stickymoe.kernels.tile import (
    INT8,
    INT16,
    INT32,
    create_constant,
    emit_call,
    emit_concatenation,
    emit_generic_call,
    emit_shuffle,
    emit_split,
)
from stickymoe.model.tables import ATTENTION_MANTISSAS, LOG_FRACTION_BITS, LOG_STEPS

REGISTER_LANES = 8
GEMM_LANES = 16
FACTOR_ROWS = 2

_INT8_REGISTER = ir.VectorType(INT8, 4 * REGISTER_LANES)
_INT16_REGISTER = ir.VectorType(INT16, 2 * REGISTER_LANES)
_INT32_REGISTER = ir.VectorType(INT32, REGISTER_LANES)

# `vpshufb` reads a table of this many bytes, and gives 0 for a negative index.
_SHUFFLE_ENTRIES = 16

# The high half of `x * _SHIFT_FACTORS[count]` is `x >> count`, but `x - 1` for the only odd factor.
_SHIFT_FACTORS = np.minimum(2**16 >> np.arange(_SHUFFLE_ENTRIES), 2**16 - 1).astype(np.uint16)


def emit_int16_dot(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    factors = (builder.bitcast(words, _INT16_REGISTER) for words in (left, right))
    return builder.add(sums, emit_call(builder, "x86.avx2.pmadd.wd", _INT32_REGISTER, *factors))


def emit_byte_dot(builder: Any, sums: Any, unsigned: Any, signed: Any, masks: Any) -> Any:
    """The bytes of `signed` alternate in sign (see `factors`), so `vpmaddubsw` cannot saturate."""
    operands = builder.xor(unsigned, masks), signed
    factors = (builder.bitcast(words, _INT8_REGISTER) for words in operands)
    pair_sums = emit_call(builder, "x86.avx2.pmadd.ub.sw", _INT16_REGISTER, *factors)
    return emit_int16_dot(builder, sums, pair_sums, create_constant(_INT16_REGISTER, 1))


def emit_round(builder: Any, register: Any) -> Any:
    return emit_call(builder, "x86.avx.cvt.ps2dq.256", _INT32_REGISTER, register)


def emit_pack(builder: Any, row: Any) -> Any:
    quarters = [emit_round(builder, part) for part in emit_split(builder, row, REGISTER_LANES)]
    pairs = quarters[::2], quarters[1::2]
    halves = [emit_call(builder, "x86.avx2.packssdw", _INT16_REGISTER, *pair) for pair in pairs]
    return emit_concatenation(builder, halves)


def _emit_byte_lookup(builder: Any, table: NDArray[Any], indices: Any) -> Any:
    """Each shuffle XORs in the difference to the previous part of `table`, from its start on."""
    entries, previous_part = _INT8_REGISTER(None), np.zeros(_SHUFFLE_ENTRIES, table.dtype)
    for index, part in enumerate(table.reshape(-1, _SHUFFLE_ENTRIES)):
        offsets = builder.sub(indices, create_constant(_INT8_REGISTER, index * _SHUFFLE_ENTRIES))
        differences = _INT8_REGISTER(2 * (part ^ previous_part).tolist())
        shuffled = emit_call(builder, "x86.avx2.pshuf.b", _INT8_REGISTER, differences, offsets)
        entries, previous_part = builder.xor(entries, shuffled), part
    return entries


def _emit_lookup(builder: Any, table: NDArray[np.uint16], indices: Any) -> list[Any]:
    """Return two registers of entries, in the lane order from before `_emit_byte_indices`."""
    low, high = (_emit_byte_lookup(builder, part, indices) for part in (table & 255, table >> 8))
    lanes = sorted(range(32), key=lambda lane: lane & 8)
    entries = emit_shuffle(builder, low, [lane + half for lane in lanes for half in (0, 32)], high)
    return [builder.bitcast(part, _INT16_REGISTER) for part in emit_split(builder, entries, 32)]


def _emit_byte_indices(builder: Any, row: Any) -> Any:
    halves = emit_split(builder, row, _INT16_REGISTER.count)
    return emit_call(builder, "x86.avx2.packuswb", _INT8_REGISTER, *halves)


def emit_weights(builder: Any, distances: Any) -> Any:
    fractions = builder.and_(distances, create_constant(distances.type, LOG_STEPS - 1))
    mantissas = _emit_lookup(builder, ATTENTION_MANTISSAS, _emit_byte_indices(builder, fractions))
    shifts = builder.lshr(distances, create_constant(distances.type, LOG_FRACTION_BITS))
    # Shifts beyond the table become negative indices, and so factors of 0.
    bias = create_constant(_INT8_REGISTER, 128 - _SHUFFLE_ENTRIES)
    indices = emit_generic_call(builder, "uadd.sat", _emit_byte_indices(builder, shifts), bias)
    halves = []
    for operands in zip(mantissas, _emit_lookup(builder, _SHIFT_FACTORS, indices), strict=True):
        shifted = emit_call(builder, "x86.avx2.pmulhu.w", _INT16_REGISTER, *operands)
        corrections = builder.and_(operands[1], create_constant(_INT16_REGISTER, 1))
        halves.append(emit_call(builder, "x86.avx2.pavg.w", _INT16_REGISTER, shifted, corrections))
    return emit_concatenation(builder, halves)
