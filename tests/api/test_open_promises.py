"""Expected failures: documented behaviour that the API does not yet have."""

import pytest

from tests.support.openai_clients import TurnSender

KEEPS_COPY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/erasure-misses-branch.md"
)


@pytest.mark.parametrize(
    "fields",
    [
        pytest.param({"user": "ben"}, marks=KEEPS_COPY),
        {},
        {"user": "ann", "safety_identifier": "ben"},
    ],
)
async def test_erasure_reaches_the_copy_in_a_branch_of_another_end_user(cluster, fields):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "private text", user="ann")
    branch = await sender.send(node, "next", previous_response_id=first.id, **fields)
    url, headers = f"{node.url}/v1/dialogues", {"Authorization": "Bearer alice"}
    async with cluster.session.delete(f"{url}?user=ann", headers=headers) as response:
        response.raise_for_status()
    async with cluster.session.get(f"{url}/{branch.dialogue_id}", headers=headers) as response:
        assert "private text" not in await response.text()
