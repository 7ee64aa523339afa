"""Nodes in one event loop, with real HTTP, transport and turn log, and a fake engine."""

import asyncio
import contextlib
import math
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickymoe.capacity.selection import MIN_SATURATION
from stickymoe.client import NodeClient, create_session
from stickymoe.config.api_keys import ApiKeys, Tenant, hash_key
from stickymoe.config.cluster_file import CLUSTER_FILE_NAME, load_cluster_file
from stickymoe.config.files import write_json_file
from stickymoe.dialogues.balancing.balancer import LOAD_TOPIC
from stickymoe.model.chat_input import to_chat_input
from stickymoe.model.prompt import encode_messages
from stickymoe.model.registry import load_model
from stickymoe.model.sampling import SamplingParams
from stickymoe.node_core import Inference, NodeCore
from stickymoe.schema import TurnRequest
from stickymoe.tasks import stop_on_failure
from stickymoe.transport.transport import Transport
from tests.support.channels import EncodingChannel
from tests.support.configs import create_node_configs, create_topology
from tests.support.fake_engine import FakeEngine, compute_reply
from tests.support.waiting import wait_until

MODEL = load_model("synthetic-small")
# Each owner's key equals its name.
API_KEYS = ApiKeys(
    admin_key_hashes=(hash_key("admin"),),
    tenants=(
        Tenant(name="alice", key_hashes=(hash_key("alice"),)),
        Tenant(name="bob", key_hashes=(hash_key("bob"),)),
        Tenant(name="limited", key_hashes=(hash_key("limited"),), max_concurrent_turns=1),
        Tenant(name="metered", key_hashes=(hash_key("metered"),), max_turns_per_minute=1),
        Tenant(name="serial", key_hashes=(hash_key("serial"),), max_concurrent_requests=1),
    ),
)


class StreamedTurn:
    """A request in progress. Await it for the `complete` event."""

    def __init__(self, client, dialogue_id, index, request):
        self.events = []
        self._is_streamed = request.stream
        self.task = asyncio.create_task(
            client.put_turn(dialogue_id, index, request, self.events.append)
        )

    @property
    def token_count(self):
        return sum(event.token_count for event in self.events)

    async def wait_for_tokens(self, token_count):
        await wait_until(lambda: self.token_count >= token_count or self.task.done())
        assert self.token_count == token_count, self.task.result()

    def __await__(self):
        complete = yield from self.task.__await__()
        if self._is_streamed:
            assert "".join(event.text for event in self.events) == complete.reply
            assert self.token_count == complete.usage.completion_tokens
        return complete


class FakeCopier:
    def __init__(self, node, cluster):
        self._node, self._cluster = node, cluster

    async def send_cache(
        self, peer, key, is_standby=False, sufficient_count=math.inf, is_mirror=False
    ):
        target = self._find_node(peer)
        if target.caches.count_tokens(key) >= sufficient_count:
            return True
        target.caches.set_standby(key, is_standby)
        return self._copy_cache(self._node, target, key)

    async def fetch_cache(self, peer, key, max_token_count=math.inf):
        if self._find_node(peer).caches.count_tokens(key) > max_token_count:
            return False
        if is_copied := self._copy_cache(self._find_node(peer), self._node, key):
            self._node.caches.set_standby(key, False)
        return is_copied

    def _find_node(self, name):
        return next(node for node in self._cluster.nodes if node.config.name == name)

    def _copy_cache(self, source, target, key):
        if has_cache := source.is_running and key in source.engine.caches:
            target.engine.caches[key] = list(source.engine.caches[key])
            target.caches.histories[key] = source.caches.histories.get(key)
        return has_cache


