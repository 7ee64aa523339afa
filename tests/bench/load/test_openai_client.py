from stickymoe.bench.load.openai_client import stream_reply
from stickymoe.schema import TurnRequest
from tests.support.dialogue_cluster import cluster  # noqa: F401


async def test_a_checkpoints_chat_tokens_are_counted_by_the_server(cluster):  # noqa: F811
    events, request = [], TurnRequest(message="hello", system="Be brief.", max_tokens=9)
    unusable_tokenizer = object()
    reply = await stream_reply(
        cluster.nodes[0].client, "chat", unusable_tokenizer, [], request, events.append
    )
    assert sum(event.token_count for event in events) == reply.usage.completion_tokens == 9
    assert "".join(event.text for event in events) == reply.text
