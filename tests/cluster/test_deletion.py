"""Deletion and retention on real nodes, judged by the bytes in their spill directories."""

import asyncio
import contextlib
import random
import string
import time
from pathlib import Path

import numpy as np
import pytest

from stickymoe.config.policies import Policies
from stickymoe.dialogues.home.standby import MAX_REBUILD_TOKENS
from stickymoe.errors import NotFoundError
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference, run_command
from tests.support.configs import create_topology
from tests.support.waiting import wait_until

PURGE_TIMEOUT_S = 30
HOME_AT_ENTRY = Policies(home_selection="nearest")
CHUNK_BYTES = 32
MANIFEST_PREFIX = b"\x85\xabfingerprint"


def create_message(dialogue_id, length=240):
    return "".join(random.Random(dialogue_id).choices(string.ascii_lowercase, k=length))


async def create_dialogue(client, dialogue_id, length=240):
    request = TurnRequest(message=create_message(dialogue_id, length), max_tokens=4)
    return await client.put_turn(dialogue_id, 0, request)


def read_spill_files(cluster, site):
    for path in Path(cluster.get_node(site).data_dir).glob("kv-cache/*"):
        with contextlib.suppress(FileNotFoundError):
            yield path.read_bytes()


def find_holders(cluster, dialogue_id, token_count=24):
    """Return the sites whose spill files have the first token ids of the dialogue's message."""
    pattern = np.array(list(create_message(dialogue_id, token_count).encode()), np.int32).tobytes()
    return {
        site
        for site in cluster.sites
        if any(pattern in content for content in read_spill_files(cluster, site))
    }


async def wait_for_holders(cluster, dialogue_id, holder_count):
    await wait_until(
        lambda: len(find_holders(cluster, dialogue_id)) == holder_count, PURGE_TIMEOUT_S
    )
    return find_holders(cluster, dialogue_id)


async def wait_for_empty_spill_directories(cluster):
    directories = [Path(node.data_dir) for node in cluster.nodes]
    await wait_until(
        lambda: not any(any(directory.glob("kv-cache/*")) for directory in directories),
        PURGE_TIMEOUT_S,
    )


def read_kv_chunks(cluster, site):
    """Return the aligned runs of bytes that have the entropy of KV."""
    return {
        chunk
        for content in read_spill_files(cluster, site)
        for offset in range(0, len(content.partition(MANIFEST_PREFIX)[0]), CHUNK_BYTES)
        if len(set(chunk := content[offset : offset + CHUNK_BYTES])) > CHUNK_BYTES // 2
    }


async def test_deleted_kv_does_not_return_in_a_reused_block(tmp_path):
    with run_cluster(tmp_path, create_topology(policies=HOME_AT_ENTRY)) as cluster:
        async with cluster.connect("edge-1") as client:
            home = (await create_dialogue(client, "deleted")).home
            await wait_for_holders(cluster, "deleted", 1)
            deleted_chunks = read_kv_chunks(cluster, home)
            await client.delete_dialogue("deleted")
            await wait_for_empty_spill_directories(cluster)
            await create_dialogue(client, "short", 24)
            assert await wait_for_holders(cluster, "short", 1) == {home}
            assert len(deleted_chunks) > 1000
            assert len(deleted_chunks & read_kv_chunks(cluster, home)) == 0

            await cluster.restart(home)
            turn = await client.put_turn("short", 1, TurnRequest(message="more", max_tokens=16))
            assert turn.usage.cached_tokens > 24
            dialogue = await client.get_dialogue("short")
    assert_equal_to_reference([dialogue])


async def test_caches_are_purged_wherever_they_were_left(tmp_path):
    with run_cluster(tmp_path, create_topology(4, policies=HOME_AT_ENTRY)) as cluster:
        # A drain's target is replaced before it saves a turn, so no turn record names it.
        async with cluster.connect("edge-1") as client:
            await create_dialogue(client, "adopted")
        arguments = "drain", "edge-1", "--cluster", cluster.cluster_file
        await asyncio.to_thread(run_command, *arguments)
        await wait_until(lambda: find_holders(cluster, "adopted") - {"edge-1"})
        (adopter,) = await wait_for_holders(cluster, "adopted", 1)
        await cluster.block(adopter)
        async with cluster.connect("edge-1") as client:
            await client.put_turn("adopted", 1, TurnRequest(message="more", max_tokens=4))
            await wait_for_holders(cluster, "adopted", 2)
            await client.delete_dialogue("adopted")
        assert await wait_for_holders(cluster, "adopted", 1) == {adopter}
        await cluster.block(adopter, [])
        await wait_for_empty_spill_directories(cluster)

        # The node with the standby copy is down, and the deleting node restarts.
        # By its hash, the standby node of "long" is not the drained edge-1.
        async with cluster.connect("edge-1") as client:
            home = (await create_dialogue(client, "long", MAX_REBUILD_TOKENS)).home
            # A growing copy overwrites its token ids, so only a complete one is sure to have them.
            await wait_until(
                lambda: len(find_holders(cluster, "long", MAX_REBUILD_TOKENS)) == 2, PURGE_TIMEOUT_S
            )
            (standby,) = find_holders(cluster, "long") - {home}
            cluster.kill(standby)
            await client.delete_dialogue("long")
        cluster.kill("edge-1")
        assert await wait_for_holders(cluster, "long", 1) == {standby}
        await cluster.restart(standby, "edge-1")
        await wait_for_empty_spill_directories(cluster)
        await cluster.wait_until_caught_up()

        # The deleting node cannot reach the home, and crashes after its response.
        async with cluster.connect() as client:
            home = (await create_dialogue(client, "unreachable")).home
        await wait_for_holders(cluster, "unreachable", 1)
        entry = next(site for site in cluster.sites if site != home)
        await cluster.block(entry, [home])
        async with cluster.connect(entry) as client:
            await client.delete_dialogue("unreachable")
        cluster.kill(entry)
        await wait_for_empty_spill_directories(cluster)


@pytest.mark.parametrize("clock_error_s", [-3600, 3600])
async def test_retention_ignores_a_wrong_clock_at_the_home(tmp_path, monkeypatch, clock_error_s):
    retention_s = 8
    (tmp_path / "sitecustomize.py").write_text(
        f"import time\ntime.time = lambda read_clock=time.time: read_clock() + {clock_error_s}\n"
    )
    topology = create_topology(retention_days=retention_s / 86_400, policies=HOME_AT_ENTRY)
    with run_cluster(tmp_path / "cluster", topology) as cluster:
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        await cluster.restart("edge-1")
        async with cluster.connect("edge-1") as client:
            start_s = time.monotonic()
            assert (await create_dialogue(client, "d")).home == "edge-1"
            await wait_for_holders(cluster, "d", 1)
            await wait_for_empty_spill_directories(cluster)
            assert time.monotonic() - start_s > retention_s - 1
            with pytest.raises(NotFoundError):
                await client.get_dialogue("d")
