"""The Numba type of a register tile, and its elementwise operators.

A tile is a matrix of `row_count` SIMD vectors with `lane_count` lanes, both fixed at compile time.
LLVM splits a row that is wider than a register. Operators broadcast as in NumPy, with two
differences: a scalar operand takes the dtype of the tile, and tiles of different dtypes do not
combine. No instruction has fast-math flags, so LLVM neither reorders nor fuses float operations.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias, cast

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numba.core.typing import templates

# The annotation of tile values, which exist only in compiled code.
Tile: TypeAlias = Any

# The number of 32-bit lanes in a 512-bit register.
LANES = 16

INT8, INT16, INT32, INT64 = map(ir.IntType, (8, 16, 32, 64))


class TileType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, row_count: int, lane_count: int) -> None:
        self.dtype, self.row_count, self.lane_count = dtype, row_count, lane_count
        super().__init__(f"Tile[{dtype}, {row_count}, {lane_count}]")


class _TileModel(extending.models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, tile: TileType) -> None:
        row_type = ir.VectorType(manager.lookup(tile.dtype).get_value_type(), tile.lane_count)
        super().__init__(manager, tile, ir.ArrayType(row_type, tile.row_count))


extending.register_model(TileType)(_TileModel)


def tile_intrinsic(function: Callable[..., Any]) -> Callable[..., Any]:
    """Define an intrinsic that receives constant integer arguments as literal types."""
    return cast(Callable[..., Any], extending.intrinsic(prefer_literal=True)(function))


def create_constant(vector_type: Any, value: float) -> Any:
    return vector_type([value] * vector_type.count)


def emit_shuffle(builder: Any, vector: Any, indices: Sequence[int], second: Any = None) -> Any:
    """Select the lanes at `indices` from the concatenation of `vector` and `second`."""
    mask = ir.VectorType(INT32, len(indices))(list(indices))
    return builder.shuffle_vector(vector, second or vector, mask)


def emit_split(builder: Any, vector: Any, lane_count: int) -> list[Any]:
    starts = range(0, vector.type.count, lane_count)
    return [emit_shuffle(builder, vector, range(start, start + lane_count)) for start in starts]


def emit_concatenation(builder: Any, parts: Sequence[Any]) -> Any:
    """Join 2**n vectors of one type."""
    while len(parts) > 1:
        indices = range(2 * parts[0].type.count)
        pairs = zip(parts[::2], parts[1::2], strict=True)
        parts = [emit_shuffle(builder, low, indices, high) for low, high in pairs]
    return parts[0]


def emit_call(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}")
    return builder.call(function, arguments)


def emit_generic_call(builder: Any, name: str, *vectors: Any) -> Any:
    """Call a target-independent LLVM intrinsic that is overloaded on the type of `vectors`."""
    vector_type = vectors[0].type
    suffix = f"v{vector_type.count}{vector_type.element.intrinsic_name}"
    return emit_call(builder, f"{name}.{suffix}", vector_type, *vectors)


def _get_broadcast_type(operands: Sequence[Any]) -> TileType:
    """Return the common shape of `operands`, with the dtype of the first tile."""
    tiles = [operand for operand in operands if isinstance(operand, TileType)]
    row_count = max(tile.row_count for tile in tiles)
    lane_count = max(tile.lane_count for tile in tiles)
    for tile in tiles:
        if tile.row_count not in (1, row_count) or tile.lane_count not in (1, lane_count):
            raise TypeError(f"cannot broadcast {tile} to shape ({row_count}, {lane_count})")
    return TileType(tiles[0].dtype, row_count, lane_count)


def emit_broadcast(context: Any, builder: Any, value: Any, source: Any, target: TileType) -> Any:
    """Return the rows of `value`, a scalar or tile of type `source`, in the shape of `target`."""
    if isinstance(source, TileType):
        rows = cgutils.unpack_tuple(builder, value)
    else:
        scalar = context.cast(builder, value, source, target.dtype)
        rows = [builder.insert_element(ir.VectorType(scalar.type, 1)(None), scalar, INT32(0))]
    if rows[0].type.count != target.lane_count:
        rows = [emit_shuffle(builder, row, [0] * target.lane_count) for row in rows]
    return rows * (target.row_count // len(rows))


def map_rows(
    emit_row: Callable[..., Any],
    operands: Sequence[Any],
    *static_arguments: Any,
    dtype: Any = None,
    lane_count: int | None = None,
) -> tuple[Any, Callable[..., Any]]:
    """Return the signature and code generator that apply `emit_row(builder, *rows)` to each row.

    The result has the broadcast type of `operands`, unless `dtype` or `lane_count` overrides it.
    `static_arguments` are the types of trailing arguments that have no run-time value.
    """
    common = _get_broadcast_type(operands)
    result = TileType(dtype or common.dtype, common.row_count, lane_count or common.lane_count)

    def emit_ir(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        tiles = [
            emit_broadcast(context, builder, value, operand, common)
            for value, operand in zip(values, operands, strict=False)
        ]
        rows = [emit_row(builder, *rows) for rows in zip(*tiles, strict=True)]
        return cgutils.pack_array(builder, rows)

    return result(*operands, *static_arguments), emit_ir


def select_by_dtype(dtype: Any, for_float: Any, for_signed: Any, for_unsigned: Any) -> Any:
    if isinstance(dtype, types.Float):
        return for_float
    return for_signed if dtype.signed else for_unsigned


def emit_comparison(builder: Any, dtype: Any, symbol: str, left: Any, right: Any) -> Any:
    method = select_by_dtype(dtype, "fcmp_ordered", "icmp_signed", "icmp_unsigned")
    return getattr(builder, method)(symbol, left, right)


# The IRBuilder method of each operator for float, signed and unsigned lanes.
_ARITHMETIC_METHODS = {
    "add": ("fadd", "add", "add"),
    "sub": ("fsub", "sub", "sub"),
    "mul": ("fmul", "mul", "mul"),
    "truediv": ("fdiv", None, None),
    "and": (None, "and_", "and_"),
    "or": (None, "or_", "or_"),
    "xor": (None, "xor", "xor"),
    "lshift": (None, "shl", "shl"),
    "rshift": (None, "ashr", "lshr"),
}
_COMPARISON_SYMBOLS = {"eq": "==", "le": "<=", "ge": ">=", "gt": ">"}


def _define_operator(name: str, operands: Sequence[Any]) -> tuple[Any, Callable[..., Any]]:
    dtype, *other_dtypes = {tile.dtype for tile in operands if isinstance(tile, TileType)}
    if other_dtypes:
        raise TypeError(f"operator {name} needs tiles of one dtype, got {operands}")

    def emit_row(builder: Any, left: Any, right: Any) -> Any:
        if name in _COMPARISON_SYMBOLS:
            return emit_comparison(builder, dtype, _COMPARISON_SYMBOLS[name], left, right)
        return getattr(builder, select_by_dtype(dtype, *_ARITHMETIC_METHODS[name]))(left, right)

    return map_rows(emit_row, operands, dtype=types.bool_ if name in _COMPARISON_SYMBOLS else None)


def _register_operator(name: str, function: Any) -> None:
    class Template(templates.AbstractTemplate):  # type: ignore[misc]
        def generic(self, operands: Any, _keywords: Any) -> Any:
            has_tile = any(isinstance(operand, TileType) for operand in operands)
            return _define_operator(name, operands)[0] if has_tile else None

    def lower_operator(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return _define_operator(name, signature.args)[1](context, builder, signature, values)

    templates.infer_global(function)(Template)
    for operands in (TileType, TileType), (TileType, types.Number), (types.Number, TileType):
        extending.lower_builtin(function, *operands)(lower_operator)


for _name in *_ARITHMETIC_METHODS, *_COMPARISON_SYMBOLS:
    _register_operator(_name, getattr(operator, f"__{_name}__"))
for _name in _ARITHMETIC_METHODS:
    _register_operator(_name, getattr(operator, f"__i{_name}__"))
