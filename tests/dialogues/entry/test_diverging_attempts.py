"""A stream that has sent a faulty node's tokens must not end with `complete`."""

import pytest

from stickymoe.errors import UnavailableError


@pytest.mark.parametrize("correct_reply", [b"a right reply", b"a w"])
async def test_a_stream_fails_if_its_next_home_does_not_repeat_its_text(cluster, correct_reply):
    home = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    entry = next(node for node in cluster.nodes if node is not home)
    cluster.configure_engines(forced_reply=correct_reply)
    home.engine.forced_reply, home.engine.token_limit = b"a wrong reply", 5
    turn = entry.put_turn("d", 1, max_tokens=13)
    await turn.wait_for_tokens(5)
    await home.stop()
    with pytest.raises(UnavailableError, match="differ"):
        await turn
    assert "".join(event.text for event in turn.events) == "a wro"
    assert (await entry.put_turn("d", 1, max_tokens=13)).reply == correct_reply.decode()
