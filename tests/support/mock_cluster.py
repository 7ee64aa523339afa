"""An in-process imitation of the dialogue API, with programmable delays and defects."""

import asyncio
import contextlib
import time
from dataclasses import dataclass

import msgspec
from aiohttp import web
from aiohttp.test_utils import TestServer

from stickymoe.config.cluster_file import ClusterFile, ClusterNode
from stickymoe.config.files import write_json_file
from stickymoe.errors import NotFoundError, ServiceError, TurnConflictError, TurnOutOfOrderError
from stickymoe.schema import CompleteEvent, Dialogue, TokenEvent, Turn, TurnRequest, Usage

SITES = ("edge-1", "edge-2", "edge-3", "cloud-1")
PROMPT_FRAMING_TOKENS, REPLY_FRAMING_TOKENS = 2, 1


@dataclass
class ReceivedRequest:
    site: str
    dialogue_id: str
    index: int
    body: TurnRequest
    arrival_time: float
    last_event_id: int


class MockCluster:
    """All sites share `dialogues`. `before_turn(request)` may sleep, or raise a ServiceError."""

    def __init__(self, cluster_path):
        self.cluster_path = cluster_path
        self.dialogues = {}
        self.requests = []
        self.token_gap_s = 0.0
        self.before_turn = None
        self.status_overrides = {}

    def create_application(self, site):
        async def put_turn(request):
            body = msgspec.json.decode(await request.read(), type=TurnRequest)
            dialogue_id, index = request.match_info["id"], int(request.match_info["index"])
            offset = int(request.headers.get("Last-Event-ID", 0))
            self.requests.append(
                ReceivedRequest(site, dialogue_id, index, body, time.monotonic(), offset)
            )
            return await self._stream_turn(request, self.requests[-1])

        application = web.Application(middlewares=[_convert_errors])
        application.router.add_put("/v1/dialogues/{id}/turns/{index}", put_turn)
        application.router.add_get("/v1/dialogues/{id}", self._get_dialogue)
        application.router.add_get("/admin/status", self._get_status)
        application.router.add_get("/admin/cluster", self._get_cluster)
        return application

    async def _get_cluster(self, request):
        return web.json_response({"nodes": [{"name": site, "cores": 1} for site in SITES]})

    async def _stream_turn(self, request, received):
        if self.before_turn is not None:
            await self.before_turn(received)
        body, index = received.body, received.index
        reply = chr(ord("a") + body.seed % 26) * body.max_tokens
        outputs = {"index": index, "reply": reply, "finish_reason": "length", "state_digest": "0"}
        turn = msgspec.convert(msgspec.to_builtins(body) | outputs, Turn)
        turns = self.dialogues.setdefault(received.dialogue_id, [])
        if index > len(turns):
            raise TurnOutOfOrderError(f"index={index}")
        if turns[index : index + 1] not in ([], [turn]):
            raise TurnConflictError(f"index={index}")
        response = web.StreamResponse()
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            for character in reply[received.last_event_id :]:
                await response.write(_encode_event("token", TokenEvent(character, 1)))
                await asyncio.sleep(self.token_gap_s)
            if index == len(turns):
                turns.append(turn)
            cached_tokens = count_context_tokens(turns[:index])
            prompt_tokens = cached_tokens + len(body.message) + PROMPT_FRAMING_TOKENS
            usage = Usage(prompt_tokens, cached_tokens, len(reply))
            event = CompleteEvent(**outputs, home=received.site, saved_on=SITES[:2], usage=usage)
            await response.write(_encode_event("complete", event))
        return response

    async def _get_dialogue(self, request):
        dialogue_id = request.match_info["id"]
        if not self.dialogues.get(dialogue_id):
            raise NotFoundError(dialogue_id)
        dialogue = Dialogue(dialogue_id, "synthetic-small", self.dialogues[dialogue_id])
        return web.Response(body=msgspec.json.encode(dialogue))

    async def _get_status(self, request):
        count = len(self.requests)
        rates = {
            "expert_calls": 4,
            "remote_expert_calls": 3,
            "remote_waits": 20,
            "decode_tokens": 1,
        }
        status = {
            "max_context_tokens": 32_768,
            "cpu_seconds": time.process_time(),
            "cpu_ids": [0],
            "statistics": {name: rate * count for name, rate in rates.items()},
            "routing_counts": [[count] * 20] * 2,
        }
        return web.json_response(status | self.status_overrides)


def count_context_tokens(turns):
    framing_tokens = PROMPT_FRAMING_TOKENS + REPLY_FRAMING_TOKENS
    return sum(len(turn.message) + len(turn.reply) + framing_tokens for turn in turns)


def create_cluster_file(urls_by_site):
    nodes = [
        ClusterNode(name=site, site=site, kind=site[:-2], url=url, core_count=1, cpu_ids=(0,))
        for site, url in urls_by_site.items()
    ]
    return ClusterFile(model="synthetic-small", api_key="key", admin_key="admin", nodes=nodes)


@contextlib.asynccontextmanager
async def run_mock_cluster(directory):
    cluster = MockCluster(directory / "cluster.json")
    async with contextlib.AsyncExitStack() as stack:
        urls_by_site = {}
        for site in SITES:
            server = await stack.enter_async_context(TestServer(cluster.create_application(site)))
            urls_by_site[site] = f"http://{server.host}:{server.port}"
        write_json_file(cluster.cluster_path, create_cluster_file(urls_by_site))
        yield cluster


def _encode_event(name, data):
    return b"event: %b\ndata: %b\n\n" % (name.encode(), msgspec.json.encode(data))


@web.middleware
async def _convert_errors(request, handler):
    try:
        return await handler(request)
    except ServiceError as error:
        body = {"error": {"code": error.code, "message": error.message}}
        return web.json_response(body, status=error.status, headers={"Retry-After": "1"})
