"""A node with wrong kernels or weights repairs them or exits, and replies stay right."""

import asyncio
import contextlib
import dataclasses
import inspect
import itertools
import os
import random
import shutil
import signal
import sys
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from stickymoe.engine.integrity import known_answers
from stickymoe.engine.step_loop import control, worker
from stickymoe.errors import UsageError
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.kernels.packing import write_packed_model
from stickymoe.model.reference import run_dialogue
from stickymoe.native.cache_files import read_cache_file, write_cache_file
from stickymoe.native.compiler import get_kernel_directory, get_module_directory
from stickymoe.schema import TurnRequest
from tests.support import damageable_node
from tests.support.bit_flips import flip_bit, flip_random_bit
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.damageable_node import EXP2_COEFFICIENT, WRONG_COEFFICIENT
from tests.support.engines import MODEL, get_reference_backend
from tests.support.waiting import wait_until

SITE, NAME = "edge-1", "edge-1-0"
REQUEST = TurnRequest(message="a message " * 30, max_tokens=20, ignore_eos=True)

dialogue_ids = (f"dialogue-{index}" for index in itertools.count())


class SuspectNode:
    """One node of `cluster`, with a cache directory of its own that starts as an intact copy."""

    def __init__(self, cluster, cache_directory):
        self.cluster, self.cache_directory = cluster, cache_directory
        self.spill_directory = Path(cluster.get_node(SITE).data_dir) / "kv-cache"
        self.link_intact_kernels()
        (cache_directory / "models").mkdir()
        self.model_file = Path(
            shutil.copy(open_packed_model(MODEL).path, cache_directory / "models")
        )

    def link_intact_kernels(self):
        """Spare the node a compilation of every kernel."""
        shutil.copytree(
            get_kernel_directory(),
            self.cache_directory / "kernels",
            copy_function=os.symlink,
            dirs_exist_ok=True,
        )

    def copy_cache_files(self, module, pattern):
        """Replace the matching links with copies, so that damage stays in this cache directory."""
        directory = get_module_directory(Path(inspect.getfile(module)))
        paths = sorted((self.cache_directory / "kernels" / directory.name).glob(pattern))
        for path in paths:
            path.unlink()
            shutil.copy(directory / path.name, path)
        assert paths
        return paths

    @contextlib.contextmanager
    def select_cache_directory(self):
        with mock.patch.dict(os.environ, STICKYMOE_CACHE_DIR=str(self.cache_directory)):
            yield

    async def restart_process(self):
        with self.select_cache_directory():
            await self.cluster.restart(SITE)

    async def wait_for_exit(self):
        await wait_until(lambda: not self.cluster.local.is_running(NAME), TIMEOUT_S)
        (description,) = self.cluster.local.collect_exits([NAME])
        assert "exited with status 3 (error: integrity check failed: " in description
        return description

    async def restart_with_spilled_kv(self):
        await self.restart_process()
        while await complete_verified_turn(self.cluster, SITE) != SITE:
            pass
        await self.cluster.stop(SITE)
        await self.restart_process()
        assert list(self.spill_directory.iterdir())


def assert_dialogue_is_exact(dialogue):
    _, differences = run_dialogue(MODEL, get_reference_backend(), dialogue.turns, verify=True)
    assert dialogue.turns and not differences


async def complete_verified_turn(cluster, entry_site):
    """Return the turn's home."""
    dialogue_id = next(dialogue_ids)
    async with cluster.connect(entry_site) as client:
        turn = await client.put_turn(dialogue_id, 0, REQUEST)
        assert_dialogue_is_exact(await client.get_dialogue(dialogue_id))
    return turn.home


async def assert_cluster_continues_and_node_recovers(node):
    assert await complete_verified_turn(node.cluster, "edge-2") != SITE
    await node.restart_process()
    await complete_verified_turn(node.cluster, SITE)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        node = running_cluster.get_node(SITE)
        arguments = node.command[node.command.index("serve") :]
        command = (sys.executable, "-P", damageable_node.__file__, *arguments)
        running_cluster.local.nodes[NAME] = replace(node, command=command)
        yield running_cluster


@pytest.fixture
def node(cluster, tmp_path):
    cluster.kill(SITE)
    yield SuspectNode(cluster, tmp_path / "cache")
    cluster.kill(SITE)
    shutil.rmtree(tmp_path / "cache")


async def test_damaged_cache_files_are_rebuilt_at_the_start(node):
    test_model = known_answers.create_test_model(MODEL.config)
    paths = [
        node.model_file,
        *node.copy_cache_files(control, "*add_sequence*"),
        *node.copy_cache_files(known_answers, f"*{test_model.fingerprint}"),
    ]
    for seed, path in enumerate(paths):
        flip_random_bit(path, random.Random(seed))
    await node.restart_process()
    assert all(f"{path} does not match" in node.cluster.read_log(SITE) for path in paths)
    await complete_verified_turn(node.cluster, SITE)
    assert (await node.cluster.get_status(SITE))["integrity"]["self_tests"] >= 1


