"""Recomputes saved replies with the reference's fast backend, on every allowed core."""

import asyncio
import itertools
import os
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

import msgspec

from stickymoe.bench.concurrency import run_bounded
from stickymoe.bench.history import Violation
from stickymoe.bench.progress import show_progress
from stickymoe.bench.results import Audit
from stickymoe.errors import UsageError
from stickymoe.model.backend import Backend
from stickymoe.model.model import Model
from stickymoe.model.reference import run_dialogue
from stickymoe.schema import Dialogue


def read_dialogues(paths: Iterable[Path]) -> Iterator[Dialogue]:
    """Yield the longest first: cost grows with the square of the length, so short ones end last."""
    lines = [line for path in paths for line in path.read_bytes().splitlines()]
    for line in sorted(lines, key=len, reverse=True):
        yield msgspec.json.decode(line, type=Dialogue)


async def verify_dialogues(model: Model, dialogues: Iterable[Dialogue], turn_count: int) -> Audit:
    """Report one `wrong` violation per differing turn. `turn_count` sizes the progress bar."""
    from stickymoe.kernels.backend import FastBackend  # Slow to import, because of Numba.

    audit = Audit()
    thread_count = len(os.sched_getaffinity(0))
    get_backend = cache(lambda _thread_id: FastBackend(model))

    async def verify_in_thread(dialogue: Dialogue) -> None:
        violations = await asyncio.get_running_loop().run_in_executor(
            executor, lambda: _find_wrong_turns(model, get_backend(threading.get_ident()), dialogue)
        )
        audit.violations += violations
        audit.verified_turns += len(dialogue.turns)
        update_progress(audit.verified_turns, f"{len(audit.violations)} wrong")

    with (
        ThreadPoolExecutor(thread_count) as executor,
        show_progress("Verifying turns", turn_count) as update_progress,
    ):
        await run_bounded(verify_in_thread, dialogues, thread_count)
    return audit


def _find_wrong_turns(model: Model, backend: Backend, dialogue: Dialogue) -> list[Violation]:
    try:
        _, differences = run_dialogue(model, backend, dialogue.turns, verify=True)
    except UsageError as error:
        return [Violation("wrong", dialogue.id, 0, f"the reference rejects the history: {error}")]
    violations = []
    for index, group in itertools.groupby(differences, lambda difference: difference.turn_index):
        fields = " and ".join(difference.field for difference in group)
        violations.append(
            Violation("wrong", dialogue.id, index, f"the reference has another {fields}")
        )
    return violations
