"""The progress display on stderr: a bar on a terminal, and otherwise a line at intervals."""

import contextlib
import time
from collections.abc import Callable, Iterator

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

LOG_INTERVAL_S = 30.0

ProgressCallback = Callable[[float, str], None]

_console = Console(stderr=True, markup=False, highlight=False)


def print_status(text: str) -> None:
    _console.print(text, soft_wrap=True)


@contextlib.contextmanager
def show_progress(title: str, total: float) -> Iterator[ProgressCallback]:
    """Yield a callback that takes the completed amount and a line of details."""
    display = Progress(
        TextColumn(title),
        BarColumn(),
        MofNCompleteColumn(),
        TimeElapsedColumn(),
        TextColumn("{task.description}", markup=False),
        console=_console,
        disable=not _console.is_terminal,
    )
    task_id = display.add_task("", total=total)
    last_log_time = time.monotonic()

    def update_progress(completed: float, details: str) -> None:
        nonlocal last_log_time
        display.update(task_id, completed=min(completed, total), description=details)
        if display.disable and time.monotonic() - last_log_time >= LOG_INTERVAL_S:
            last_log_time = time.monotonic()
            print_status(f"{title}: {completed:.0f}/{total:.0f} {details}")

    with display.live if _console.is_terminal else contextlib.nullcontext():
        yield update_progress
