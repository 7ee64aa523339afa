"""Packs the model and compiles the step loop, so that no turn waits for either."""

from typing import Any

import numba
import numpy as np

from stickymoe.engine.integrity.crash_record import delete_kernels_after_crash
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
from stickymoe.kv_cache.block_io import compute_checksums, serve_block_reads
from stickymoe.model.registry import Model
from stickymoe.native.pointer import get_pointer
from stickymoe.native.poller import Poller, register_reader
from stickymoe.transport.membership.starvation import sum_wakeup_delays_ns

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
    checksums = get_pointer(np.zeros(1, np.uint64))
    entry_points: dict[Any, tuple[object, ...]] = {
        run_worker: (Scheduler(), Worker()),
        add_sequence: (Scheduler(), Sequence()),
        abort_sequence: (Scheduler(), Sequence()),
        serve_block_reads: (0, 0, integers),
        compute_checksums: (get_pointer(np.zeros(1, np.uint8)), 0, 0, checksums),
        set_kv_stream_open: (Scheduler(), 0, True),
        collect_updates: (Scheduler(), integers),
        collect_sampler_sequences: (Scheduler(), integers),
        return_sampled_sequence: (Scheduler(), Sequence(), True),
        select_token: (Decoder(), Row(), get_pointer(np.zeros(1, np.float32))),
        attach_channel: (Exchange(), Channel()),
        detach_channel: (Exchange(), Channel()),
        register_reader: (Poller(), 0, 0),
        sum_wakeup_delays_ns: (integers, 0),
    }
    for entry_point, arguments in entry_points.items():
        entry_point.compile(tuple(map(numba.typeof, arguments)))
    return open_packed_model(model)
