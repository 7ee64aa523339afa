"""Today's nodes on the data directories that each release wrote through all three APIs.

One file per release imports these tests, because xdist distributes whole files.
"""

import asyncio
import contextlib
import json
import tarfile
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.audit.stored_text import append_decompressed_text
from stickymoe.cluster.keys import KeyEditor
from stickymoe.cluster.local import open_local_cluster
from tests.support.cluster import TIMEOUT_S, RunningCluster
from tests.support.commands import run_command
from tests.support.configs import count_ports
from tests.support.ports import lease_ports
from tests.support.waiting import wait_until
from tests.upgrade import fixture
from tests.upgrade.fixture import CHAT_PATH, DELETED_MARKER, LIVE_MARKER, RESPONSES_PATH, Request

NEW_MESSAGE = f"{LIVE_MARKER} after the upgrade"


class UpgradedCluster:
    def __init__(self, cluster, second_key, recording):
        self.cluster = cluster
        self.recording = recording
        self.live_reads = [call for call in recording.reads if call.status == 200]
        self._api_keys = {"default": cluster.api_key, fixture.SECOND_TENANT: second_key}
        self.set_entry_sites(cluster.sites)

    def set_entry_sites(self, sites):
        urls = [self.cluster.get_node(site).url for site in sites]
        self.send_request = fixture.Sender(urls, self._api_keys).send_request

    def list_live_turns(self, path_prefix):
        calls = [c for c in self.recording.live_turns if c.request.path.startswith(path_prefix)]
        assert calls
        return calls

    async def read_through_turn(self, call):
        """Return the dialogue that an OpenAI response names, up to that response's turn."""
        request = Request("GET", f"/v1/dialogues/{call.dialogue_id}", tenant=call.request.tenant)
        dialogue = (await self.send_request(request)).body
        return dialogue | {"turns": dialogue["turns"][: call.index + 1]}

    async def assert_recorded_turns_are_unchanged(self):
        """A turn may have gained fields, and a dialogue may have gained turns in another test."""
        dialogues = []
        for expected in self.recording.reads:
            call = await self.send_request(expected.request)
            assert call.status == expected.status, call
            for index, turn in enumerate(expected.body.get("turns", ())):
                assert call.body["turns"][index].items() >= turn.items()
            dialogues += [call.body] if call.status == 200 else []
        assert_equal_to_reference(dialogues)

    def find_files_with_text(self, text):
        """The synthetic model's token ids are bytes, so the wider encodings match those."""
        patterns = [text.encode(encoding) for encoding in ("utf-8", "utf-16-le", "utf-32-le")]
        paths = []
        for node in self.cluster.nodes:
            for path in Path(node.data_dir).rglob("*"):
                with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                    data = append_decompressed_text(path.read_bytes())
                    paths += [path] if any(pattern in data for pattern in patterns) else []
        return paths


@contextlib.contextmanager
def run_upgraded_cluster(root, release, state):
    with tarfile.open(fixture.get_archive_path(release)) as archive:
        archive.extractall(root, filter="data")
    recording = msgspec.json.decode(
        (root / fixture.RECORDING_NAME).read_bytes(), type=fixture.Recording
    )
    topology = fixture.create_site_topology()
    with (
        lease_ports(count_ports(topology)) as base_port,
        open_local_cluster(topology, root / state, base_port) as local_cluster,
    ):
        editor = KeyEditor(local_cluster.directory)
        second_key = editor.add_tenant_key(fixture.SECOND_TENANT)
        editor.save_keys()
        for node in local_cluster.nodes.values() if recording.authority_id else ():
            Path(node.data_dir, f"accept-authority-{recording.authority_id}").touch()
        upgraded = UpgradedCluster(RunningCluster(local_cluster), second_key, recording)
        if state == "balanced":
            suffixes = {path.suffix for path in upgraded.find_files_with_text(DELETED_MARKER)}
            assert ".kv" in suffixes
        local_cluster.prepare_model()
        local_cluster.start_cluster()
        yield upgraded


