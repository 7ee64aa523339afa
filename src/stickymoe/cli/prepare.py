"""`stickymoe prepare`: fills this machine's model and kernel cache."""

import time
from typing import Annotated

import typer


def prepare_model(
    model_name: Annotated[str, typer.Option("--model", metavar="NAME")] = "synthetic-small",
) -> None:
    """Pack a model and compile the kernels, so that nodes on this machine start quickly."""
    from rich.console import Console
    from rich.progress import Progress, SpinnerColumn, TimeElapsedColumn

    from stickymoe.engine.warmup import prepare_engine
    from stickymoe.model.registry import load_model
    from stickymoe.placement.planner import prepare_planner

    start_time = time.monotonic()
    model = load_model(model_name)
    typer.echo(f"Packing {model_name} and compiling kernels (cached for later runs)", err=True)
    console = Console(stderr=True)
    columns = (SpinnerColumn(), "Compiling", TimeElapsedColumn())
    with Progress(
        *columns, console=console, transient=True, disable=not console.is_terminal
    ) as bar:
        bar.add_task("prepare", total=None)
        prepare_engine(model)
        prepare_planner()
    typer.echo(f"Prepared in {time.monotonic() - start_time:.1f} s", err=True)
