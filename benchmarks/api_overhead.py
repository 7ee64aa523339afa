"""Compares the CPU per token and the latency of the three APIs on an idle running cluster.

    python benchmarks/api_overhead.py stickymoe-data/cluster.json

The APIs alternate on the same dialogues, which must give the same replies. The default sizes are
the means of the standard workload. CPU is summed over the nodes, less their idle rate.
"""

import argparse
import asyncio
import json
import secrets
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from stickymoe.client import NodeClient, create_session
from stickymoe.config.cluster_file import load_cluster_file

APIS = ("dialogue", "chat", "responses")
TURN_TIMEOUT_S = 300
START_INTERVAL_S = 0.1


@dataclass
class Dialogue:
    api: str
    id: str = field(default_factory=secrets.token_hex)
    user: str = field(default_factory=secrets.token_hex)
    messages: list = field(default_factory=list)
    response_id: str | None = None

    def build_request(self, message, max_tokens):
        """Return the method, path and body of the next turn."""
        if self.api == "dialogue":
            path = f"/v1/dialogues/{self.id}/turns/{len(self.messages) // 2}"
            return "PUT", path, {"message": message, "max_tokens": max_tokens}
        if self.api == "chat":
            messages = [*self.messages, {"role": "user", "content": message}]
            body = {"messages": messages, "max_tokens": max_tokens, "user": self.user}
            return "POST", "/v1/chat/completions", body
        body = {"input": message, "max_output_tokens": max_tokens, "user": self.user}
        return "POST", "/v1/responses", body | {"previous_response_id": self.response_id}

    def extract_text(self, event):
        assert "error" not in event, event
        if self.api == "dialogue":
            return event.get("text")
        if self.api == "chat":
            return event["choices"][0]["delta"].get("content")
        if event["type"] == "response.completed":
            self.response_id = event["response"]["id"]
        return event.get("delta")


async def run_turn(session, url, dialogue, message, max_tokens):
    """Return the milliseconds to the first token, per later token, and to the stream's end."""
    method, path, body = dialogue.build_request(message, max_tokens)
    body |= {"stream": True, "ignore_eos": True}
    reply, token_times_s, start_s = "", [], time.monotonic()
    async with asyncio.timeout(TURN_TIMEOUT_S):
        while (response := await session.request(method, url + path, json=body)).status == 429:
            response.release()
            await asyncio.sleep(int(response.headers["Retry-After"]))
        response.raise_for_status()
        dialogue.id = response.headers.get("X-Dialogue-Id", dialogue.id)
        async for line in response.content:
            if line.startswith(b"data: {") and (
                text := dialogue.extract_text(json.loads(line[6:]))
            ):
                reply += text
                token_times_s.append(time.monotonic())
    dialogue.messages += [
        {"role": "user", "content": message},
        {"role": "assistant", "content": reply},
    ]
    first_s, last_s = token_times_s[0], token_times_s[-1]
    gap_s = (last_s - first_s) / max(1, max_tokens - 1)
    return 1e3 * np.array([first_s - start_s, gap_s, time.monotonic() - last_s])


async def read_clocks(session, cluster):
    """Return the nodes' process and event-loop CPU seconds, and the wall time."""
    admins = [NodeClient(session, node.url, cluster.admin_key) for node in cluster.nodes]
    statuses = await asyncio.gather(*(admin.get_status() for admin in admins))
    names = ("cpu_seconds", "event_loop_cpu_seconds")
    cpu_seconds = [sum(status[name] for status in statuses) for name in names]
    return np.array([*cpu_seconds, time.monotonic()])


async def measure_api(session, cluster, options, api, messages):
    """Print one row, and return the dialogues' messages. `messages` is [turn][dialogue]."""
    urls = [node.url for node in cluster.nodes if node.kind == "edge"]
    dialogues = [Dialogue(api) for _ in range(options.streams)]

    async def run_turns(index, turn_indices, max_tokens):
        await asyncio.sleep(index * START_INTERVAL_S)
        latencies_ms = []
        for turn_index in turn_indices:
            url = urls[(index + turn_index * options.roam) % len(urls)]
            message = messages[turn_index][index]
            latencies_ms.append(await run_turn(session, url, dialogues[index], message, max_tokens))
        return latencies_ms

    await asyncio.gather(*(run_turns(index, [0], 1) for index in range(options.streams)))
    await asyncio.sleep(2)  # The loaded caches are still being written to disk.
    idle_start = await read_clocks(session, cluster)
    await asyncio.sleep(3)
    start = await read_clocks(session, cluster)
    turn_indices = range(1, len(messages))
    latencies_ms = await asyncio.gather(
        *(run_turns(index, turn_indices, options.tokens) for index in range(options.streams))
    )
    busy, idle = await read_clocks(session, cluster) - start, start - idle_start
    token_count = options.streams * options.turns * options.tokens
    cpu_us, event_loop_us, _ = (busy - idle * busy[-1] / idle[-1]) * 1e6 / token_count
    ttft_ms, gap_ms, finish_ms = np.median(latencies_ms, axis=(0, 1))
    print(
        f"{api:10} CPU {cpu_us:5.0f} us/token, event loop {event_loop_us:4.0f}; median first token "
        f"{ttft_ms:4.0f} ms, gap {gap_ms:5.1f} ms, last token to end {finish_ms:3.0f} ms",
        flush=True,
    )
    for dialogue in dialogues:  # Frees the KV memory for the next API.
        await NodeClient(session, urls[0], cluster.api_key).delete_dialogue(dialogue.id)
    return [dialogue.messages for dialogue in dialogues]


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--streams", type=int, default=60)
    parser.add_argument("--history-bytes", type=int, default=5600)
    parser.add_argument("--message-bytes", type=int, default=190)
    parser.add_argument("--tokens", type=int, default=350, help="per reply")
    parser.add_argument("--turns", type=int, default=1, help="measured turns per dialogue")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--roam", action="store_true", help="change the entry node every turn")
    options = parser.parse_args()
    cluster = load_cluster_file(options.cluster)
    sizes = [options.history_bytes] + [options.message_bytes] * options.turns
    async with create_session() as session:
        session.headers["Authorization"] = f"Bearer {cluster.api_key}"
        for _ in range(options.repeats):
            messages = [
                [secrets.token_hex(size // 2) for _ in range(options.streams)] for size in sizes
            ]
            results = [await measure_api(session, cluster, options, api, messages) for api in APIS]
            assert all(result == results[0] for result in results), "the APIs' replies differ"


if __name__ == "__main__":
    asyncio.run(main())
