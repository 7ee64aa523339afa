"""Compares all text that clients received with the single-process reference."""

import itertools
import multiprocessing
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.audit.checker import find_history, is_saved_request
from benchmarks.audit.record import Finding, Operation, create_turn
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.backend import Backend
from stickymoe.model.model import Model
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model

MIN_DIALOGUES_PER_PROCESS = 150


def check_replies(model_name: str, dialogues: Sequence[Sequence[Operation]]) -> list[Finding]:
    """Uses processes, because threads would contend for the GIL on such short turns."""
    process_count = min(len(os.sched_getaffinity(0)), len(dialogues) // MIN_DIALOGUES_PER_PROCESS)
    if process_count < 2:
        return _check_dialogues(model_name, dialogues)
    parts = [dialogues[index::process_count] for index in range(process_count)]
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        return list(itertools.chain(*executor.map(partial(_check_dialogues, model_name), parts)))


def _check_dialogues(model_name: str, dialogues: Sequence[Sequence[Operation]]) -> list[Finding]:
    model = load_model(model_name)
    backend = FastBackend(model)
    return [
        Finding("wrong", operations[0].dialogue_key, detail)
        for operations in dialogues
        for detail in _find_wrong_replies(model, backend, operations)
    ]


def _find_wrong_replies(
    model: Model, backend: Backend, operations: Sequence[Operation]
) -> Iterator[str]:
    """Check the saved turns, and the provisional text of requests that were never saved."""
    history = find_history(operations)
    _, differences = run_dialogue(model, backend, history, verify=True)
    yield from map(str, differences)
    for item in operations:
        if item.request and item.streamed_text and not is_saved_request(item, history):
            branch = [*history[: item.index], create_turn(item.request, item.index)]
            expected = run_dialogue(model, backend, branch)[0][-1].reply or ""
            if not expected.startswith(item.streamed_text):
                yield f"turn {item.index}: streamed {item.streamed_text!r}, expected {expected!r}"
