"""The int8 GEMM behind every linear layer, and the packed format of its weights.

A matrix is a sequence of panels of 64 output channels, so that it is read sequentially:

    weights + 128    uint8    [input_size / 4, PANEL_WIDTH, 4]
    channel scales   float32  [PANEL_WIDTH]
"""

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.factors import prepare_factors
from stickymoe.kernels.lowering import FACTOR_ROWS, GEMM_LANES, add_byte_products
from stickymoe.kernels.quantization import SCALE_BYTES, ZERO_POINT
from stickymoe.kernels.structs import Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import convert_lanes, view_lanes
from stickymoe.kernels.tile_memory import (
    CACHE_LINE_BYTES,
    fill_tile,
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
)
from stickymoe.model.arithmetic import QuantizedMatrix
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer

PANEL_WIDTH = 64

# Keeps the rows of a tile out of one cache set when the output size is a power of two.
OUTPUT_PADDING = LANES

_STEP_BYTES = 4 * GEMM_LANES
PREFETCH_BYTES = 8192  # See journal/expert-gemm.md.

# A matrix, its size in bytes, and the matrix that is read next.
_WeightStream = tuple[Pointer[np.uint8], int, Pointer[np.uint8]]


def round_up_to_panels(output_size: int) -> int:
    return output_size + -output_size % PANEL_WIDTH


def get_packed_bytes(input_size: int, output_size: int) -> int:
    return round_up_to_panels(output_size) * (input_size + SCALE_BYTES)


def pack_matrix(matrix: QuantizedMatrix) -> NDArray[np.uint8]:
    """Pack an [output channel, input channel] matrix. Padding channels output zero."""
    output_size, input_size = matrix.values.shape
    padding = (0, -output_size % PANEL_WIDTH)
    values = np.pad(matrix.values, (padding, (0, 0))).view(np.uint8) + np.uint8(ZERO_POINT)
    scales = np.pad(matrix.scales, padding).view(np.uint32)
    words = np.column_stack([np.ascontiguousarray(values).view(np.uint32), scales])
    panels = words.reshape(-1, PANEL_WIDTH, input_size // 4 + 1).transpose(0, 2, 1)
    return panels.ravel().view(np.uint8)


@inline_kernel
def get_output_stride(output_size: int) -> int:
    return output_size + -output_size % PANEL_WIDTH + OUTPUT_PADDING


@kernel
def start_weight_stream(weights: Pointer[np.uint8]) -> None:
    """Prefetch the start of a matrix that was not the `next_weights` of an `apply_linear`."""
    for offset in range(0, PREFETCH_BYTES, _STEP_BYTES):
        prefetch_bytes(weights + offset, _STEP_BYTES)


@inline_kernel
def _locate_offset(stream: _WeightStream, offset: int) -> Pointer[np.uint8]:
    weights, byte_count, next_weights = stream
    start = weights if offset < byte_count else next_weights + -byte_count
    return start + offset


@inline_kernel
def _multiply_tile(
    columns: tuple[Pointer[np.uint32], _WeightStream, int, int, int],
    rows: Pointer[np.int32],
    row_offsets: Pointer[np.int32],
    outputs: Pointer[np.float32],
    output_stride: int,
    tile_rows: int,
    max_step: int,
) -> int:
    """Multiply a constant `tile_rows` by `GEMM_LANES` channels of a panel. Return `tile_rows`.

    Each word prefetches the constant `max_step` bytes, and advances the stream by at most that.
    """
    panel, stream, offset, step, word_count = columns
    row_stride = word_count + 1
    sums = fill_tile(load_tile(row_offsets, 1, tile_rows, 1), tile_rows, GEMM_LANES)
    for word in range(word_count):
        prefetch_bytes(_locate_offset(stream, offset + PREFETCH_BYTES), max_step)
        # A CPU may drop the first prefetch.
        prefetch_bytes(_locate_offset(stream, offset + PREFETCH_BYTES // 2), max_step)
        sums = add_byte_products(sums, rows + word, row_stride, load_vector(panel, GEMM_LANES))
        panel, offset = panel + PANEL_WIDTH, offset + step
    channel_scales = view_lanes(load_vector(panel, GEMM_LANES), np.float32)
    scale_bits = load_tile(rows + word_count, FACTOR_ROWS * row_stride, tile_rows, 1)
    row_scales = view_lanes(scale_bits, np.float32)
    products = (convert_lanes(sums, np.float32) * channel_scales) * row_scales
    store_tile(outputs, output_stride, products)
    return tile_rows


@kernel
def compute_channels(
    workspace: Workspace,
    weights: Pointer[np.uint8],
    input_size: int,
    output_size: int,
    rows: Pointer[np.uint8],
    row_count: int,
    next_weights: Pointer[np.uint8],
    first_channel: int,
    end_channel: int,
) -> int:
    """Compute a part of `apply_linear`. `first_channel` is a multiple of `PANEL_WIDTH`."""
    word_count = input_size // 4
    stride = get_output_stride(output_size)
    factors = prepare_factors(rows, input_size, row_count, workspace.row_offsets, workspace.factors)
    # Each tile of rows prefetches its share, early enough for the first tile of the next panel.
    stream_step = _STEP_BYTES // max((row_count + 3) // 4, 1)
    lead_bytes = word_count * (_STEP_BYTES - stream_step)
    end_offset = end_channel * (input_size + SCALE_BYTES)
    stream = weights, end_offset, next_weights
    for channel in range(first_channel, end_channel + -end_channel % PANEL_WIDTH, GEMM_LANES):
        lane = channel % PANEL_WIDTH
        panel = cast_pointer(weights, np.uint32) + ((channel - lane) * (word_count + 1) + lane)
        # The prefetch stream is sequential even if tiles are narrower than a panel.
        stream_offset, row = channel * (input_size + SCALE_BYTES) + lead_bytes, 0
        while row < row_count:
            step = stream_step if stream_offset < end_offset else 0
            columns = panel, stream, min(stream_offset, end_offset), step, word_count
            stream_offset += word_count * step
            inputs = factors + row * FACTOR_ROWS * (word_count + 1)
            offsets = workspace.row_offsets + row
            outputs = workspace.float_rows + (row * stride + channel)
            if row + 4 <= row_count and step <= CACHE_LINE_BYTES:
                row += _multiply_tile(
                    columns, inputs, offsets, outputs, stride, 4, CACHE_LINE_BYTES
                )
            elif row + 4 <= row_count:
                row += _multiply_tile(columns, inputs, offsets, outputs, stride, 4, _STEP_BYTES)
            elif row + 3 <= row_count:
                row += _multiply_tile(columns, inputs, offsets, outputs, stride, 3, _STEP_BYTES)
            elif row + 2 <= row_count:
                row += _multiply_tile(columns, inputs, offsets, outputs, stride, 2, _STEP_BYTES)
            else:
                row += _multiply_tile(columns, inputs, offsets, outputs, stride, 1, _STEP_BYTES)
    return stride


@inline_kernel
def apply_linear(
    workspace: Workspace,
    weights: Pointer[np.uint8],
    input_size: int,
    output_size: int,
    rows: Pointer[np.uint8],
    row_count: int,
    next_weights: Pointer[np.uint8],
) -> int:
    """Multiply quantized `rows` by `weights` into `workspace.float_rows`; return its row stride.

    The start of `next_weights` is prefetched. A caller with no next matrix passes `weights`.
    """
    first = int(np.int64(0))  # A literal would compile a second copy.
    return compute_channels(
        workspace,
        weights,
        input_size,
        output_size,
        rows,
        row_count,
        next_weights,
        first,
        output_size,
    )
