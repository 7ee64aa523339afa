"""Records an archive of fixture.py. Run it in the release's checkout:

.venv/bin/python -m tests.upgrade.record_fixture RELEASE
"""

import asyncio
import contextlib
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.keys import KeyEditor
from stickymoe.cluster.local import LocalCluster
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.turn_log.log_identity import read_authority_id
from tests.support.cluster import RunningCluster
from tests.support.commands import run_command, write_topology_file
from tests.support.ports import reserve_ports
from tests.upgrade import fixture
from tests.upgrade.fixture import CHAT_PATH, DELETED_MARKER, LIVE_MARKER, RESPONSES_PATH, Request

REPLY_TOKENS = 6
SPILL_DELAY_S = 3
# KV does not compress, so the archive keeps the spill files of these dialogues only.
CACHED_ID, LATE_DELETED_ID = "cached", "deleted-while-down"


class FixtureRecorder:
    def __init__(self, root, cleanup, release):
        self.recording = fixture.Recording()
        self._has_end_users = release in fixture.RELEASES_WITH_END_USERS
        self._root = root
        self._cleanup = cleanup
        self._base_port = reserve_ports(15)
        self._api_keys = {}

    async def record_states(self, output_directory):
        self._configure_sites([1, 2, 3])
        editor = KeyEditor(ClusterDirectory(self._root))
        self._api_keys[fixture.SECOND_TENANT] = editor.add_tenant_key(fixture.SECOND_TENANT)
        editor.save_keys()
        await self._restart_cluster()
        await self._send_all_kinds("before")

        self._configure_sites([1, 2, 3, 4, 5], "--change-sites")
        await self._restart_cluster()
        await self._accept_data_loss("edge-1", "edge-2")
        self._configure_sites(fixture.SITE_NUMBERS, "--change-sites")
        await self._restart_cluster()
        self._rebalance_shards()
        await self._send_all_kinds("after")

        await self._restart_cluster()
        await self._write_while_site_is_down()
        await self._read_dialogues()
        await self._save_state(output_directory / fixture.STATES[0])
        for state in fixture.STATES[1:]:
            await self._restart_cluster()
            await self._advance_retirement()
            await self._save_state(output_directory / state)

        self.recording.authority_id = read_authority_id(ClusterDirectory(self._root).ca_file)

    def _rebalance_shards(self, *options):
        run_command("rebalance", f"--cluster={self._root}", *options).check_returncode()

    async def _accept_data_loss(self, *sites):
        """Record a recovery, and the rebuild of the indexes. The third replica has every turn."""
        await asyncio.sleep(SPILL_DELAY_S)
        self._cluster.wipe(*sites)
        options = [f"--cluster={self._root}", *(f"--lost={site}" for site in sites)]
        run_command("recover", *options, "--accept-data-loss").check_returncode()

    def _configure_sites(self, site_numbers, *options):
        topology = fixture.create_site_topology(site_numbers)
        path = write_topology_file(self._root / "topology.toml", topology)
        options += (f"--data-dir={self._root}", f"--base-port={self._base_port}")
        run_command("init", f"--topology={path}", *options).check_returncode()
        local_cluster = LocalCluster(ClusterDirectory(self._root), load_cluster_file(self._root))
        self._cleanup.callback(local_cluster.kill_nodes, local_cluster.nodes)
        self._cluster = RunningCluster(local_cluster)
        self._api_keys |= {"default": self._cluster.api_key, "admin": self._cluster.admin_key}

    async def _restart_cluster(self):
        await self._cluster.restart(*self._cluster.sites)
        await self._cluster.wait_until_caught_up()
        self._sender = fixture.Sender([node.url for node in self._cluster.nodes], self._api_keys)

    async def _send_all_kinds(self, label):
        text = f"{LIVE_MARKER} {label}"
        await self._send_dialogue_turns(label, text)
        await self._send_chat_turns(label, text)
        await self._send_response_turns(label, text)
        text = f"{DELETED_MARKER} {label}"
        await self._put_turn(f"{label}-deleted", 0, text)
        await self._delete_dialogue(f"{label}-deleted")
        for call in (
            await self._post_chat([text]),
            await self._post_chat([text], f"{label}-deleted"),
            await self._post_response(f"{text} response"),
        ):
            await self._delete_dialogue(call.dialogue_id)
        if self._has_end_users:
            await self._send_shared_histories(label, f"{LIVE_MARKER} {label}")
            await self._send_end_user_turns(label)
        if self._has_format_2:
            await self._send_claim_states(label, f"{LIVE_MARKER} {label}")
            await self._send_altered_histories(f"{LIVE_MARKER} {label}")

    async def _send_claim_states(self, label, text):
        """Leave one claim released by a refusal, and bind another's key to a second request."""
        body = {"messages": [{"role": "user", "content": text * 4000}], "max_tokens": REPLY_TOKENS}
        for key in (f"{label}-released", f"{label}-rebound"):
            request = Request("POST", CHAT_PATH, body, idempotency_key=key)
            assert (await self._sender.send_request(request)).status == 400
        await self._post_chat([f"{text} rebound"], key)

    async def _send_altered_histories(self, text):
        """Continue a trimmed history, and fill the first log of one suffix."""
        texts = [f"{text} trimmed"]
        for index in range(3):
            texts += [(await self._post_chat(texts)).reply, f"{text} trimmed {index}"]
        await self._post_chat(texts[2:])
        for _ in range(6):
            await self._post_chat(texts[:3], seed=3)

    async def _send_shared_histories(self, label, text):
        """Repeat one reply, and fill the record of one prompt with different replies."""
        for fields in ({}, {"user": "dee", "stream": True}):
            for _ in range(2):
                call = await self._post_chat([f"{text} greeting"], **fields)
            await self._post_chat([f"{text} greeting", call.reply, f"{text} next"], **fields)
        for seed in range(1, 8):
            call = await self._post_chat([f"{text} popular"], seed=seed, stream=True)
        await self._post_chat([f"{text} popular", call.reply, text], f"{label}-stream", stream=True)
        call = await self._post_response(f"{text} streamed response", stream=True)
        await self._post_response(text, previous_response_id=call.body["id"], stream=True)

    async def _send_end_user_turns(self, label):
        for index, fields in enumerate([{}, {"user": "dee"}, {}]):
            await self._put_turn(f"{label}-user", index, f"{LIVE_MARKER} {label}", **fields)
        text, user = f"{DELETED_MARKER} {label} erased", fixture.ERASED_END_USER
        await self._put_turn(f"{label}-erased", 0, text, user=user)
        await self._post_chat([text], f"{label}-erased", user=user)
        await self._post_response(f"{text} response", safety_identifier=user)
        call = await self._sender.send_request(Request("DELETE", f"/v1/dialogues?user={user}"))
        assert call.status == 204, call

    async def _send_dialogue_turns(self, label, text):
        await self._put_turn(label, 0, f"{text} é歪🙂", system="Be brief.")
        await self._put_turn(label, 1, text, seed=-1, top_p=0.9, ignore_eos=True)
        await self._put_turn(label, 2, text, max_tokens=40, stop=list("etaoinshr"))
        await self._put_turn(label, 3, text, temperature=0, max_tokens=None)
        await self._put_turn(label, 0, f"{text} second tenant", fixture.SECOND_TENANT)
        history = [{"message": text, "reply": "\ufffd", "reply_token_ids": [200]}]
        await self._put_turn(f"{label}-imported", 0, text, history=history)

    async def _send_chat_turns(self, label, text):
        texts = [f"{text} chat"]
        for index in range(3):
            call = await self._post_chat(texts, system="Be brief.", user="ann")
            texts += [call.reply, f"{text} chat {index}"]
        await self._post_chat([*texts[:2], f"{text} branch"], system="Be brief.", user="bob")
        await self._post_chat([text, "an unsaved reply", text], safety_identifier="cyd")
        await self._post_chat([f"{text} chat"], tenant=fixture.SECOND_TENANT)
        texts = [f"{text} keyed chat"]
        for index, fields in enumerate([{}, {"seed": 7}, {"seed": -1}, {"user": "ann"}]):
            call = await self._post_chat(texts, f"{label}-chat-{index}", **fields)
            texts += [call.reply, f"{text} keyed chat {index}"]
        await self._post_chat([*texts[:2], f"{text} keyed branch"], f"{label}-branch")

    async def _send_response_turns(self, label, text):
        fields = {"instructions": "Be brief.", "user": "ann"}
        first = call = await self._post_response(f"{text} response", **fields)
        for key in ("", f"{label}-response"):
            call = await self._post_response(
                f"{text} next", key, previous_response_id=call.body["id"], **fields
            )
        fields["previous_response_id"] = first.body["id"]
        await self._post_response(f"{text} branch", **fields)
        await self._post_response(text, **fields | {"instructions": "Be verbose."})
        await self._post_response(f"{text} keyed response", f"{label}-first-response")

    async def _write_while_site_is_down(self):
        """Leave one site with a write-ahead log, missing turns, and a deleted dialogue's data."""
        await self._put_turn(CACHED_ID, 0, LIVE_MARKER)
        site = (await self._put_turn(LATE_DELETED_ID, 0, DELETED_MARKER)).body["home"]
        await asyncio.sleep(SPILL_DELAY_S)
        self._cluster.kill(site)
        urls = [node.url for node in self._cluster.nodes if node.site != site]
        self._sender = fixture.Sender(urls, self._api_keys)
        await self._delete_dialogue(LATE_DELETED_ID)
        for number in range(6):
            await self._put_turn(f"two-copies-{number}", 0, f"{LIVE_MARKER} {number}")

    async def _put_turn(self, dialogue_id, index, message, tenant="default", **fields):
        body = {"message": message, "max_tokens": REPLY_TOKENS, "stream": False} | fields
        path = f"/v1/dialogues/{dialogue_id}/turns/{index}"
        return await self._send_turn(Request("PUT", path, body, tenant))

    async def _post_chat(self, texts, key="", system=None, tenant="default", **fields):
        messages = [] if system is None else [{"role": "system", "content": system}]
        roles = ("user", "assistant")
        messages += [{"role": roles[i % 2], "content": text} for i, text in enumerate(texts)]
        body = {"messages": messages, "max_tokens": REPLY_TOKENS} | fields
        return await self._send_turn(Request("POST", CHAT_PATH, body, tenant, key))

    async def _post_response(self, message, key="", **fields):
        body = {"input": message, "max_output_tokens": REPLY_TOKENS} | fields
        return await self._send_turn(Request("POST", RESPONSES_PATH, body, idempotency_key=key))

    async def _send_turn(self, request):
        call = await self._sender.send_request(request)
        assert call.status == 200, call
        is_deleted = DELETED_MARKER in str(request.body)
        (self.recording.deleted_turns if is_deleted else self.recording.live_turns).append(call)
        return call

    async def _delete_dialogue(self, dialogue_id):
        call = await self._sender.send_request(Request("DELETE", f"/v1/dialogues/{dialogue_id}"))
        assert call.status == 204, call

    async def _read_dialogues(self):
        calls = self.recording.live_turns + self.recording.deleted_turns
        for tenant, path in sorted({(call.request.tenant, _get_path(call)) for call in calls}):
            request = Request("GET", path, tenant=tenant)
            self.recording.reads.append(await self._sender.send_request(request))
        for user in (*fixture.END_USERS, fixture.ERASED_END_USER) if self._has_end_users else ():
            request = Request("GET", f"/v1/dialogues?user={user}")
            self.recording.listings.append(await self._sender.send_request(request))

    async def _advance_retirement(self):
        version = (await self._cluster.get_status(fixture.RETIRING_SITE))["shard_map_version"]
        body = {"retiring_sites": [fixture.RETIRING_SITE]}
        request = Request("POST", "/admin/shards/rebalance", body, "admin")
        while (call := await self._sender.send_request(request)).body["map_version"] == version:
            await asyncio.sleep(0.5)
        assert call.body["map_version"] == version + 1 and not call.body["is_complete"], call

    async def _save_state(self, state_directory):
        await self._cluster.stop(*self._cluster.sites)
        for node in self._cluster.nodes:
            data_directory = Path(node.data_dir)
            _delete_other_spill_files(data_directory)
            shutil.copytree(
                data_directory, state_directory / data_directory.relative_to(self._root)
            )
        shutil.copy(self._root / "manifest.json", state_directory)


def _get_path(call):
    if call.dialogue_id:
        return f"/v1/dialogues/{call.dialogue_id}"
    return call.request.path.partition("/turns/")[0]


def _delete_other_spill_files(data_directory):
    keys = [f"default/{dialogue_id}".encode() for dialogue_id in (CACHED_ID, LATE_DELETED_ID)]
    manifests = data_directory.glob("kv-cache/*.kv")
    kept_names = {path.stem for path in manifests if any(key in path.read_bytes() for key in keys)}
    for path in data_directory.glob("kv-cache/*"):
        if path.stem not in kept_names:
            path.unlink()


async def record_archive(release):
    with contextlib.ExitStack() as cleanup:
        root, output_directory = (
            Path(cleanup.enter_context(tempfile.TemporaryDirectory())) for _ in range(2)
        )
        recorder = FixtureRecorder(root, cleanup, release)
        await recorder.record_states(output_directory)
        recording = msgspec.json.encode(recorder.recording)
        (output_directory / fixture.RECORDING_NAME).write_bytes(recording)
        with tarfile.open(fixture.get_archive_path(release), "w:xz", preset=9) as archive:
            for path in sorted(output_directory.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    asyncio.run(record_archive(sys.argv[1]))
