"""`stickymoe show`: lists or prints the files that ship in the package."""

from typing import Annotated

import typer

from stickymoe.config.packaged_files import list_packaged_files
from stickymoe.errors import UsageError


def print_packaged_file(
    name: Annotated[str | None, typer.Argument(help="Without it, list the names.")] = None,
) -> None:
    """Print a scenario, the systemd unit or the alert rules."""
    paths = list_packaged_files()
    if name is None:
        typer.echo("\n".join(paths))
    elif name in paths:
        typer.echo(paths[name].read_bytes(), nl=False)
    else:
        raise UsageError(f"unknown name {name!r}; expected one of {', '.join(paths)}")
