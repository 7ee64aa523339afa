"""Times first turns, listing and erasure as one end user's dialogues grow in number.

    python benchmarks/end_users.py stickymoe-data/cluster.json

Every node writes to the same end user's index at once, which is the worst case for contention.
"""

import argparse
import asyncio
import secrets
import statistics
import time
from pathlib import Path

from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import PageQuery, TurnRequest

TIMEOUT_S = 600
SAMPLE_COUNT = 15


async def measure_first_turn(client, user):
    """Return the milliseconds to the first token, and from the last token to the end."""
    request = TurnRequest(message="hello", max_tokens=4, ignore_eos=True, user=user)
    times_s = [time.monotonic()]
    await client.put_turn(
        secrets.token_hex(8), 0, request, lambda _: times_s.append(time.monotonic())
    )
    return 1e3 * (times_s[1] - times_s[0]), 1e3 * (time.monotonic() - times_s[-1])


async def measure_user(session, cluster, dialogue_count, stream_count):
    user, errors = secrets.token_hex(8), []
    urls = [node.url for node in cluster.nodes]
    request = TurnRequest(message="hello", max_tokens=1, user=user)

    async def create_dialogues(index):
        client = ClusterClient(session, [urls[index % len(urls)]], cluster.api_key)
        for _ in range(index, dialogue_count, stream_count):
            await client.put_turn(secrets.token_hex(8), 0, request, on_retry=errors.append)

    start_s = time.monotonic()
    await asyncio.gather(*map(create_dialogues, range(stream_count)))
    print(f"{dialogue_count} dialogues: {time.monotonic() - start_s:.2f} s, {len(errors)} retries")
    client = NodeClient(session, urls[0], cluster.api_key, TIMEOUT_S)
    samples = {None: [], user: []}
    for sample_user in [None, user] * SAMPLE_COUNT:
        samples[sample_user].append(await measure_first_turn(client, sample_user))
    for label, rows in zip(("without", "with"), samples.values(), strict=True):
        first_ms, end_ms = map(statistics.median, zip(*rows, strict=True))
        print(f"  {label} user: first token {first_ms:.0f} ms, last token to end {end_ms:.0f} ms")
    start_s = time.monotonic()
    page = await client.list_dialogues(PageQuery(user))
    listed_count = len(page.data)
    while page.has_more:
        page = await client.list_dialogues(PageQuery(user, after=page.next_cursor))
        listed_count += len(page.data)
    assert listed_count == dialogue_count + SAMPLE_COUNT
    print(f"  all pages: {time.monotonic() - start_s:.2f} s")
    for label in ("erasure", "repeated erasure"):
        start_s = time.monotonic()
        await client.erase_dialogues(user)
        print(f"  {label}: {time.monotonic() - start_s:.2f} s", flush=True)
    assert not (await client.list_dialogues(PageQuery(user))).data


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--dialogues", type=int, nargs="+", default=[20, 200, 2000])
    parser.add_argument("--streams", type=int, default=28)
    options = parser.parse_args()
    cluster = load_cluster_file(options.cluster)
    async with create_session() as session:
        for dialogue_count in options.dialogues:
            await measure_user(session, cluster, dialogue_count, options.streams)


if __name__ == "__main__":
    asyncio.run(main())