async def test_wrong_kernel_with_a_valid_checksum_never_serves(node):
    for path in node.copy_cache_files(worker, "*run_worker*"):
        write_cache_file(path, read_cache_file(path).replace(EXP2_COEFFICIENT, WRONG_COEFFICIENT))
    start_count = node.cluster.read_log(SITE).count("node started")
    with pytest.raises(UsageError, match=r"status 3 .*the kernels failed the self-test"):
        await node.restart_process()
    assert node.cluster.read_log(SITE).count("node started") == start_count
    assert not list(node.cache_directory.glob("kernels/*/*"))
    node.link_intact_kernels()
    await assert_cluster_continues_and_node_recovers(node)


async def test_crashing_kernel_with_a_valid_checksum_is_deleted_at_the_next_start(node):
    paths = node.copy_cache_files(worker, "*run_worker*")
    for path in paths:
        content = bytearray(read_cache_file(path))
        code_offset = content.index(b"\x7fELF") + 64  # The code follows the object's header.
        content[code_offset : code_offset + 4096] = b"\xff" * 4096
        write_cache_file(path, bytes(content))
    with pytest.raises(UsageError):
        await node.restart_process()
    with node.select_cache_directory():
        node.cluster.local.start_nodes([NAME])
    await wait_until(
        lambda: not (paths[0].exists() and node.cluster.local.is_running(NAME)), TIMEOUT_S
    )
    assert not paths[0].exists()


async def test_kernel_damaged_in_memory_ends_the_node_and_its_spilled_kv(node):
    await node.restart_with_spilled_kv()
    node.cluster.local.signal_nodes([NAME], signal.SIGUSR1)
    assert "the kernels failed the self-test" in await node.wait_for_exit()
    assert not list(node.spill_directory.iterdir())
    node.link_intact_kernels()
    await assert_cluster_continues_and_node_recovers(node)


async def test_weight_damaged_in_memory_ends_the_node_and_its_spilled_kv(node):
    # A writer that precedes the node denies it the lease, so only the scrub can see this change.
    with node.model_file.open("r+b"):
        await node.restart_with_spilled_kv()
        flip_bit(node.model_file, 8 * MODEL.config.num_experts * MODEL.config.expert_bytes)
    assert f"{node.model_file} no longer match their checksum" in await node.wait_for_exit()
    assert not list(node.spill_directory.iterdir())
    await assert_cluster_continues_and_node_recovers(node)


async def test_other_homes_discard_their_kv_although_the_faulty_node_stays_down(node):
    cluster = node.cluster
    with node.model_file.open("r+b"):
        await node.restart_process()
        while (home := await complete_verified_turn(cluster, "edge-2")) == SITE:
            pass
        flip_bit(node.model_file, 8 * MODEL.config.num_experts * MODEL.config.expert_bytes)
    await node.wait_for_exit()
    async with asyncio.timeout(30):
        while (await cluster.get_status(home))["kv_cache"]["cache_count"]:
            await asyncio.sleep(0.05)


async def test_node_exits_before_its_mapped_weights_are_overwritten(node):
    await node.restart_process()
    request, events = replace(REQUEST, max_tokens=400), []
    async with node.cluster.connect("edge-2") as client:
        turn = asyncio.create_task(client.put_turn("overwritten", 0, request, events.append))
        await wait_until(lambda: events, TIMEOUT_S)
        with node.model_file.open("r+b") as file:
            file.write(bytes(node.model_file.stat().st_size))
        await turn
        assert_dialogue_is_exact(await client.get_dialogue("overwritten"))
    assert f"{node.model_file} for writing" in await node.wait_for_exit()
    await assert_cluster_continues_and_node_recovers(node)


async def test_wrong_weights_with_a_valid_checksum_are_refused_by_peers(node):
    wrong_weights = dataclasses.replace(MODEL.weights, down_gain=0.5)
    write_packed_model(dataclasses.replace(MODEL, weights=wrong_weights), node.model_file)
    with node.select_cache_directory():
        checksum = open_packed_model(MODEL).checksum
        node.cluster.local.start_nodes([NAME])
    await wait_until(lambda: checksum in node.cluster.read_log("edge-2"), TIMEOUT_S)
    assert await complete_verified_turn(node.cluster, "edge-2") != SITE
    assert NAME in (await node.cluster.get_status("edge-2"))["unreachable_nodes"]
