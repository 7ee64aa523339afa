"""Dialogues with a given home, under the default selection policy."""

import asyncio


async def create_dialogue_at(client, site, request):
    """Return the id and turn 0 of a new dialogue whose home is the client's entry `site`.

    An entry node chooses another home while it misses its forecast, or while the CPU time of its
    start keeps its mean utilization above the others'.
    """
    for dialogue_id in map(str, range(100)):
        if (turn := await client.put_turn(dialogue_id, 0, request)).home == site:
            return dialogue_id, turn
        await asyncio.sleep(1)
    raise AssertionError(f"no dialogue has its home at site={site}")
