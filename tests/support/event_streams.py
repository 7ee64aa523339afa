"""Reads server-sent events with their ids, which `stickymoe.client` does not expose."""

import json
from typing import NamedTuple

from stickymoe.api.turn_stream import compute_follower_id_suffix
from stickymoe.client import EventCursor
from stickymoe.model.chat_input import to_chat_input


class Event(NamedTuple):
    name: str
    id: int | str | None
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
        Event(item.get("event"), _parse_id(item.get("id")), json.loads(item["data"]))
        for item in fields
        if item.get("data", "[DONE]") != "[DONE]"
    ]


def _parse_id(value):
    return int(value) if value and value.isdecimal() else value


def create_follower_cursor(request, token_count):
    """Return the cursor of a follower that has received `token_count` tokens of `request`."""
    return EventCursor(f"{token_count}{compute_follower_id_suffix(to_chat_input(request))}")


def join_text(events):
    return "".join(event.data["text"] for event in events if event.name == "token")