class FakeLocalCaches:
    def __init__(self, engine):
        self.standby_keys = engine.standby_keys
        self.idle_times_s, self.histories = {}, {}
        self._engine = engine

    def subscribe_keys(self, on_added, on_removed):
        self._engine.caches.on_added, self._engine.caches.on_removed = on_added, on_removed

    def count_tokens(self, key):
        return len(self._engine.caches.get(key, ()))

    def has_primary_cache(self, key):
        return key in self._engine.caches and key not in self.standby_keys

    def list_primary_keys(self):
        return list(filter(self.has_primary_cache, self._engine.caches))

    def list_standby_keys(self):
        return list(self.standby_keys & self._engine.caches.keys())

    def mark_used(self, key, idle_s=0.0):
        self.idle_times_s[key] = idle_s

    def set_history(self, key, turn_count, history_ids):
        self.histories[key] = {turn_count: history_ids}

    def get_history(self, key, turn_count):
        return ((self.count_tokens(key) and self.histories.get(key)) or {}).get(turn_count)

    def set_standby(self, key, is_standby):
        (self.standby_keys.add if is_standby else self.standby_keys.discard)(key)


class DialogueNode:
    channel_type = EncodingChannel

    def __init__(self, config, cluster):
        self.config = config
        self.site = config.address.site
        self.url = f"http://{config.address.host}:{config.address.http_port}"
        self.forecast = SimpleNamespace(
            needs_prefill_peers=False, meets_slo=True, cohort_token_gap_s=0.07
        )
        self.is_running = False
        self.clock_offset_s = 0.0
        self._cluster = cluster
        self.client = self.connect("alice")
        self.admin = self.connect("admin")
        write_json_file(config.api_keys_file, API_KEYS)

    def connect(self, key):
        return NodeClient(self._cluster.session, self.url, key)

    def configure_tenant(self, **fields):
        """Change fields of the tenant `alice` at this node."""
        tenants = (replace(API_KEYS.tenants[0], **fields), *API_KEYS.tenants[1:])
        write_json_file(self.config.api_keys_file, replace(API_KEYS, tenants=tenants))
        self.key_store.reload_keys()

    async def send_json(self, method, path, body=None, key="alice", headers=()):
        """Return the status, the headers and the text of the response."""
        headers = {"Authorization": f"Bearer {key}", **dict(headers)}
        request = self._cluster.session.request(method, self.url + path, json=body, headers=headers)
        async with request as response:
            return SimpleNamespace(
                status=response.status, headers=response.headers, text=await response.text()
            )

    def put_turn(self, dialogue_id, index, message="hello", key="alice", **fields):
        request = TurnRequest(message=message, **({"max_tokens": 12} | fields))
        return StreamedTurn(self.connect(key), dialogue_id, index, request)

    def read_clock(self):
        return time.time() + self.clock_offset_s

    def is_ready(self):
        return self.forecast is not None

    def get_status(self, includes_routing_counts, entries):
        return self.dialogues.get_status()

    def set_isolated(self, is_isolated):
        sites = [node.site for node in self._cluster.nodes if node is not self]
        self.transport.set_blocked_sites(sites if is_isolated else [])

    async def start(self, recovered_caches=(), entry_processes=None):
        self.engine = FakeEngine()
        self.caches = FakeLocalCaches(self.engine)
        self.copier = FakeCopier(self, self._cluster)
        link_states = entry_processes and entry_processes.link_states
        timeouts = self._cluster.timeouts
        self.transport = Transport(self.config, MODEL.fingerprint, link_states, timeouts)
        inference = Inference(self.engine, lambda: self.forecast, self.copier, self.caches)
        self._core = core = NodeCore(
            MODEL, self.transport, lambda _: inference, self, self.read_clock, is_joining=False
        )
        self.membership, self.log = core.membership, core.turn_log
        self.dialogues, self.entries = core.dialogues, core.entries
        self.engine.caches.update(recovered_caches)
        if entry_processes:
            await self.entries.add_processes(entry_processes.sockets, MODEL.fingerprint)
        else:
            entry = self.entries.add_local_entry(MODEL, self.channel_type)
            self.entry, self.server, self.key_store = entry.dialogues, entry.server, entry.key_store
        self._exit_stack = contextlib.AsyncExitStack()
        services = (self.transport, self.membership, self.log)
        await core.start_services(services, self._exit_stack, asyncio.Event())
        await self.entries.start_listening()
        self.is_running = True

    async def stop(self, is_graceful=False):
        """Without `is_graceful`, peers lose their connections at once, as in a crash."""
        if not self.is_running:
            return
        if not is_graceful:
            self.is_running = False
            await self.transport.close()
            self.engine.token_limit = math.inf
        await self.entries.finish_turns()
        await self.entries.close()
        self.is_running = False
        async with self._exit_stack:
            self._core.raise_background_error()


