"""Runs the worker threads, and connects their sequences to the event loop."""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from stickymoe.engine.interface import GenerationRequest, TokenCallback
from stickymoe.engine.load_control.prefill_planning import PrefillSchedule
from stickymoe.engine.speculation.draft_pool import DraftPool
from stickymoe.engine.step_loop.allocation import MAX_NUM_SEQS
from stickymoe.engine.step_loop.control import abort_sequence, add_sequence, set_kv_stream_open
from stickymoe.engine.step_loop.gap_counters import GapCounters
from stickymoe.engine.step_loop.pacing import UPDATE_FIELD_COUNT, collect_updates
from stickymoe.engine.step_loop.state import FINISHED_STOPPED, RUNNING, Scheduler, Sequence, Worker
from stickymoe.engine.step_loop.thread_scheduling import WORKER_THREAD_NAME, configure_threads
from stickymoe.engine.step_loop.worker import run_worker
from stickymoe.errors import BusyError
from stickymoe.experts.exchange.allocation import KV_STREAM_COUNT
from stickymoe.experts.exchange.state import NO_PEER, KvRange
from stickymoe.kernels.structs import Row
from stickymoe.native.index_list import create_index_list
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class RunningSequence:
    """`state` belongs to this sequence until `status` is done."""

    state: Sequence
    token_ids: NDArray[np.int32]
    state_hashes: NDArray[np.uint64]
    block_table: NDArray[np.int32]
    kv_lengths: NDArray[np.int64]
    length: int
    on_tokens: TokenCallback
    first_update: asyncio.Future[None]
    """Done at the first token, or at the end if there is none."""
    status: asyncio.Future[int]
    used_peers: int = 0
    segment_sites: set[str] = field(default_factory=set)
    """The sites whose expert outputs peers used for their segments of the prompt."""
    last_token_ns: int = 0


