"""`stickymoe keys`: manages tenants, their keys and their limits."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from stickymoe.cli.options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.keys import KeyEditor, get_key_id, lock_keys
from stickymoe.config.api_keys import LIMIT_NAMES, USER_LIMIT_NAMES
from stickymoe.errors import UsageError

OPTION_NAMES = ("draws_fresh_seeds", "model_aliases", "allowed_origins")

app = typer.Typer(no_args_is_help=True, help="Manage tenants, API keys and per-tenant limits.")


@app.command("add")
def add_key(
    tenant: Annotated[str | None, typer.Argument(help="Created if it does not exist.")] = None,
    is_admin: Annotated[bool, typer.Option("--admin", help="Add an admin key.")] = False,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Create a key and print it. Earlier keys stay valid until they are revoked."""
    if is_admin == (tenant is not None):
        raise UsageError("give either a tenant name or --admin")
    with _edit_keys(data_directory) as editor:
        key = editor.add_admin_key() if tenant is None else editor.add_tenant_key(tenant)
    print(key)


@app.command("revoke")
def revoke_key(
    key_id: Annotated[str, typer.Argument(help="An id from `stickymoe keys list`.")],
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Revoke a key. Its tenant's dialogues are kept."""
    with _edit_keys(data_directory) as editor:
        editor.revoke_key(key_id)


@app.command("limit")
def set_limits(
    tenant: str,
    max_concurrent_turns: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Turns in flight, waiting and duplicate ones too."),
    ] = None,
    max_turns_per_minute: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="The sustained rate, and the largest burst."),
    ] = None,
    max_concurrent_requests: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="Requests of any kind in flight.")
    ] = None,
    max_user_concurrent_turns: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Per end user. A client secret has 4 by default."),
    ] = None,
    max_user_turns_per_minute: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Per end user. A client secret has 60 by default."),
    ] = None,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Set a tenant's limits, which apply per entry node. 0 removes a limit."""
    values = (
        max_concurrent_turns,
        max_turns_per_minute,
        max_concurrent_requests,
        max_user_concurrent_turns,
        max_user_turns_per_minute,
    )
    if all(value is None for value in values):
        raise UsageError("give at least one limit: see `stickymoe keys limit --help`")
    with _edit_keys(data_directory) as editor:
        for limit_name, value in zip(LIMIT_NAMES + USER_LIMIT_NAMES, values, strict=True):
            if value is not None:
                editor.set_field(tenant, limit_name, value or None)


@app.command("set")
def set_options(
    tenant: str,
    draws_fresh_seeds: Annotated[
        bool | None,
        typer.Option("--fresh-seeds/--no-fresh-seeds", help="For OpenAI requests without a seed."),
    ] = None,
    model_aliases: Annotated[
        list[str] | None, typer.Option("--model-alias", help="Another name of the model.")
    ] = None,
    allowed_origins: Annotated[
        list[str] | None,
        typer.Option("--allow-origin", help="For CORS, such as https://example.com or *."),
    ] = None,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Set a tenant's options. Repeat an option for a list, and pass "" to empty it."""
    values = (draws_fresh_seeds, model_aliases, allowed_origins)
    if all(value is None for value in values):
        raise UsageError("give at least one option: see `stickymoe keys set --help`")
    with _edit_keys(data_directory) as editor:
        for name, value in zip(OPTION_NAMES, values, strict=True):
            if value is not None:
                editor.set_field(tenant, name, [] if value == [""] else value)


@app.command("list")
def list_keys(data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY) -> None:
    """List the tenants and the ids of their keys, oldest first."""
    editor = KeyEditor(_open_directory(data_directory))
    print("admin keys:", *map(get_key_id, editor.admin_key_hashes))
    for tenant in editor.tenants.values():
        limits = ", ".join(f"{name}={getattr(tenant, name) or 'unlimited'}" for name in LIMIT_NAMES)
        limits += "".join(
            f", {name}={value}"
            for name in USER_LIMIT_NAMES + OPTION_NAMES
            if (value := getattr(tenant, name))
        )
        print(f"tenant {tenant.name} ({limits}) keys:", *map(get_key_id, tenant.key_hashes))


def _open_directory(root: Path) -> ClusterDirectory:
    directory = ClusterDirectory(root)
    if not directory.secrets_directory.is_dir():
        raise UsageError(f"{root} holds no cluster: pass the --data-dir of `init` or `up`")
    return directory


@contextlib.contextmanager
def _edit_keys(root: Path) -> Iterator[KeyEditor]:
    directory = _open_directory(root)
    with lock_keys(directory):
        editor = KeyEditor(directory)
        yield editor
        unsignalled_names = editor.save_keys()
    if unsignalled_names:
        typer.echo(
            f"{len(unsignalled_names)} nodes are not running from this directory. If they run "
            f"elsewhere, copy {directory.api_keys_file} to each and send it SIGHUP.",
            err=True,
        )
