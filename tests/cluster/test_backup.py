"""Backup and restore between clusters in one event loop, and the commands on node processes."""

import asyncio
import contextlib
import itertools
import os
import stat

import openai
import pytest
from msgspec.structs import replace

from stickymoe.api.admin.backup_routes import BackupRoutes
from stickymoe.api.entry_group import EntryGroup
from stickymoe.cluster import backup
from stickymoe.cluster.backup_file import BackupReader, create_backup_file
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.dialogues.storage import backup_service
from stickymoe.dialogues.storage.backup_schema import BackupHeader, SavedDialogue
from stickymoe.errors import InvalidRequestError, NotFoundError, UnavailableError, UsageError
from stickymoe.schema import ClientSecretRequest, PageQuery, TurnRequest
from stickymoe.turn_log.core import key_pages, ranges
from stickymoe.turn_log.core.messages import HeadPage
from stickymoe.turn_log.core.records import PURGED_HEAD, Head
from stickymoe.turn_log.core.shard_map import get_bucket
from stickymoe.turn_log.service import DialogueLog
from tests.api.openai.test_shared_keys import KEY, stop_request
from tests.dialogues.erasure.test_retention import expire_turns_before
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_equal_to_reference, assert_usage_error, run_command
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import MODEL, run_dialogue_cluster, verify_history
from tests.support.openai_clients import TurnSender, build_messages

UNLIMITED_RATE = 10**9
HEADER = BackupHeader(MODEL.config.name, MODEL.fingerprint, "", 0.0)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "dialogues.backup"


@pytest.fixture
async def start_cluster(tmp_path, monkeypatch):
    initialize_group, numbers = EntryGroup.__init__, itertools.count()

    def initialize_with_routes(group, transport, dialogues, *arguments):
        initialize_group(group, transport, dialogues, *arguments)
        group.admin_handlers |= BackupRoutes(dialogues.backups).list_handlers()

    async def start_dialogue_cluster(site_count=3, **topology_fields):
        root = tmp_path / f"cluster-{next(numbers)}"
        topology = create_topology(site_count, **topology_fields)
        cluster = await stack.enter_async_context(run_dialogue_cluster(root, topology))
        cluster.description = load_cluster_file(root)
        return cluster

    monkeypatch.setattr(EntryGroup, "__init__", initialize_with_routes)
    async with contextlib.AsyncExitStack() as stack:
        yield start_dialogue_cluster


async def save_backup(cluster, path):
    return await backup.back_up_cluster(cluster.description, path, UNLIMITED_RATE, id)


async def restore_backup(cluster, path):
    return await backup.restore_cluster(cluster.description, path, id)


def write_backup(path, dialogues, header=HEADER):
    with create_backup_file(path, header) as write_dialogue:
        for dialogue in dialogues:
            write_dialogue(dialogue)


def read_backup(path):
    with path.open("rb") as file:
        dialogues = list(BackupReader(file).read_dialogues())
    payloads_by_key = {dialogue.key: dialogue.payloads for dialogue in dialogues}
    assert len(payloads_by_key) == len(dialogues)
    return payloads_by_key


async def append_payloads(node, count):
    expected = {f"alice/d{number}": [b"%d" % number] for number in range(count)}
    appends = (node.log.open_dialogue(key).append(0, item) for key, (item,) in expected.items())
    assert all(await asyncio.gather(*appends))
    return expected


def fail_appends(patch, failing_index):
    append = DialogueLog.append

    async def append_or_fail(view, index, payload):
        if index == failing_index:
            raise UnavailableError("injected failure")
        return await append(view, index, payload)

    patch.setattr(DialogueLog, "append", append_or_fail)
    patch.setattr(backup, "RETRY_TIMEOUT_S", 0)


async def test_commands_move_a_loaded_cluster_to_another_topology(tmp_path, path):
    turn_counts = dict.fromkeys("abcd", 0)

    def create_request(index):
        return TurnRequest(message=f"turn {index}", max_tokens=4, seed=index, user="ann")

    async def add_turns(client):
        async def add_turn(name, index):
            await client.put_turn(name, index, create_request(index))
            turn_counts[name] = index + 1

        await asyncio.gather(*itertools.starmap(add_turn, list(turn_counts.items())))

    def run_backup_command(name, cluster):
        return run_command(name, "--cluster", cluster.cluster_file, path, timeout=TIMEOUT_S)

    with run_cluster(tmp_path / "source", create_topology(3)) as source:
        async with source.connect() as client:
            await add_turns(client)
            await add_turns(client)
            command = asyncio.create_task(asyncio.to_thread(run_backup_command, "backup", source))
            while not command.done():
                await add_turns(client)
            assert command.result().returncode == 0, command.result().stderr
            originals = [await client.get_dialogue(name) for name in turn_counts]
        assert_usage_error(run_backup_command("restore", source), "not empty")
    assert stat.S_IMODE(path.stat().st_mode) == 0o600

    with run_cluster(tmp_path / "target", create_topology(4, log_shards=64)) as target:
        result = run_backup_command("restore", target)
        assert "Restored 4 dialogues" in result.stdout, result.stderr
        async with target.connect() as client:
            for original in originals:
                turns = (await client.get_dialogue(original.id)).turns
                assert len(turns) >= 2 and turns == original.turns[: len(turns)]
                turn_counts[original.id] = len(turns)
            await add_turns(client)
            continued = [await client.get_dialogue(name) for name in turn_counts]
    assert_equal_to_reference(continued, backend="fast")


