"""Reads server-sent events with their ids, which `stickymoe.client` does not expose."""

import json
from typing import NamedTuple


class Event(NamedTuple):
    name: str
    id: int | None
    data: dict


async def read_events(node, method, path, body=None, last_event_id=None, key="alice"):
    """Return the status, and the events or the error body."""
    headers = {"Authorization": f"Bearer {key}"}
    if last_event_id is not None:
        headers["Last-Event-ID"] = str(last_event_id)
    session = node.client._session
    async with session.request(method, node.url + path, json=body, headers=headers) as response:
        if response.content_type != "text/event-stream":
            return response.status, await response.json()
        blocks = (await response.text()).split("\n\n")
    fields = [dict(line.split(": ", 1) for line in block.splitlines()) for block in blocks]
    return 200, [
        Event(
            item.get("event"), int(item["id"]) if "id" in item else None, json.loads(item["data"])
        )
        for item in fields
        if item.get("data", "[DONE]") != "[DONE]"
    ]


def join_text(events):
    return "".join(event.data["text"] for event in events if event.name == "token")