class Executor:
    def __init__(
        self,
        scheduler: Scheduler,
        workers: list[Worker],
        kv_pool: NDArray[np.uint8],
        thread_name: str = WORKER_THREAD_NAME,
    ) -> None:
        self.scheduler = scheduler
        scheduler.worker_count = len(workers)
        self.gap_counters = GapCounters()
        self._kv_pool = kv_pool
        self._free_stream_indices = list(range(KV_STREAM_COUNT))
        self.drafts = DraftPool(scheduler.drafter, scheduler.decoder, len(workers))
        self._threads = [
            threading.Thread(target=self._run_worker, args=[worker], name=thread_name, daemon=True)
            for worker in workers
        ]
        self._running: dict[int, RunningSequence] = {}
        self._free_indices = list(reversed(range(MAX_NUM_SEQS)))
        self._updates = np.zeros((MAX_NUM_SEQS, UPDATE_FIELD_COUNT), np.int64)
        self._updates_pointer = get_pointer(self._updates)
        self._update_fd = scheduler.update_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        scheduler.parked_workers = create_index_list(len(workers))

    def start(self) -> None:
        asyncio.get_running_loop().add_reader(self._update_fd, self._publish_updates)
        for thread in self._threads:
            thread.start()

    def assign_cpus(self) -> None:
        self.scheduler.is_cooperative = configure_threads(self._threads)

    def close(self) -> None:
        """Stop the workers, each after its current slice."""
        self.scheduler.is_stopping = True
        os.eventfd_write(self.scheduler.exchange.wakeup_fd, 1)
        for thread in filter(threading.Thread.is_alive, self._threads):
            thread.join()
        asyncio.get_running_loop().remove_reader(self._update_fd)
        os.close(self._update_fd)

    def start_sequence(
        self,
        request: GenerationRequest,
        block_table: NDArray[np.int32],
        schedule: PrefillSchedule,
        on_tokens: TokenCallback,
    ) -> RunningSequence:
        sampling, prompt_length = request.sampling, len(request.prompt_token_ids)
        row_template = allocate_array(Row, 1)
        row_template[0].set_fields(
            block_table=block_table,
            temperature=sampling.temperature,
            top_p=sampling.top_p,
            seed=sampling.seed % 2**64,
            ignore_eos=sampling.ignore_eos,
        )
        index = self._free_indices.pop()
        output_token_ids = np.zeros(sampling.max_tokens, np.int32)
        sequence = self._running[index] = RunningSequence(
            state=self.scheduler.sequences[index],
            token_ids=np.concatenate([request.prompt_token_ids, output_token_ids], dtype=np.int32),
            state_hashes=np.zeros(sampling.max_tokens, np.uint64),
            block_table=block_table,
            kv_lengths=np.zeros(self.scheduler.decoder.num_layers, np.int64),
            length=prompt_length,
            on_tokens=on_tokens,
            first_update=asyncio.Future(),
            status=asyncio.Future(),
        )
        sequence.state.set_fields(
            index=index,
            status=RUNNING,
            used_peers=0,
            row_template=row_template,
            token_ids=sequence.token_ids,
            state_hashes=sequence.state_hashes,
            prompt_length=prompt_length,
            max_length=len(sequence.token_ids),
            length=prompt_length,
            released_length=prompt_length,
            release_ns=0,
            draft=self.drafts.acquire_draft(index, request.cache_key, sampling.max_tokens),
            kv_lengths=sequence.kv_lengths,
            **schedule._asdict(),
        )
        add_sequence(self.scheduler, sequence.state)
        return sequence

    def abort_sequences(self) -> None:
        for sequence in self._running.values():
            abort_sequence(self.scheduler, sequence.state)

    @contextlib.contextmanager
    def open_kv_stream(
        self,
        sequence: RunningSequence,
        stream_id: int,
        sent_positions: range,
        received_positions: range,
        peer_index: int = NO_PEER,
    ) -> Iterator[None]:
        """Exchange KV of `sequence` with a peer; by default, with the one that sends to it."""
        if not self._free_stream_indices:
            raise BusyError(f"all {KV_STREAM_COUNT} KV streams are in use")
        exchange, index = self.scheduler.exchange, self._free_stream_indices.pop()
        input_range, output_range = (
            KvRange(start_position=item.start, end_position=item.stop, frame_id=stream_id)
            for item in (received_positions, sent_positions)
        )
        input_range.is_input = True
        exchange.kv_streams[index].set_fields(
            kv_pool=self._kv_pool,
            layer_bytes=self._kv_pool.strides[0],
            block_bytes=self._kv_pool.strides[1],
            block_table=sequence.block_table,
            kv_lengths=sequence.kv_lengths,
            input=input_range,
            output=output_range,
            channel=exchange.channels[peer_index],
            channel_generation=exchange.channels[peer_index].generation,
            send_ns=0,
        )
        set_kv_stream_open(self.scheduler, index, True)
        try:
            yield
        finally:
            set_kv_stream_open(self.scheduler, index, False)
            self._free_stream_indices.append(index)

    def _run_worker(self, worker: Worker) -> None:
        try:
            run_worker(self.scheduler, worker)
        except BaseException:
            # The worker may hold the lock, so the node could only hang. Let its peers take over.
            logger.critical("worker thread failed", exc_info=True)
            os._exit(1)

    def _publish_updates(self) -> None:
        os.eventfd_read(self._update_fd)
        update_count = collect_updates(self.scheduler, self._updates_pointer)
        now_ns = time.monotonic_ns()
        for index, length, status in self._updates[:update_count].tolist():
            sequence = self._running[index]
            token_ids = sequence.token_ids[sequence.length : length - (status == FINISHED_STOPPED)]
            sequence.length = length
            if not sequence.first_update.done():
                sequence.first_update.set_result(None)
            if status != RUNNING:
                sequence.used_peers = sequence.state.used_peers
                del self._running[index]
                self._free_indices.append(index)
                sequence.status.set_result(status)
            if len(token_ids):
                if sequence.last_token_ns:
                    self.gap_counters.record_tokens(len(token_ids), now_ns - sequence.last_token_ns)
                sequence.last_token_ns = now_ns
                try:
                    sequence.on_tokens(token_ids.tolist())
                except Exception:
                    logger.exception("token callback failed")
