"""Packs the model and compiles the step loop, so that no turn waits for either."""

from typing import Any

import numba
import numpy as np

from stickymoe.engine.integrity.crash_record import delete_kernels_after_crash
from stickymoe.engine.speculation.context_regression import add_outer_product, sum_weighted_rows
from stickymoe.engine.speculation.logit_table import LogitTable, Residuals, extract_residuals
from stickymoe.engine.step_loop.control import (
    abort_sequence,
    add_sequence,
    set_kv_stream_open,
)
from stickymoe.engine.step_loop.pacing import collect_updates
from stickymoe.engine.step_loop.sampler_control import (
    collect_sampler_sequences,
    return_sampled_sequence,
)
from stickymoe.engine.step_loop.state import Scheduler, Sequence, Worker
from stickymoe.engine.step_loop.worker import run_worker
from stickymoe.errors import UsageError
from stickymoe.experts.exchange.channel import Channel
from stickymoe.experts.exchange.state import Exchange
from stickymoe.experts.wire.sockets import attach_channel, detach_channel
from stickymoe.kernels.packed_model import PackedModel, open_packed_model
from stickymoe.kernels.sampling import select_token
from stickymoe.kernels.structs import Decoder, Row
from stickymoe.kv_cache.block_io import serve_disk_jobs
from stickymoe.kv_cache.block_mask import zero_block_tails
from stickymoe.kv_cache.checksums import compute_checksum
from stickymoe.kv_cache.disk_jobs import BlockRun
from stickymoe.model.registry import Model
from stickymoe.native.pointer import get_pointer
from stickymoe.native.poller import Poller, register_reader
from stickymoe.transport.membership.starvation import measure_wakeup_delays_ns
from stickymoe.transport.sessions.bulk_io import serve_bulk_exchanges

MAX_LAYERS = 256
"""`FrameHeader.layer` has one byte."""


def prepare_engine(model: Model) -> PackedModel:
    """Return the packed model. Both it and the machine code are cached on disk."""
    if model.config.num_layers > MAX_LAYERS:
        raise UsageError(
            f"model {model.config.name}: num_layers={model.config.num_layers} is over {MAX_LAYERS}"
        )
    delete_kernels_after_crash()
    integers = get_pointer(np.zeros(1, np.int64))
    data = get_pointer(np.zeros(1, np.uint8))
    floats, factors = get_pointer(np.zeros(1, np.float32)), get_pointer(np.zeros(1))
    entry_points: dict[Any, tuple[object, ...]] = {
        run_worker: (Scheduler(), Worker()),
        add_sequence: (Scheduler(), Sequence()),
        abort_sequence: (Scheduler(), Sequence()),
        serve_disk_jobs: (0, 0, integers),
        serve_bulk_exchanges: (0, 0, integers),
        compute_checksum: (data, 0),
        zero_block_tails: (BlockRun(), data, 0),
        set_kv_stream_open: (Scheduler(), 0, True),
        collect_updates: (Scheduler(), integers),
        collect_sampler_sequences: (Scheduler(), integers),
        return_sampled_sequence: (Scheduler(), Sequence(), True),
        select_token: (Decoder(), Row(), floats),
        sum_weighted_rows: (floats, 0, factors, floats),
        add_outer_product: (floats, 0, factors, floats),
        extract_residuals: (LogitTable(), Residuals(), 0.0, floats),
        attach_channel: (Exchange(), Channel()),
        detach_channel: (Exchange(), Channel()),
        register_reader: (Poller(), 0, 0),
        measure_wakeup_delays_ns: (integers,),
    }
    for entry_point, arguments in entry_points.items():
        entry_point.compile(tuple(map(numba.typeof, arguments)))
    return open_packed_model(model)