@pytest.fixture(scope="module")
def release(request):
    return request.module.RELEASE


@pytest.fixture(scope="module")
def upgraded(release, tmp_path_factory):
    root = tmp_path_factory.mktemp("upgrade")
    with run_upgraded_cluster(root, release, "balanced") as cluster:
        yield cluster


def assert_equal_to_reference(dialogues, backend="fast"):
    lines = "\n".join(map(json.dumps, dialogues))
    result = run_command("reference", "--backend", backend, "--verify", "-", input=lines)
    assert result.returncode == 0, result.stderr
    assert len(result.stdout.split("\n")) == len(dialogues) + 1


def get_context(dialogue):
    """Return what the model sees, however it is divided between `history` and turns."""
    first = dialogue["turns"][0]
    exchanges = [*first.get("history", ()), *dialogue["turns"]]
    return [
        first["system"],
        *((item["message"], item["reply"], item.get("reply_token_ids")) for item in exchanges),
    ]


def build_next_request(call):
    body = call.request.body | {"seed": 5}
    if call.request.path == CHAT_PATH:
        body["messages"] = [
            *body["messages"],
            {"role": "assistant", "content": call.reply},
            {"role": "user", "content": NEW_MESSAGE},
        ]
    else:
        body |= {"input": NEW_MESSAGE, "previous_response_id": call.body["id"]}
    return replace(call.request, body=body, idempotency_key="")


async def test_dialogues_are_unchanged_and_equal_the_reference(upgraded):
    await upgraded.assert_recorded_turns_are_unchanged()
    assert_equal_to_reference([call.body for call in upgraded.live_reads[:4]], "numpy")


async def test_dialogue_turns_are_replayed_and_cannot_be_replaced(upgraded):
    for expected in upgraded.list_live_turns("/v1/dialogues"):
        call = await upgraded.send_request(expected.request)
        for name in ("index", "reply", "finish_reason", "state_digest", "home", "usage"):
            assert call.body[name] == expected.body[name]
        edited = replace(expected.request, body=expected.request.body | {"message": NEW_MESSAGE})
        assert (await upgraded.send_request(edited)).body["error"]["code"] == "turn_conflict"


@pytest.mark.parametrize("path", [CHAT_PATH, RESPONSES_PATH])
async def test_openai_retry_returns_the_same_reply_and_with_a_key_is_saved_once(upgraded, path):
    for expected in upgraded.list_live_turns(path):
        call = await upgraded.send_request(expected.request)
        assert call.status == 200 and call.reply == expected.reply, call
        if expected.request.idempotency_key:
            assert (call.dialogue_id, call.index) == (expected.dialogue_id, expected.index), call
            if path == CHAT_PATH:  # Releases ignored `name`, so they saved this request alike.
                body = expected.request.body
                named = body | {"messages": [item | {"name": "Orla"} for item in body["messages"]]}
                retry = await upgraded.send_request(replace(expected.request, body=named))
                assert retry.reply == expected.reply, retry
            edited = replace(expected.request, body=expected.request.body | {"temperature": 0.5})
            assert (await upgraded.send_request(edited)).status == 409


async def test_saved_responses_are_readable(upgraded):
    for expected in upgraded.list_live_turns(RESPONSES_PATH):
        path = f"{RESPONSES_PATH}/{expected.body['id']}"
        call = await upgraded.send_request(Request("GET", path))
        for name in ("id", "status", "output", "usage"):
            assert call.body[name] == expected.body[name]


async def test_dialogues_continue_on_the_saved_history(upgraded):
    dialogues = []
    for read in upgraded.live_reads:
        turns = (await upgraded.send_request(read.request)).body["turns"]
        body = {"message": NEW_MESSAGE, "max_tokens": 4, "stream": False}
        path = f"{read.request.path}/turns/{len(turns)}"
        call = await upgraded.send_request(Request("PUT", path, body, read.request.tenant))
        assert call.status == 200, call
        dialogues.append((await upgraded.send_request(read.request)).body)
        assert dialogues[-1]["turns"][:-1] == turns
        assert dialogues[-1]["turns"][-1]["reply"] == call.reply
    assert_equal_to_reference(dialogues)