async def test_tombstones_end_users_and_idempotency_keys_are_restored(start_cluster, path):
    source, sender = await start_cluster(), TurnSender("chat", False)
    node, headers = source.nodes[0], {"Idempotency-Key": "key"}
    await asyncio.gather(*(node.put_turn(f"d{number}", 0, user="ann") for number in range(40)))
    await node.put_turn("d0", 0, "of another tenant", key="bob", user="ann")
    await node.client.delete_dialogue("d1")
    reply = await sender.send(node, build_messages("hello"), headers=headers)
    await save_backup(source, path)

    target = await start_cluster(5, log_replicas=5, log_shards=32)
    _, totals = await restore_backup(target, path)

    assert str(totals) == "41 dialogues with 41 turns, and 1 tombstones"
    node = target.nodes[4]
    with pytest.raises(openai.ConflictError):
        await sender.send(node, build_messages("another message"), headers=headers)
    assert await sender.send(node, build_messages("hello"), headers=headers) == reply
    with pytest.raises(NotFoundError):
        await node.put_turn("d1", 0)
    assert len((await node.client.list_dialogues(PageQuery("ann", 100))).data) == 39
    await node.client.erase_dialogues("ann")
    await save_backup(target, path)
    remaining_keys = {key for key, payloads in read_backup(path).items() if payloads}
    assert len(remaining_keys) == 2 and "bob/d0" in remaining_keys


async def test_revocations_and_the_markers_of_chosen_ids_are_restored(start_cluster, path):
    source = await start_cluster()
    node = source.nodes[0]
    secret = await node.client.create_client_secret(ClientSecretRequest("ann"))
    await node.put_turn("d", 0, key=secret.value)
    await node.client.delete_dialogue(await stop_request(source))
    await save_backup(source, path)

    target = await start_cluster()
    await restore_backup(target, path)

    with pytest.raises(InvalidRequestError, match="client secret"):
        await target.nodes[0].client.delete_dialogue("d")
    with pytest.raises(openai.NotFoundError):
        await stop_request(target)
    await TurnSender("chat", False).send(target.nodes[0], build_messages("hello"), headers=KEY)


async def test_backup_is_complete_with_a_site_down_and_fails_with_two(
    start_cluster, path, monkeypatch
):
    monkeypatch.setattr(ranges, "PAGE_HEAD_COUNT", 12)
    monkeypatch.setattr(backup_service, "PAGE_BYTES", 1)
    cluster = await start_cluster()
    expected = await append_payloads(cluster.nodes[1], 250)
    await cluster.nodes[0].stop()
    await save_backup(cluster, path)
    assert read_backup(path) == expected

    async def export_without_quorum(*arguments):
        await cluster.nodes[1].stop()
        return await export_page(*arguments)

    export_page = backup_service.BackupService.export_page
    monkeypatch.setattr(backup_service.BackupService, "export_page", export_without_quorum)
    monkeypatch.setattr(backup, "RETRY_TIMEOUT_S", 0)
    cluster.description = replace(cluster.description, nodes=cluster.description.nodes[2:])
    with pytest.raises(UsageError, match=r"no quorum.*No backup was written"):
        await save_backup(cluster, path)
    assert read_backup(path) == expected
    assert not list(path.parent.glob("*.partial-*"))


async def test_backup_is_complete_at_every_step_of_a_rebalance(start_cluster, path):
    cluster = await start_cluster(4)
    node, is_complete = cluster.nodes[0], False
    expected = await append_payloads(node, 40)
    while not is_complete:
        step = node.log.rebalance_shards([cluster.nodes[3].site])
        status, _ = await asyncio.gather(step, save_backup(cluster, path))
        assert read_backup(path) == expected
        is_complete = status.is_complete


async def test_backup_fails_after_a_recovery(start_cluster, path, monkeypatch):
    cluster = await start_cluster()
    describe_log = backup.BackupClient.describe_log

    async def describe_earlier_timeline(client):
        log = await describe_log(client)
        return replace(log, timeline=log.timeline - 1)

    monkeypatch.setattr(backup.BackupClient, "describe_log", describe_earlier_timeline)
    with pytest.raises(UsageError, match="was recovered meanwhile"):
        await save_backup(cluster, path)
    assert not path.exists()


