"""Runs each `Sampler` outside the workers and the event loop (journal/constrained-decoding.md).

A sequence leaves its cohort with its logits, and joins the next one with its tokens, so no other
sequence waits for a mask.
"""

import logging
import os
import threading
from collections import abc

import numpy as np

from stickymoe.engine.step_loop.allocation import MAX_NUM_SEQS
from stickymoe.engine.step_loop.sampler_control import (
    collect_sampler_sequences,
    return_sampled_sequence,
)
from stickymoe.engine.step_loop.state import Scheduler, Sequence
from stickymoe.errors import InvalidRequestError, ServiceError, UnavailableError
from stickymoe.kernels.sampling import allocate_logits, select_token
from stickymoe.model.arrays import Float32Array
from stickymoe.model.sampler import Sampler
from stickymoe.native.pointer import Pointer, get_pointer

_MAX_ROW_COUNT = 16
"""Of one pass: the last token and its draft."""

logger = logging.getLogger(__name__)


class SamplerTask:
    """Samples for one sequence. Drafts are `known_ids`, the reply's start, or the grammar's."""

    def __init__(self, sampler: Sampler, known_ids: abc.Sequence[int]) -> None:
        self.error: ServiceError | None = None
        self._sampler, self._known_ids = sampler, known_ids

    def attach_sequence(self, scheduler: Scheduler, state: Sequence) -> None:
        self.state, self._decoder, self._row = state, scheduler.decoder, state.row_template[0]
        self._logits, pointer = allocate_logits(self._decoder.vocab_size, _MAX_ROW_COUNT)
        self._row.set_fields(exports_logits=True, logits=pointer, first_position=state.length - 1)
        self._draft_ids: abc.Sequence[int] = ()

    def sample_rows(self) -> None:
        state, length = self.state, self.state.length
        for index in range(state.sampled_row_count):
            token_id = self._sampler.sample_token(self._logits[index], self._select_token)
            state.token_ids[length + index] = token_id
            state.draft.accepted_count = index
            if (
                token_id == self._decoder.eos_token_id
                or token_id not in self._draft_ids[index:][:1]
            ):
                break
        self._write_draft(length + state.draft.accepted_count + 1)

    def _select_token(self, logits: Float32Array, position: int) -> int:
        self._row.position = position
        return select_token(self._decoder, self._row, Pointer(logits.ctypes.data, np.float32))

    def _write_draft(self, length: int) -> None:
        draft, start = self.state.draft, len(self._sampler.token_ids)
        max_count = max(0, min(_MAX_ROW_COUNT - 1, self.state.max_length - 1 - length))
        token_ids = self._known_ids[start : start + max_count] or self._sampler.predict_tokens()
        self._draft_ids = token_ids[:max_count]
        for index, token_id in enumerate(self._draft_ids):
            draft.tokens[index].set_fields(token_id=token_id, position=length + index)
        draft.token_count = len(self._draft_ids)
        self._row.first_position = length - 1


class SamplerThread:
    def __init__(self, scheduler: Scheduler) -> None:
        self.tasks: dict[int, SamplerTask] = {}
        """By sequence index."""
        self._scheduler = scheduler
        self._thread = threading.Thread(target=self._run_tasks, name="sampler", daemon=True)
        scheduler.sampler_fd = os.eventfd(0, os.EFD_CLOEXEC)

    def start(self) -> None:
        self._thread.start()

    def close(self) -> None:
        """Call it after the workers have stopped."""
        os.eventfd_write(self._scheduler.sampler_fd, 1)
        if self._thread.is_alive():
            self._thread.join()
        os.close(self._scheduler.sampler_fd)

    def _run_tasks(self) -> None:
        indices = np.zeros(MAX_NUM_SEQS, np.int64)
        pointer = get_pointer(indices)
        while os.eventfd_read(self._scheduler.sampler_fd) and not self._scheduler.is_stopping:
            for index in indices[: collect_sampler_sequences(self._scheduler, pointer)].tolist():
                self._run_task(self.tasks[index])

    def _run_task(self, task: SamplerTask) -> None:
        try:
            task.sample_rows()
        except InvalidRequestError as error:
            task.error = InvalidRequestError(error.message)
        except Exception:
            logger.exception("sampling failed")
            task.error = UnavailableError("internal error: sampling failed")
        return_sampled_sequence(self._scheduler, task.state, task.error is None)
