"""The archives of data directories that each release wrote, and of the requests that it served.

    recording.json               a `Recording`
    STATE/manifest.json          for each of `STATES`
    STATE/nodes/NAME/data/

An archive has no configuration and no keys: provisioning the extracted directory creates new ones.
"""

import asyncio
import itertools
import json
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stickymoe.client import create_session
from tests.support.cluster import TIMEOUT_S
from tests.support.configs import create_topology

RELEASES = ("4ef07f7", "5d0fafb", "8a7cc97")
RELEASES_WITH_END_USERS = RELEASES[1:]
END_USERS = ("ann", "bob", "cyd", "dee")
ERASED_END_USER = "eve"
RECORDING_NAME = "recording.json"
# The last two were stopped after the first and second map version of `--retire RETIRING_SITE`.
STATES = ("balanced", "retire-step-1", "retire-step-2")
SITE_NUMBERS = (2, 3, 4, 5)
RETIRING_SITE = "edge-2"
SECOND_TENANT = "second"
CHAT_PATH = "/v1/chat/completions"
RESPONSES_PATH = "/v1/responses"
# Every message starts with one of these.
LIVE_MARKER = "[live]"
DELETED_MARKER = "[deleted]"


class Request(msgspec.Struct):
    method: str
    path: str
    body: dict | None = None
    tenant: str = "default"
    idempotency_key: str = ""


class Call(msgspec.Struct):
    """A request and its response. `dialogue_id` and `index` are the OpenAI position headers."""

    request: Request
    status: int
    body: dict | None
    dialogue_id: str
    index: int

    @property
    def reply(self):
        if "choices" in self.body:
            return self.body["choices"][0]["message"]["content"]
        if "output" in self.body:
            return self.body["output"][0]["content"][0]["text"]
        return self.body["reply"]


class Recording(msgspec.Struct):
    """`reads` has the last GET of every dialogue, which for a deleted one is a 404.

    `listings` has the last list of each end user's dialogues. `authority_id` names the certificate
    authority to which logs of format 2 are bound.
    """

    live_turns: list[Call] = []
    deleted_turns: list[Call] = []
    reads: list[Call] = []
    listings: list[Call] = []
    authority_id: str = ""


def get_archive_path(release):
    return Path(__file__).with_name("data") / f"{release}.tar.xz"


def create_site_topology(site_numbers=SITE_NUMBERS):
    topology = create_topology(5, log_shards=1024)
    return replace(topology, sites=tuple(topology.sites[number - 1] for number in site_numbers))


class Sender:
    """Sends plain JSON to `urls` in rotation, so it works with any release."""

    def __init__(self, urls, api_keys):
        self._urls = itertools.cycle(urls)
        self._api_keys = api_keys

    async def send_request(self, request):
        """Retries 429 and 503."""
        headers = {"Authorization": f"Bearer {self._api_keys[request.tenant]}"}
        if request.idempotency_key:
            headers["Idempotency-Key"] = request.idempotency_key
        async with asyncio.timeout(TIMEOUT_S), create_session() as session:
            while True:
                url = next(self._urls) + request.path
                response = await session.request(
                    request.method, url, json=request.body, headers=headers
                )
                body = await _read_body(response)
                if response.status not in (429, 503):
                    break
                await asyncio.sleep(0.1)
        dialogue_id = response.headers.get("X-Dialogue-Id", "")
        index = int(response.headers.get("X-Turn-Index", 0))
        return Call(request, response.status, body, dialogue_id, index)


async def _read_body(response):
    """Return the JSON body, or the unstreamed equivalent of a complete OpenAI stream."""
    if response.content_type != "text/event-stream":
        return await response.json(content_type=None)
    lines = (await response.text()).split("\n")
    events = [json.loads(line[len("data: ") :]) for line in lines if line.startswith("data: {")]
    if "response" in events[-1]:
        return events[-1]["response"]
    assert events[-1]["choices"][0]["finish_reason"], events[-1]
    content = "".join(event["choices"][0]["delta"].get("content") or "" for event in events)
    return {"choices": [{"message": {"content": content}}]}