class DialogueCluster:
    def __init__(self, configs, session, timeouts):
        self.session, self.timeouts = session, timeouts
        self.nodes = [DialogueNode(config, self) for config in configs]

    def get_node(self, site):
        return next(node for node in self.nodes if node.site == site)

    def get_mirror(self, key, home):
        name = home.dialogues.balancer.get_mirror(key, home.config.name)
        return next(node for node in self.nodes if node.config.name == name)

    def configure_engines(self, **attributes):
        for node in self.nodes:
            vars(node.engine).update(attributes)

    def count_generations(self):
        return sum(len(node.engine.requests) for node in self.nodes)

    async def wait_until_idle(self):
        await wait_until(
            lambda: (
                not any(
                    node.engine.running_count or node.dialogues.home.running_turn_count
                    for node in self.nodes
                )
            )
        )

    async def wait_until_converged(self):
        """Wait until every node has caught up, and has every node's current load report."""

        def is_current(observer, node):
            report = observer.membership.get_value(LOAD_TOPIC, node.config.name)
            return (
                observer.membership.is_alive(node.config.name)
                and not node.log.catching_up_shards
                and report == node.dialogues.balancer.report
                and report.has_expert_coverage
                and report.meets_slo == node.forecast.meets_slo
            )

        await wait_until(lambda: all(is_current(a, b) for a in self.nodes for b in self.nodes))


@contextlib.asynccontextmanager
async def run_dialogue_cluster(root, topology=None, timeouts=None):
    async with create_session() as session:
        cluster = DialogueCluster(create_node_configs(root, topology), session, timeouts)
        description = replace(load_cluster_file(root), api_key="alice", admin_key="admin")
        write_json_file(root / CLUSTER_FILE_NAME, description)
        try:
            with stop_on_failure(asyncio.Event(), lambda: True):  # For essential tasks.
                await asyncio.gather(*(node.start() for node in cluster.nodes))
                await cluster.wait_until_converged()
                yield cluster
        finally:
            await session.close()
            await asyncio.gather(*(node.stop() for node in cluster.nodes))


@pytest.fixture
async def cluster(tmp_path, caplog, timeouts):
    """Three sites. Fails the test if a node logs an error, for example from a callback."""
    async with run_dialogue_cluster(tmp_path, create_topology(3), timeouts) as running_cluster:
        yield running_cluster
    assert not [record for record in caplog.get_records("call") if record.levelname == "ERROR"]


async def set_token_gap(cluster, node, token_gap_s):
    node.engine.token_gap_s = token_gap_s
    expected = pytest.approx(max(token_gap_s / 0.11, MIN_SATURATION), rel=0.04)
    for observer in cluster.nodes:
        get_report = observer.dialogues.balancer._get_report
        await wait_until(lambda get=get_report: get(node.config.name).saturation == expected)


async def verify_history(node, dialogue_id, turn_count):
    """Check that the dialogue has `turn_count` turns, each computed from the ones before it."""
    turns = (await node.client.get_dialogue(dialogue_id)).turns
    assert [turn.index for turn in turns] == list(range(turn_count))
    context_ids = []
    for turn in turns:
        context_ids.extend(encode_messages(MODEL, to_chat_input(turn).messages, turn.index == 0))
        sampling = SamplingParams(
            turn.max_tokens, turn.temperature, turn.top_p, turn.seed, turn.ignore_eos
        )
        reply_ids, digest = compute_reply(context_ids, sampling)
        assert (turn.reply, turn.state_digest) == (bytes(reply_ids).decode(), digest)
        context_ids.extend([*reply_ids, *MODEL.tokenizer.reply_suffix_token_ids])
    return turns
