"""Compares all text that clients received with the single-process reference."""

import os
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache

from benchmarks.audit.checker import find_history, is_saved_request
from benchmarks.audit.record import Finding, Operation, create_turn
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.backend import Backend
from stickymoe.model.model import Model
from stickymoe.model.reference import run_dialogue


def check_replies(model: Model, dialogues: Iterable[Sequence[Operation]]) -> list[Finding]:
    get_backend = cache(lambda _thread_id: FastBackend(model))

    def check_in_thread(operations: Sequence[Operation]) -> list[Finding]:
        details = find_wrong_replies(model, get_backend(threading.get_ident()), operations)
        return [Finding("wrong", operations[0].dialogue_id, detail) for detail in details]

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return [item for items in executor.map(check_in_thread, dialogues) for item in items]


def find_wrong_replies(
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