@pytest.mark.parametrize("path", [CHAT_PATH, RESPONSES_PATH])
async def test_openai_conversations_continue_on_the_saved_history(upgraded, path):
    dialogues = []
    for previous in upgraded.list_live_turns(path):
        call = await upgraded.send_request(build_next_request(previous))
        assert call.status == 200, call
        dialogues.append(await upgraded.read_through_turn(call))
        *context, (message, reply, _) = get_context(dialogues[-1])
        assert context == get_context(await upgraded.read_through_turn(previous))
        assert (message, reply) == (NEW_MESSAGE, call.reply)
    assert_equal_to_reference(dialogues)


async def test_deleted_dialogues_stay_deleted_and_leave_the_site_that_was_down(upgraded):
    for call in upgraded.recording.deleted_turns:
        if call.request.method == "PUT":
            assert (await upgraded.send_request(call.request)).status == 404
        if call.request.path == RESPONSES_PATH:
            assert (await upgraded.send_request(build_next_request(call))).status == 404
    await wait_until(lambda: not upgraded.find_files_with_text(DELETED_MARKER))


async def test_keyed_retry_of_a_deleted_turn_is_not_found(upgraded):
    requests = [call.request for call in upgraded.recording.deleted_turns]
    calls = [await upgraded.send_request(item) for item in requests if item.idempotency_key]
    assert {call.status for call in calls} == {404}


async def test_key_of_a_refused_request_is_free(upgraded):
    body = {"messages": [{"role": "user", "content": NEW_MESSAGE}], "max_tokens": 4}
    request = Request("POST", CHAT_PATH, body, idempotency_key="after-released")
    assert (await upgraded.send_request(request)).status == 200


async def test_end_users_are_listed_and_erasure_deletes_exactly_their_dialogues(tmp_path, release):
    with run_upgraded_cluster(tmp_path, release, "balanced") as upgraded:
        erased_paths = set()
        for expected in upgraded.recording.listings:
            assert (await upgraded.send_request(expected.request)).body == expected.body
            erased_paths |= {f"/v1/dialogues/{item['id']}" for item in expected.body["data"]}
        assert len(erased_paths) >= len(fixture.END_USERS)

        for listing in upgraded.recording.listings:
            erasure = await upgraded.send_request(replace(listing.request, method="DELETE"))
            assert erasure.status == 204
            assert (await upgraded.send_request(listing.request)).body["data"] == []
        for read in upgraded.live_reads:
            is_erased = read.request.tenant == "default" and read.request.path in erased_paths
            assert (await upgraded.send_request(read.request)).status == (404 if is_erased else 200)


@pytest.mark.parametrize("state", fixture.STATES)
async def test_site_can_be_retired_and_every_dialogue_deleted(tmp_path, release, state):
    with run_upgraded_cluster(tmp_path, release, state) as upgraded:
        cluster = upgraded.cluster
        await upgraded.assert_recorded_turns_are_unchanged()
        options = f"--cluster={cluster.cluster_file}", f"--retire={fixture.RETIRING_SITE}"
        result = await asyncio.to_thread(run_command, "rebalance", *options, timeout=TIMEOUT_S)
        assert result.returncode == 0, result.stderr
        cluster.wipe(fixture.RETIRING_SITE)
        upgraded.set_entry_sites([site for site in cluster.sites if site != fixture.RETIRING_SITE])
        await upgraded.assert_recorded_turns_are_unchanged()

        assert upgraded.find_files_with_text(LIVE_MARKER)
        for read in upgraded.live_reads:
            deletion = await upgraded.send_request(replace(read.request, method="DELETE"))
            assert deletion.status == 204
            assert (await upgraded.send_request(read.request)).status == 404
        markers = LIVE_MARKER, DELETED_MARKER
        await wait_until(lambda: not any(map(upgraded.find_files_with_text, markers)))
