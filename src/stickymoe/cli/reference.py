"""`stickymoe reference`: compute or verify replies in one process, with all experts."""

import os
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from stickymoe.cli.options import RevisionOption
from stickymoe.config.topology import DEFAULT_MODEL
from stickymoe.errors import UsageError

if TYPE_CHECKING:
    from stickymoe.model.backend import Backend
    from stickymoe.model.history_file import HistoryLine
    from stickymoe.model.model import Model
    from stickymoe.model.model_finder import ModelFinder
    from stickymoe.schema import Turn


class BackendName(StrEnum):
    FAST = "fast"
    NUMPY = "numpy"


def run_reference(
    file: Annotated[
        typer.FileBinaryRead,
        typer.Argument(help='JSON Lines with one {"turns": [...]} per line, or - for stdin.'),
    ],
    model: Annotated[
        str | None,
        typer.Option(
            help="Synthetic model, Hugging Face name or checkpoint directory.",
            show_default=f'the file\'s "model" field, or {DEFAULT_MODEL}',
        ),
    ] = None,
    backend: Annotated[
        BackendName, typer.Option(help="The server's kernels, or the NumPy specification.")
    ] = BackendName.FAST,
    verify: Annotated[
        bool, typer.Option("--verify", help="Recompute present outputs; exit 1 if any differs.")
    ] = False,
    threads: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Worker threads.", show_default="all cores")
    ] = None,
    revision: RevisionOption = None,
    earlier_model: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME[@COMMIT]",
            help="Where to find a model that turns name, if its own name now gives another one.",
        ),
    ] = None,
) -> None:
    """Print each dialogue with its missing reply, finish_reason and state_digest filled in."""
    from threadpoolctl import threadpool_limits

    from stickymoe.model.history_file import parse_history_lines
    from stickymoe.model.model_finder import ModelFinder
    from stickymoe.model.registry import load_model

    lines = parse_history_lines(file.read().splitlines())
    if verify:
        _check_recorded_outputs(lines)
    if not lines:
        print("warning: the input contains no dialogue", file=sys.stderr)
    loaded_model = load_model(_select_model_name(lines, model, verify), revision)
    finder = ModelFinder(earlier_model or [])
    has_differences = False
    executor = ThreadPoolExecutor(threads or len(os.sched_getaffinity(0)))
    try:
        with threadpool_limits(1):  # BLAS threads would compete with the executor's.
            results = _run_lines(loaded_model, finder, backend, executor, lines, verify)
            for output, messages in results:
                typer.echo(output)
                for message in messages:
                    print(message, file=sys.stderr)
                    has_differences = True
    finally:
        executor.shutdown(cancel_futures=True)
    if has_differences:
        raise typer.Exit(1)


def _check_recorded_outputs(lines: "list[HistoryLine]") -> None:
    from stickymoe.model.reference import get_recorded_outputs

    turns = [turn for line in lines for turn in line.turns]
    if not any(get_recorded_outputs(turn).keys() - {"finish_reason"} for turn in turns):
        raise UsageError("--verify has nothing to verify: no turn has a reply or a state_digest")


def _select_model_name(lines: "list[HistoryLine]", option: str | None, verify: bool) -> str:
    """One checkpoint may have several paths. Only verification shows that they are one model."""
    from stickymoe.model.synthetic import SYNTHETIC_MODELS

    names = sorted({line.model for line in lines if line.model is not None})
    if option is None:
        if len(names) > 1:
            raise UsageError(f"the file names several models ({', '.join(names)}); expected one")
        return names[0] if names else DEFAULT_MODEL
    for name in names:
        are_checkpoints = SYNTHETIC_MODELS.keys().isdisjoint({name, option})
        if name not in (option, str(Path(option).resolve())) and not (verify and are_checkpoints):
            advice = "; pass --verify if they are copies of one checkpoint" * are_checkpoints
            raise UsageError(f"the file has model={name!r}, but --model is {option!r}{advice}")
    return option


def _run_lines(
    model: "Model",
    finder: "ModelFinder",
    backend_name: BackendName,
    executor: Executor,
    lines: "list[HistoryLine]",
    verify: bool,
) -> Iterator[tuple[bytes, list[str]]]:
    """Return each output line, in input order, with the descriptions of its differences."""
    from stickymoe.model.reference import run_dialogue

    backends: dict[tuple[int, str], Backend] = {}

    def get_backend(backend_model: "Model") -> "Backend":
        if (key := (threading.get_ident(), backend_model.fingerprint)) not in backends:
            backends[key] = _create_backend(backend_model, backend_name, executor)
        return backends[key]

    def load_turn_model(turn: "Turn") -> tuple["Model", "Backend"]:
        turn_model = finder.find_model(turn.model or None, turn.model_fingerprint or None)
        return turn_model, get_backend(turn_model)

    def run_line(line: "HistoryLine") -> tuple[bytes, list[str]]:
        backend = get_backend(model)
        try:
            turns, differences = run_dialogue(model, backend, line.turns, verify, load_turn_model)
        except UsageError as error:
            raise UsageError(f"line {line.line_number}, {error}") from error
        messages = [f"line {line.line_number}, {difference}" for difference in differences]
        return line.encode_with_outputs(turns), messages

    # NumPy holds the GIL between operations, so its threads share attention tiles, not lines.
    if backend_name is BackendName.NUMPY:
        return map(run_line, lines)
    return executor.map(run_line, lines)


def _create_backend(model: "Model", backend_name: BackendName, executor: Executor) -> "Backend":
    if backend_name is BackendName.NUMPY:
        from stickymoe.model.numpy_backend import NumpyBackend

        return NumpyBackend(model, executor)
    from stickymoe.kernels.backend import FastBackend

    return FastBackend(model)