def test_merged_page_ends_where_less_than_a_quorum_was_listed():
    keys = sorted(map(str, range(5)), key=get_bucket)
    saved = Head(length=1)
    pages = [
        HeadPage([(keys[0], saved), (keys[2], Head())], is_last=False),
        HeadPage([(keys[1], PURGED_HEAD), (keys[3], saved)], is_last=False),
        HeadPage([(keys[4], saved)], is_last=True),
    ]
    assert key_pages._merge_pages(pages) == (keys[:2], {keys[1]}, keys[2])


async def test_interrupted_restore_continues_and_is_safe_from_retention(
    start_cluster, path, tmp_path, monkeypatch
):
    source, target = await start_cluster(), await start_cluster()
    for index in range(3):
        await source.nodes[0].put_turn("d", index, user="ann")
    await save_backup(source, path)
    with monkeypatch.context() as patch:
        fail_appends(patch, 2)
        with pytest.raises(UsageError, match="The restore is unfinished"):
            await restore_backup(target, path)
    await expire_turns_before(target, 2.0**40)
    await verify_history(target.nodes[0], "d", 2)
    with pytest.raises(UsageError, match="unfinished restore"):
        await save_backup(target, path)
    write_backup(tmp_path / "other", [])
    with pytest.raises(UsageError, match="another backup"):
        await restore_backup(target, tmp_path / "other")

    await restore_backup(target, path)

    await target.nodes[1].put_turn("d", 3, user="ann")
    await verify_history(target.nodes[2], "d", 4)
    with pytest.raises(UsageError, match="has finished"):
        await restore_backup(target, path)


async def test_restore_names_a_dialogue_that_a_client_changed(start_cluster, path, monkeypatch):
    source, target = await start_cluster(), await start_cluster()
    for index in range(3):
        await source.nodes[0].put_turn("d", index)
    await save_backup(source, path)
    with monkeypatch.context() as patch, pytest.raises(UsageError):
        fail_appends(patch, 2)
        await restore_backup(target, path)
    await target.nodes[0].put_turn("d", 2, "another message")

    with pytest.raises(UsageError, match="another turn in dialogue 'alice/d'"):
        await restore_backup(target, path)
    assert (await verify_history(target.nodes[0], "d", 3))[2].message == "another message"


async def test_slot_larger_than_a_request_body_and_the_released_model_are_kept(start_cluster, path):
    cluster = await start_cluster()
    payloads = [b"\xc1" + os.urandom(5 << 20)]  # A restore does not decode an alias.
    write_backup(path, [SavedDialogue("alice/d", payloads)], replace(HEADER, released_model="old"))
    await restore_backup(cluster, path)
    path.unlink()
    await save_backup(cluster, path)
    assert read_backup(path) == {"alice/d": payloads}
    with path.open("rb") as file:
        assert BackupReader(file).header.released_model == "old"


async def test_refused_restore_writes_nothing(start_cluster, path):
    cluster = await start_cluster()
    dialogues = [SavedDialogue(f"alice/d{number}", []) for number in range(1000)]
    write_backup(path, dialogues, replace(HEADER, model_name="other", model_fingerprint="0"))
    with pytest.raises(UsageError, match=r"model other .* runs synthetic-small"):
        await restore_backup(cluster, path)
    write_backup(path, dialogues)
    content = path.read_bytes()
    path.write_bytes(content[:-1])
    with pytest.raises(UsageError, match="damaged or truncated"):
        await restore_backup(cluster, path)
    path.write_bytes(content)
    await cluster.nodes[0].client.delete_dialogue("deleted")
    with pytest.raises(UsageError, match="tombstone of dialogue 'alice/deleted'"):
        await restore_backup(cluster, path)

    await save_backup(cluster, path)
    assert read_backup(path) == {"alice/deleted": []}


def test_every_truncation_and_bit_flip_is_refused(path):
    write_backup(path, [SavedDialogue("alice/a", [b"first", b"second"]), SavedDialogue("a/b", [])])
    content = path.read_bytes()
    variants = [content + b"\0", *(content[:length] for length in range(len(content)))]
    variants += [
        (int.from_bytes(content) ^ 1 << bit).to_bytes(len(content))
        for bit in range(8 * len(content))
    ]
    for variant in variants:
        path.write_bytes(variant)
        with pytest.raises(UsageError, match="damaged"):
            read_backup(path)


def test_backup_replaces_only_a_regular_file(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    for path in (tmp_path, tmp_path / "pipe", tmp_path / "missing" / "file"):
        with pytest.raises(UsageError, match="regular file"):
            write_backup(path, [])
