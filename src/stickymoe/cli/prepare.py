"""`stickymoe prepare`: fills this machine's model and kernel cache."""

import contextlib
import threading
import time
from collections.abc import Iterator
from typing import Annotated

import typer

from stickymoe.cli.options import RevisionOption
from stickymoe.cluster.process import limit_blas_threads
from stickymoe.config.topology import DEFAULT_MODEL

PROGRESS_INTERVAL_S = 10.0


def prepare_model(
    model_name: Annotated[str, typer.Option("--model", metavar="NAME")] = DEFAULT_MODEL,
    history_templates: Annotated[
        bool, typer.Option("--history-templates", help="Also compute those of `bench`.")
    ] = False,
    revision: RevisionOption = None,
) -> None:
    """Pack a model and compile the kernels, so that nodes on this machine start quickly."""
    limit_blas_threads()
    from stickymoe.bench.load.templates import prepare_templates
    from stickymoe.engine.integrity.known_answers import create_test_model, load_known_answers
    from stickymoe.engine.warmup import prepare_engine
    from stickymoe.kernels.packed_model import open_packed_model
    from stickymoe.model.registry import load_model
    from stickymoe.placement.planning.planner import prepare_planner

    model = load_model(model_name, revision)
    typer.echo(f"Packing {model_name} and compiling kernels (cached for later runs)", err=True)
    open_packed_model(model)  # Shows its own progress.
    with _show_elapsed_time():
        prepare_engine(model)
        prepare_planner()
        test_model = create_test_model(model.config)
        open_packed_model(test_model)
        load_known_answers(test_model)
        if history_templates:
            prepare_templates(model)


@contextlib.contextmanager
def _show_elapsed_time() -> Iterator[None]:
    """Show a spinner on a terminal, and otherwise one line every `PROGRESS_INTERVAL_S`."""
    from rich.console import Console
    from rich.progress import Progress, SpinnerColumn, TimeElapsedColumn

    start_time = time.monotonic()
    finished = threading.Event()

    def print_progress_lines() -> None:
        while not finished.wait(PROGRESS_INTERVAL_S):
            typer.echo(f"  compiling: {time.monotonic() - start_time:.0f} s", err=True)

    console = Console(stderr=True)
    with contextlib.ExitStack() as stack:
        if console.is_terminal:
            columns = (SpinnerColumn(), "compiling", TimeElapsedColumn())
            progress = stack.enter_context(Progress(*columns, console=console, transient=True))
            progress.add_task("prepare", total=None)
        else:
            threading.Thread(target=print_progress_lines).start()
            stack.callback(finished.set)
        yield
    typer.echo(f"Kernels ready in {time.monotonic() - start_time:.1f} s", err=True)
