"""Counts the log operations and stored bytes of a conversation, through each API.

    python -m benchmarks.conversation_cost

Three nodes run in this process with fake engines, so the counts are exact and no time is measured.
"""

import asyncio
import itertools
import pydoc_data.topics
import random
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

from stickymoe.turn_log.service import DialogueLog
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender, build_messages

TURN_COUNT, MESSAGE_BYTES, REPLY_BYTES = 12, 650, 256
# Lets writes that follow a reply end.
SETTLE_TIME_S = 1.0
CASES = ("dialogue", "chat", "chat+user", "chat+user+key", "responses")
# English prose that every Python installation has.
ENGLISH = " ".join(pydoc_data.topics.topics["types"].split()).encode("ascii", "ignore").decode()


def create_text(is_english: bool, offset: int, length: int) -> str:
    if is_english:
        return ENGLISH[offset : offset + length]
    return "".join(chr(random.randrange(33, 127)) for _ in range(length))


async def run_conversation(cluster: Any, case: str, is_english: bool) -> None:
    texts: list[str] = []
    previous_id, name = None, f"{case.replace('+', '-')}-{is_english}"
    for index, node in zip(range(TURN_COUNT), itertools.cycle(cluster.nodes)):
        offset = index * (MESSAGE_BYTES + REPLY_BYTES)
        message = name + create_text(is_english, offset, MESSAGE_BYTES)
        reply = create_text(is_english, offset + MESSAGE_BYTES, REPLY_BYTES)
        cluster.configure_engines(forced_reply=reply.encode())
        if case == "dialogue":
            await node.put_turn(name, index, message, max_tokens=REPLY_BYTES)
        elif case == "responses":
            sender = TurnSender("responses", is_streamed=True)
            response = await sender.send(
                node, message, REPLY_BYTES, previous_response_id=previous_id
            )
            previous_id = response.id
        else:
            headers = {"Idempotency-Key": f"{name}-{index}"} if "key" in case else None
            user = name if "user" in case else None
            messages = build_messages(*texts, message)
            await TurnSender("chat", True).send(node, messages, REPLY_BYTES, headers, user=user)
        texts += [message, reply]
    await asyncio.sleep(SETTLE_TIME_S)


async def main() -> None:
    operations, stored_bytes = Counter[str](), Counter[str]()
    update_view = DialogueLog._update_view

    async def count_operation(view: DialogueLog, operation: Any) -> bool:
        key = view._proposer._key
        operations[key] += 1
        result = await update_view(view, operation)
        stored_bytes[key] = max(stored_bytes[key], sum(map(len, view.payloads)))
        return result

    print("| API | Text | Operations per turn | Logs | Payload bytes | Of index records |")
    print("| --- | --- | --- | --- | --- | --- |")
    with tempfile.TemporaryDirectory() as root:
        async with run_dialogue_cluster(Path(root), create_topology(3)) as cluster:
            with patch.object(DialogueLog, "_update_view", count_operation):
                for is_english, case in itertools.product((False, True), CASES):
                    operations.clear()
                    stored_bytes.clear()
                    await run_conversation(cluster, case, is_english)
                    index_bytes = sum(size for key, size in stored_bytes.items() if "#" in key)
                    print(
                        f"| {case} | {'English' if is_english else 'random'} "
                        f"| {operations.total() / TURN_COUNT:.1f} | {len(+stored_bytes)} "
                        f"| {stored_bytes.total():,} | {index_bytes:,} |"
                    )


if __name__ == "__main__":
    asyncio.run(main())
