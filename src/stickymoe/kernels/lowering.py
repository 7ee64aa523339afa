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
    create_constant,
    emit_call,
    emit_generic_call,
    emit_shuffle,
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


def _select_emitter(vnni: Callable[..., Any], portable: Callable[..., Any]) -> Callable[..., Any]:
    return vnni if LOWERING == "vnni" else portable


def _split_registers(builder: Any, row: Any) -> list[Any]:
    starts = range(0, row.type.count, LANES)
    return [emit_shuffle(builder, row, range(start, start + LANES)) for start in starts]


def _map_registers(emit_register: Callable[..., Any]) -> Callable[..., Any]:
    """Extend an emitter for 16 lanes of 32 bits to rows of 2**n such registers."""

    def emit_row(builder: Any, *rows: Any) -> Any:
        operands = zip(*(_split_registers(builder, row) for row in rows), strict=True)
        parts = [emit_register(builder, *registers) for registers in operands]
        while len(parts) > 1:
            indices = range(2 * parts[0].type.count)
            pairs = zip(parts[::2], parts[1::2], strict=True)
            parts = [emit_shuffle(builder, low, indices, high) for low, high in pairs]
        return parts[0]

    return emit_row


def _emit_pair_sums(builder: Any, row: Any) -> Any:
    even, odd = (emit_shuffle(builder, row, range(start, row.type.count, 2)) for start in (0, 1))
    return builder.add(even, odd)


def _emit_widen(builder: Any, row: Any) -> Any:
    return builder.sext(row, ir.VectorType(INT32, row.type.count))


def _emit_dot_vnni(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    return emit_call(builder, "x86.avx512.vpdpbusd.512", sums.type, sums, unsigned, signed)


def _emit_dot_portable(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    """Multiply even and odd bytes as int16, in the pattern that x86 selects as `pmaddwd`."""
    eight = create_constant(_INT16_REGISTER, 8)
    unsigned, signed = (builder.bitcast(words, _INT16_REGISTER) for words in (unsigned, signed))
    even_bytes = builder.shl(unsigned, eight), builder.shl(signed, eight)
    for left, right in even_bytes, (unsigned, signed):
        factors = builder.lshr(left, eight), builder.ashr(right, eight)
        products = builder.mul(*(_emit_widen(builder, factor) for factor in factors))
        sums = builder.add(sums, _emit_pair_sums(builder, products))
    return sums


@tile_intrinsic
def add_byte_products(_typing_context: Any, sums: Any, left: Any, right: Any) -> Any:
    """Add to each int32 lane of `sums` the dot product of the four bytes of `left` and `right`.

    One factor has dtype uint32 and holds unsigned bytes; the other has int32 and signed bytes.
    """
    if {left.dtype, right.dtype} != {types.uint32, types.int32}:
        return None
    emit_dot = _map_registers(_select_emitter(_emit_dot_vnni, _emit_dot_portable))

    def emit_row(builder: Any, sum_row: Any, *factors: Any) -> Any:
        return emit_dot(builder, sum_row, *(factors[::-1] if left.dtype.signed else factors))

    return map_rows(emit_row, [sums, left, right])


@tile_intrinsic
def sum_lane_pairs(_typing_context: Any, tile: Any) -> Any:
    """Add adjacent lanes of rows of 32 int16, which gives rows of 16 int32."""

    def emit_vnni(builder: Any, row: Any) -> Any:
        ones = create_constant(row.type, 1)
        return emit_call(builder, "x86.avx512.pmaddw.d.512", _INT32_REGISTER, row, ones)

    def emit_portable(builder: Any, row: Any) -> Any:
        return _emit_pair_sums(builder, _emit_widen(builder, row))

    emit_row = _select_emitter(emit_vnni, emit_portable)
    return map_rows(emit_row, [tile], dtype=types.int32, lane_count=LANES)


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
    emit_row = _select_emitter(_map_registers(_emit_round_vnni), _emit_round_portable)
    return map_rows(emit_row, [tile], dtype=types.int32)


def _emit_bound(builder: Any, row: Any, symbol: str, limit: float) -> Any:
    limits = create_constant(row.type, limit)
    return builder.select(builder.fcmp_ordered(symbol, row, limits), row, limits)


@tile_intrinsic
def round_to_int16(_typing_context: Any, tile: Any) -> Any:
    """Round rows of 32 float32 half to even, with saturation. NaN gives 32767."""

    def emit_vnni(builder: Any, row: Any) -> Any:
        # A conversion that overflows gives -2**31, so only the upper bound needs an instruction.
        registers = _split_registers(builder, _emit_bound(builder, row, "<", 32767.0))
        halves = (_emit_round_vnni(builder, register) for register in registers)
        packed = emit_call(builder, "x86.avx512.packssdw.512", _INT16_REGISTER, *halves)
        # `packssdw` alternates between its operands every four lanes.
        return emit_shuffle(builder, packed, sorted(range(2 * LANES), key=lambda lane: lane & 4))

    def emit_portable(builder: Any, row: Any) -> Any:
        clamped = _emit_bound(builder, _emit_bound(builder, row, "<", 32767.0), ">", -32768.0)
        return builder.trunc(_emit_round_portable(builder, clamped), _INT16_REGISTER)

    return map_rows(_select_emitter(emit_vnni, emit_portable), [tile], dtype=types.int16)


def _emit_weights_vnni(builder: Any, distances: Any) -> Any:
    def emit_instruction(name: str, *operands: Any) -> Any:
        return emit_call(builder, f"x86.avx512.{name}.512", _INT16_REGISTER, *operands)

    low, high = map(_INT16_REGISTER, ATTENTION_MANTISSAS.reshape(2, -1).tolist())
    mantissas = emit_instruction("vpermi2var.hi", low, distances, high)
    shifts = builder.lshr(distances, create_constant(_INT16_REGISTER, LOG_FRACTION_BITS))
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
    return map_rows(_select_emitter(_emit_weights_vnni, _emit_weights_portable), [distances])
