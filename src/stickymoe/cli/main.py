"""Registers the subcommands and turns a UsageError into one line on stderr."""

import sys

import typer

from stickymoe.errors import UsageError

USAGE_EXIT_CODE = 2

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


@app.callback()
def describe_program() -> None:
    """Multi-turn chat on a mixture-of-experts model spread over edge and cloud sites."""


def main() -> None:
    try:
        app(prog_name="stickymoe")
    except UsageError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(USAGE_EXIT_CODE)
