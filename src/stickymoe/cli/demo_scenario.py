"""The dialogues, the fault and the verification of `stickymoe demo`."""

import asyncio
import itertools
import statistics
import time
from collections.abc import Sequence

import msgspec
from rich.console import Console
from rich.live import Live
from rich.table import Column, Table
from rich.text import Text

from stickymoe.client import ClusterClient, create_session
from stickymoe.cluster.local import LocalCluster
from stickymoe.cluster.process import build_command, run_child
from stickymoe.schema import CompleteEvent, TokenEvent, TurnRequest

TOPICS = ("tides", "volcanoes", "glaciers", "comets")
MESSAGE_TEMPLATES = (
    "Tell me about {topic}.",
    "How do they form?",
    "Which one is the most famous?",
    "What was my first question?",
)
FAULT_TURN_INDEX = 2
TOKENS_BEFORE_FAULT = 5
MAX_REPLY_TOKENS = 48


class StreamedTurn:
    """One turn as its client observes it. Times count from the first attempt."""

    result: CompleteEvent

    def __init__(self, dialogue_id: str, index: int) -> None:
        self.dialogue_id = dialogue_id
        self.index = index
        self.text = ""
        self.token_times_ms: list[float] = []
        self.retry_count = 0
        self.fault_trigger = asyncio.Event()
        self._start_time = time.monotonic()

    async def stream_reply(self, client: ClusterClient) -> None:
        message = MESSAGE_TEMPLATES[self.index].format(topic=self.dialogue_id)
        seed = TOPICS.index(self.dialogue_id)
        request = TurnRequest(message=message, max_tokens=MAX_REPLY_TOKENS, seed=seed)
        try:
            self.result = await client.put_turn(
                self.dialogue_id, self.index, request, self._add_token, self._restart_reply
            )
        finally:
            self.fault_trigger.set()

    def _add_token(self, event: TokenEvent) -> None:
        self.text += event.text
        self.token_times_ms += [1000 * (time.monotonic() - self._start_time)] * event.token_count
        if len(self.token_times_ms) >= TOKENS_BEFORE_FAULT:
            self.fault_trigger.set()

    def _restart_reply(self, _error: Exception) -> None:
        self.text, self.token_times_ms = "", []
        self.retry_count += 1


class DemoScenario:
    """Runs one dialogue per topic, each through a different entry node."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._console = Console(highlight=False)
        self._turns: list[StreamedTurn] = []

    async def run_scenario(self) -> bool:
        """Return whether every streamed reply is saved and equals the reference."""
        urls = [node.url for node in self._cluster.nodes.values()]
        api_key = self._cluster.description.api_key
        async with create_session() as session:
            clients = [
                ClusterClient(session, urls[offset:] + urls[:offset], api_key)
                for offset in range(len(TOPICS))
            ]
            for index in range(len(MESSAGE_TEMPLATES)):
                await self._stream_turns(clients, index)
            self._console.print()
            self._console.print(_render_timings(self._turns))
            return await self._verify_replies(clients[0])

    async def _stream_turns(self, clients: Sequence[ClusterClient], index: int) -> None:
        message = MESSAGE_TEMPLATES[index].format(topic="<topic>")
        self._console.print(f"\nTurn {index}: {message}", style="bold")
        turns = [StreamedTurn(topic, index) for topic in TOPICS]
        with Live(
            console=self._console, get_renderable=lambda: _render_replies(turns), transient=True
        ):
            streams = asyncio.gather(*map(StreamedTurn.stream_reply, turns, clients))
            if index == FAULT_TURN_INDEX:
                await turns[0].fault_trigger.wait()
                self._kill_home(self._turns[-len(TOPICS)])
            await streams
        self._console.print(_render_replies(turns))
        self._turns += turns

    def _kill_home(self, previous_turn: StreamedTurn) -> None:
        site = previous_turn.result.home
        self._cluster.kill_nodes(self._cluster.get_node_names(site))
        self._console.print(f"Killed {site}, the home of {previous_turn.dialogue_id}", style="red")

    async def _verify_replies(self, client: ClusterClient) -> bool:
        dialogues = {topic: await client.get_dialogue(topic) for topic in TOPICS}
        for topic, dialogue in dialogues.items():
            streamed_replies = [turn.text for turn in self._turns if turn.dialogue_id == topic]
            if [turn.reply for turn in dialogue.turns] != streamed_replies:
                self._console.print(f"FAILED: saved and streamed replies of {topic} differ")
                return False
        self._console.print("\nRecomputing every reply in one process with the NumPy reference")
        history_file = self._cluster.directory.root / "dialogues.jsonl"
        history_file.write_bytes(msgspec.json.Encoder().encode_lines(dialogues.values()))
        command = build_command("reference", "--verify", "--backend", "numpy", str(history_file))
        with history_file.with_suffix(".out").open("wb") as output:
            if run_child([*command, "--model", self._cluster.description.model], output) != 0:
                self._console.print("FAILED: the replies differ from the reference")
                return False
        summary = f"All {len(self._turns)} replies are saved and equal the reference"
        self._console.print(summary, style="green")
        return True


def _render_replies(turns: Sequence[StreamedTurn]) -> Table:
    table = Table.grid(Column(style="cyan"), Column(overflow="fold"), padding=(0, 2))
    for turn in turns:
        table.add_row(f"  {turn.dialogue_id}", Text(turn.text))
    return table


def _render_timings(turns: Sequence[StreamedTurn]) -> Table:
    headings = ("cached", "first token", "median gap", "retries")
    numeric_columns = (Column(heading, justify="right") for heading in headings)
    table = Table("dialogue", "turn", "home", *numeric_columns, box=None)
    for turn in sorted(turns, key=lambda turn: TOPICS.index(turn.dialogue_id)):
        times_ms, usage = turn.token_times_ms, turn.result.usage
        gaps_ms = [later - earlier for earlier, later in itertools.pairwise(times_ms)]
        table.add_row(
            turn.dialogue_id,
            str(turn.index),
            turn.result.home,
            f"{usage.cached_tokens}/{usage.prompt_tokens}",
            f"{times_ms[0]:.0f} ms" if times_ms else "-",
            f"{statistics.median(gaps_ms):.0f} ms" if gaps_ms else "-",
            str(turn.retry_count),
        )
    return table
