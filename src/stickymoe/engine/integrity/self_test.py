"""A known-answer test of the machine code that serves turns (journal/node-integrity.md).

One more thread runs `run_worker`, on a scheduler of its own. The requests pass through prefill, the
KV stream of parallel prefill, cohorts, drafts and sampling, and every expert call is sent as a
frame and served as a peer's. The test needs no peer, no admission and no KV memory of the node.
"""

import asyncio
import contextlib
import dataclasses

import numpy as np
import xxhash

from stickymoe.config.node_config import NodeConfig
from stickymoe.engine.executor import Executor, RunningSequence
from stickymoe.engine.integrity.known_answers import (
    LONG_REQUEST,
    REQUESTS,
    SHORT_REQUESTS,
    Answer,
    create_test_model,
    load_known_answers,
)
from stickymoe.engine.interface import GenerationRequest
from stickymoe.engine.load_control.costs import estimate_costs
from stickymoe.engine.load_control.prefill_planning import PrefillSchedule
from stickymoe.engine.step_loop.allocation import create_scheduler, create_workers
from stickymoe.engine.step_loop.worker import run_worker
from stickymoe.errors import IntegrityError
from stickymoe.experts.exchange.allocation import LARGE_EXPERT_BYTES, PoolSizes
from stickymoe.experts.exchange.state import PEER_SLOT_COUNT
from stickymoe.experts.wire.loopback import PEER_INDICES, open_loopback_exchange
from stickymoe.kernels.kv_layout import get_block_bytes
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.kernels.workspace import allocate_aligned
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.model.config import MAX_CONTEXT_TOKENS, ModelConfig
from stickymoe.model.digest import compute_state_digest
from stickymoe.model.sampling import SamplingParams
from stickymoe.native.loaded_code import find_loaded_code

TIMEOUT_S = 60

_POOL_SIZES = PoolSizes(16, 32, 4 * PEER_SLOT_COUNT, PEER_SLOT_COUNT)
_CALL_TIMEOUT_NS = 3600 * 10**9
"""A paused or starved process must not fail the test by a timeout of its expert calls."""
_SEGMENT_POSITIONS = range(700)
_SEGMENT_REQUEST = dataclasses.replace(
    LONG_REQUEST,
    cache_key="segment",
    prompt_token_ids=LONG_REQUEST.prompt_token_ids[_SEGMENT_POSITIONS],
    sampling=SamplingParams(max_tokens=0),
)
_UNREACHED_POSITIONS = range(MAX_CONTEXT_TOKENS - 1, MAX_CONTEXT_TOKENS)


def _count_request_blocks(request: GenerationRequest) -> int:
    return count_blocks(len(request.prompt_token_ids) + request.sampling.max_tokens)


class SelfTest:
    """Create it on the event loop after `prepare_engine`, and close it to stop its thread."""

    def __init__(self, config: NodeConfig, served_config: ModelConfig) -> None:
        self._code = find_loaded_code(run_worker)
        self._code_checksum = xxhash.xxh3_64_intdigest(self._code)
        model = create_test_model(served_config)
        self._expected_answers = load_known_answers(model)
        self.packed_model = open_packed_model(model)
        decoder, block_count = self.packed_model.decoder, 0
        self._block_tables = {}
        for request in _SEGMENT_REQUEST, *REQUESTS:
            first_block, block_count = block_count, block_count + _count_request_blocks(request)
            self._block_tables[request.cache_key] = np.arange(first_block, block_count, dtype="i4")
        pool_shape = decoder.num_layers, block_count, get_block_bytes(model.config)
        self._kv_pool = allocate_aligned(np.uint8, *pool_shape)
        self._stack = contextlib.ExitStack()
        exchange = self._stack.enter_context(open_loopback_exchange(config, decoder, _POOL_SIZES))
        costs, batch_count = estimate_costs(model.config), _POOL_SIZES.home_batch_count
        self.scheduler = create_scheduler(decoder, exchange, costs, self._kv_pool, batch_count)
        # A cooperative worker yields between tasks, so it delays the node's own by one at most.
        self.scheduler.set_fields(is_cooperative=True, max_cohort_size=3, max_cohort_count=2)
        self.scheduler.drafter.set_fields(is_enabled=True, min_probability=0.05)
        self.scheduler.fuses_stages = served_config.expert_bytes < LARGE_EXPERT_BYTES
        exchange.call_cost_ns = _CALL_TIMEOUT_NS
        workers = create_workers(self.packed_model, 1)
        self._executor = Executor(self.scheduler, workers, self._kv_pool, thread_name="self-test")
        self._executor.start()
        self._stack.callback(self._executor.close)

    def close(self) -> None:
        self._stack.close()

    async def verify_kernels(self) -> None:
        """Raise `IntegrityError` unless every request gets its known answer."""
        answers = await self._compute_answers()
        for request, answer, expected in zip(
            REQUESTS, answers, self._expected_answers, strict=True
        ):
            if answer != expected:
                raise IntegrityError(
                    f"the kernels failed the self-test: request {request.cache_key!r} "
                    f"gave {answer}, expected {expected}"
                )
        # Some flipped bits change only the results of other requests.
        if xxhash.xxh3_64_intdigest(self._code) != self._code_checksum:
            raise IntegrityError("the kernels failed the self-test: their machine code has changed")

    async def _compute_answers(self) -> list[Answer]:
        self._kv_pool.fill(0)  # The previous run's KV would hide a missing write.
        segment = self._start_sequence(_SEGMENT_REQUEST)
        sequences = [
            self._start_sequence(LONG_REQUEST, _SEGMENT_POSITIONS.stop),
            *map(self._start_sequence, SHORT_REQUESTS),
        ]
        open_stream = self._executor.open_kv_stream
        # Both ends have one stream id, and frames go to the first that was opened.
        with (
            open_stream(sequences[0], 0, _UNREACHED_POSITIONS, _SEGMENT_POSITIONS),
            open_stream(segment, 0, _SEGMENT_POSITIONS, _UNREACHED_POSITIONS, PEER_INDICES[0]),
        ):
            await _wait_for_sequences([segment, *sequences])
        return list(map(_read_answer, REQUESTS, sequences))

    def _start_sequence(
        self, request: GenerationRequest, start_position: int = 0
    ) -> RunningSequence:
        schedule = PrefillSchedule(start_position, MAX_BATCH_ROWS, 0, 1, 1)
        return self._executor.start_sequence(
            request, self._block_tables[request.cache_key], schedule, lambda _token_ids: None
        )


async def _wait_for_sequences(sequences: list[RunningSequence]) -> None:
    """Count `TIMEOUT_S` in single seconds, so that a pause of the process counts as one."""
    for _ in range(TIMEOUT_S):
        _, pending = await asyncio.wait([sequence.status for sequence in sequences], timeout=1)
        if not pending:
            return
    raise IntegrityError(f"the kernels did not finish the self-test in {TIMEOUT_S} s")


def _read_answer(request: GenerationRequest, sequence: RunningSequence) -> Answer:
    token_ids = sequence.token_ids[len(request.prompt_token_ids) : sequence.length]
    return Answer(token_ids.tolist(), compute_state_digest(sequence.state_hashes[: len(token_ids)]))
