"""Runs the worker threads, and connects their sequences to the event loop."""

import asyncio
import contextlib
import logging
import os
import threading
from collections import abc
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from stickymoe.engine.interface import GenerationRequest, TokenCallback
from stickymoe.engine.load_control.prefill_planning import PrefillSchedule
from stickymoe.engine.sampler_thread import SamplerTask, SamplerThread
from stickymoe.engine.speculation.draft_pool import DraftPool
from stickymoe.engine.step_loop.allocation import MAX_NUM_SEQS
from stickymoe.engine.step_loop.control import abort_sequence, add_sequence, set_kv_stream_open
from stickymoe.engine.step_loop.pacing import UPDATE_FIELD_COUNT, collect_updates
from stickymoe.engine.step_loop.state import (
    FINISHED_LENGTH,
    FINISHED_STOPPED,
    RUNNING,
    Scheduler,
    Sequence,
    Worker,
)
from stickymoe.engine.step_loop.thread_scheduling import WORKER_THREAD_NAME, configure_threads
from stickymoe.engine.step_loop.worker import run_worker
from stickymoe.errors import BusyError
from stickymoe.experts.exchange.allocation import KV_STREAM_COUNT
from stickymoe.experts.exchange.state import NO_PEER, KvRange
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kernels.structs import Row
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.native.index_list import create_index_list
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array
from stickymoe.stderr import exit_process

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class RunningSequence:
    """`state` belongs to this sequence until `status` is done."""

    state: Sequence
    token_ids: NDArray[np.int32]
    state_hashes: NDArray[np.uint64]
    block_table: NDArray[np.int32]
    kv_lengths: NDArray[np.int64]
    prompt_length: int
    length: int
    forced_row_count: int
    on_tokens: TokenCallback
    first_update: asyncio.Future[None]
    """Done at the first token, or at the end if there is none."""
    status: asyncio.Future[int]
    used_peers: int = 0
    segment_sites: set[str] = field(default_factory=set)
    """The sites whose expert outputs peers used for their segments of the prompt."""

    def extend_block_table(self, block_table: NDArray[np.int32]) -> None:
        """Let the reply continue into new blocks, unless it has just reached the old ones' end."""
        self.block_table[: len(block_table)] = block_table
        self.state.max_length = min(len(block_table) * BLOCK_SIZE, len(self.token_ids))

    def count_computed_tokens(self) -> int:
        """Count the leading `token_ids` whose KV is complete, once `status` is done."""
        return self.length - 1 if self.length > self.prompt_length else int(self.kv_lengths[-1])

    def get_sampled_ids(self) -> list[int]:
        """Return the tokens that belong to `state_hashes`, once `status` is done."""
        forced_count = self.forced_row_count * (self.status.result() == FINISHED_LENGTH)
        token_ids: list[int] = self.token_ids[
            self.prompt_length : self.length + forced_count
        ].tolist()
        return token_ids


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
        self._kv_pool = kv_pool
        self._free_stream_indices = list(range(KV_STREAM_COUNT))
        self.drafts = DraftPool(scheduler.drafter, scheduler.decoder, len(workers))
        self._threads = [
            threading.Thread(target=self._run_worker, args=[worker], name=thread_name, daemon=True)
            for worker in workers
        ]
        self._sampler_thread = SamplerThread(scheduler)
        self._running: dict[int, RunningSequence] = {}
        self._free_indices = list(reversed(range(MAX_NUM_SEQS)))
        self._updates = np.zeros((MAX_NUM_SEQS, UPDATE_FIELD_COUNT), np.int64)
        self._updates_pointer = get_pointer(self._updates)
        self._update_fd = scheduler.update_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        scheduler.parked_workers = create_index_list(len(workers))

    def start(self) -> None:
        asyncio.get_running_loop().add_reader(self._update_fd, self._publish_updates)
        self._sampler_thread.start()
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
        self._sampler_thread.close()
        asyncio.get_running_loop().remove_reader(self._update_fd)
        os.close(self._update_fd)

    def start_sequence(
        self,
        request: GenerationRequest,
        block_table: NDArray[np.int32],
        schedule: PrefillSchedule,
        on_tokens: TokenCallback,
        sampled_ids: abc.Sequence[int] = (),
        resident_count: int = 0,
        sampler_task: SamplerTask | None = None,
    ) -> RunningSequence:
        """Continue the reply after `sampled_ids`, as far as `block_table` reaches.

        Until there are any, a request with forced tokens only samples their rows, and streams none.
        Every layer already has the KV of the first `resident_count` tokens.
        """
        sampling, context_ids = request.sampling, request.get_context_ids(sampled_ids)
        prompt_length, forced_row_count = len(context_ids), 0
        max_length = min(request.max_length, len(block_table) * BLOCK_SIZE)
        output_count = request.max_length - prompt_length
        if request.prefilled_token_ids and not sampled_ids:
            output_count = forced_row_count = prompt_length - len(request.prompt_token_ids) + 1
            max_length = prompt_length
        leased_block_ids = block_table
        block_table = np.zeros(count_blocks(request.max_length), np.int32)
        block_table[: len(leased_block_ids)] = leased_block_ids
        row_template = allocate_array(Row, 1)
        row_template[0].set_fields(
            block_table=block_table,
            temperature=sampling.temperature,
            top_p=sampling.top_p,
            seed=sampling.seed % 2**64,
            ignore_eos=sampling.ignore_eos,
        )
        index = self._free_indices.pop()
        output_token_ids = np.zeros(output_count, np.int32)
        sequence = self._running[index] = RunningSequence(
            state=self.scheduler.sequences[index],
            token_ids=np.concatenate([context_ids, output_token_ids], dtype=np.int32),
            state_hashes=np.zeros(output_count, np.uint64),
            block_table=block_table,
            kv_lengths=np.full(self.scheduler.decoder.num_layers, resident_count, np.int64),
            prompt_length=prompt_length,
            length=prompt_length,
            forced_row_count=forced_row_count,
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
            max_length=max_length,
            forced_row_count=forced_row_count,
            sampled_row_count=0,
            has_sampler=sampler_task is not None,
            length=prompt_length,
            released_length=prompt_length,
            release_ns=0,
            draft=self.drafts.acquire_draft(
                index, request.cache_key, context_ids, sampling.max_tokens
            ),
            kv_lengths=sequence.kv_lengths,
            **schedule._asdict(),
        )
        if sampler_task is not None:
            sampler_task.attach_sequence(self.scheduler, sequence.state)
            self._sampler_thread.tasks[index] = sampler_task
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
    ) -> abc.Iterator[None]:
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
            exit_process(1)

    def _publish_updates(self) -> None:
        os.eventfd_read(self._update_fd)
        update_count = collect_updates(self.scheduler, self._updates_pointer)
        for index, length, status in self._updates[:update_count].tolist():
            sequence = self._running[index]
            token_ids = sequence.token_ids[sequence.length : length - (status == FINISHED_STOPPED)]
            sequence.length, on_tokens = length, sequence.on_tokens
            if not sequence.first_update.done():
                sequence.first_update.set_result(None)
            if status != RUNNING:
                sequence.used_peers = sequence.state.used_peers
                sequence.on_tokens = lambda _token_ids: None  # Breaks a reference cycle.
                del self._running[index]
                self._sampler_thread.tasks.pop(index, None)
                self.drafts.release_draft(index, length - sequence.prompt_length)
                self._free_indices.append(index)
                sequence.status.set_result(status)
            if len(token_ids):
                try:
                    on_tokens(token_ids.tolist())
                except Exception:
                    logger.exception("token callback failed")
