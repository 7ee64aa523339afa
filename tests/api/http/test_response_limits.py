"""Responses with large dialogues count against their tenant's bytes in flight."""

import asyncio

import pytest

from stickymoe.api import dialogue_routes
from stickymoe.api.http import request_limiter
from stickymoe.dialogues.storage.records import count_content_bytes
from stickymoe.errors import BusyError
from tests.support.waiting import wait_until

MESSAGE_BYTES = 10_000


async def test_reads_beyond_the_tenants_bytes_get_busy(cluster, monkeypatch):
    node, pending_reads, may_decode = cluster.nodes[0], [], asyncio.Event()
    for key in ("alice", "bob"):
        await node.put_turn("large", 0, "x" * MESSAGE_BYTES, key=key)
    view = node.log.open_dialogue("alice/large")
    await view.read()
    response_bytes = dialogue_routes.RESPONSE_BYTES_PER_STORED_BYTE * count_content_bytes(
        view.payloads
    )
    monkeypatch.setattr(request_limiter, "MAX_TENANT_BODY_BYTES", response_bytes * 3 // 2)
    decode_turns = node.entry.service.decode_turns

    async def hold_first_read(payloads, start_index):
        pending_reads.append(payloads)
        if len(pending_reads) == 1:
            await may_decode.wait()
        return await decode_turns(payloads, start_index)

    monkeypatch.setattr(node.entry.service, "decode_turns", hold_first_read)
    first_read = asyncio.create_task(node.client.get_dialogue("large"))
    await wait_until(lambda: pending_reads)

    with pytest.raises(BusyError, match="bytes in flight"):
        await node.client.get_dialogue("large")
    assert len((await node.connect("bob").get_dialogue("large")).turns) == 1
    may_decode.set()
    assert await first_read == await node.client.get_dialogue("large")
