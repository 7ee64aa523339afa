"""On a real cluster, a cancelled turn equals the same request with a lower `max_tokens`."""

import asyncio

from msgspec.structs import replace

from stickymoe.errors import TurnConflictError
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.waiting import wait_until

REQUEST = TurnRequest(message="hello", max_tokens=20_000, ignore_eos=True, stop=("never sampled",))


async def cancel_and_continue(client, state, keep_tokens):
    dialogue_id, events = f"{state}-{keep_tokens}", []
    if state != "new":
        turn = asyncio.create_task(client.put_turn(dialogue_id, 0, REQUEST, events.append))
        await wait_until(lambda: sum(event.token_count for event in events) >= 10)
        if state == "disconnected":
            turn.cancel()
            await asyncio.wait([turn])
    saved = await client.cancel_turn(dialogue_id, 0, REQUEST, keep_tokens)
    if state == "running":
        (outcome,) = await asyncio.gather(turn, return_exceptions=True)
        assert isinstance(outcome, TurnConflictError) or outcome.reply == saved.reply
    control_request = replace(REQUEST, max_tokens=keep_tokens)
    control = await client.put_turn(f"control-{dialogue_id}", 0, control_request)
    assert (saved.reply, saved.state_digest) == (control.reply, control.state_digest)
    assert (saved.finish_reason, saved.usage.completion_tokens) == ("cancelled", keep_tokens)
    await client.put_turn(dialogue_id, 1, TurnRequest(message="next", max_tokens=4))
    return await client.get_dialogue(dialogue_id)


async def test_cancelled_turns_equal_shorter_requests_and_the_reference(tmp_path):
    with run_cluster(tmp_path) as cluster:
        async with cluster.connect() as client:
            dialogues = [
                await cancel_and_continue(client, state, keep_tokens)
                for state in ("new", "running", "disconnected")
                for keep_tokens in (1, 9, 60)
            ]
    assert_equal_to_reference(dialogues)
