"""`stickymoe chat`: options of the interactive client."""

import secrets
from typing import Annotated

import typer

from stickymoe.cli import options
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import UsageError
from stickymoe.schema import TurnRequest


def run_chat(
    cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE,
    dialogue_id: Annotated[
        str | None, typer.Option("--dialogue", metavar="ID", help="Resume or create this dialogue.")
    ] = None,
    site: Annotated[str | None, typer.Option(help="The entry site to try first.")] = None,
    api_key: Annotated[
        str | None, typer.Option(envvar="STICKYMOE_API_KEY", help="Overrides cluster.json's key.")
    ] = None,
    system: Annotated[str | None, typer.Option(help="System prompt of a new dialogue.")] = None,
    max_tokens: Annotated[int | None, typer.Option(min=1, show_default="256")] = None,
    temperature: Annotated[float, typer.Option(min=0)] = 1.0,
    seed: Annotated[int, typer.Option(min=0, max=2**64 - 1, metavar="N")] = 0,
) -> None:
    """Chat in the terminal, one message per line. Failed turns are retried at other nodes."""
    from stickymoe.cli.chat_session import ChatSession

    cluster = load_cluster_file(cluster_file)
    sites = sorted({node.site for node in cluster.nodes})
    if site is not None and site not in sites:
        raise UsageError(f"unknown --site {site!r}: expected one of {', '.join(sites)}")
    urls = [node.url for node in sorted(cluster.nodes, key=lambda node: node.site != site)]
    template = TurnRequest(
        message="", system=system, max_tokens=max_tokens, temperature=temperature, seed=seed
    )
    dialogue_id = dialogue_id or f"chat-{secrets.token_hex(6)}"
    api_key = (api_key or cluster.api_key).strip()
    if not api_key.isprintable():
        raise UsageError("--api-key contains a control character")
    ChatSession(urls, api_key, dialogue_id, template).run_prompt_loop()
