import pytest
from msgspec.structs import replace

from stickymoe.bench.conversations import Conversation, Reply, check_reply
from stickymoe.schema import Exchange, Turn, TurnInput, Usage


def create_reply(message, text, saved_index=0):
    request = TurnInput(message=message, max_tokens=2, seed=7)
    return Reply(request, text, Usage(9, 0, len(text)), "response", "id", saved_index)


FIRST = Turn(message="m0", reply="r0", max_tokens=2, seed=7)
SECOND = replace(FIRST, message="m1", reply="r1")
COPY = replace(SECOND, history=(Exchange("m0", "r0"),))


@pytest.mark.parametrize(
    ("reply", "saved_turns", "expected_kinds"),
    [
        (create_reply("m1", "r1"), [COPY], []),
        (create_reply("m1", "r1", saved_index=1), [FIRST, SECOND], []),
        (create_reply("m1", "r1"), [], ["lost"]),
        (create_reply("m1", "r1"), [replace(COPY, seed=8)], ["lost"]),
        (create_reply("m1", "r1"), [replace(COPY, reply="xx")], ["changed"]),
        (create_reply("m1", "r1"), [SECOND], ["changed"]),
        (create_reply("m1", "xx"), [replace(COPY, reply="xx")], ["wrong"]),
        (create_reply("m1", "r"), [replace(COPY, reply="r")], ["wrong", "wrong"]),
    ],
)
def test_a_reply_must_be_saved_with_its_request_and_history(reply, saved_turns, expected_kinds):
    conversation = Conversation([create_reply("m0", "r0"), create_reply("m1", "r1")])
    violations = check_reply(conversation, 1, reply, saved_turns)
    assert [violation.kind for violation in violations] == expected_kinds
