"""Registers the subcommands and turns usage and system errors into one line on stderr."""

import sys
from importlib import metadata
from typing import Annotated

import typer

from stickymoe.cli import (
    backup,
    bench,
    chat,
    demo,
    drain,
    init,
    keys,
    plan,
    prepare,
    rebalance,
    recover,
    reference,
    serve,
    show,
    status,
    tokenizer,
    up,
    upgrade,
)
from stickymoe.cluster.process import set_parent_death_signal
from stickymoe.errors import UsageError

USAGE_EXIT_CODE = 2

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.command("demo")(demo.run_demo)
app.command("up")(up.run_cluster)
app.command("chat")(chat.run_chat)
app.command("reference")(reference.run_reference)
app.command("status")(status.print_status)
app.command("init")(init.initialize_cluster)
app.command("plan")(plan.print_plan)
app.command("prepare")(prepare.prepare_model)
app.command("show")(show.print_packaged_file)
app.command("serve")(serve.serve_node)
app.command("drain")(drain.drain_site)
app.command("rebalance")(rebalance.run_rebalance)
app.command("recover")(recover.run_recovery)
app.command("backup")(backup.run_backup)
app.command("restore")(backup.run_restore)
app.command("upgrade")(upgrade.run_upgrade)
app.command("bench")(bench.run_bench)
app.command("capacity")(bench.search_capacity)
app.command("bench-merge")(bench.merge_shard_files)
app.command("export-tokenizer")(tokenizer.export_tokenizer)
app.add_typer(keys.app, name="keys")


def print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"stickymoe {metadata.version('stickymoe')}")
        raise typer.Exit


@app.callback()
def describe_program(
    _version: Annotated[
        bool, typer.Option("--version", callback=print_version, help="Print the version and exit.")
    ] = False,
) -> None:
    """Multi-turn chat on a mixture-of-experts model spread over edge and cloud sites."""


def main() -> None:
    set_parent_death_signal()
    try:
        app(prog_name="stickymoe")
    except (UsageError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(USAGE_EXIT_CODE)
