"""A release that adds a protocol version replaces the current one, a node at a time."""

import asyncio
import itertools
import sys

from msgspec.structs import replace

from stickymoe.schema import TurnRequest
from tests.support import next_release_node
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.waiting import wait_until

REQUEST = TurnRequest(message="Tell me about tides.", max_tokens=8, ignore_eos=True)
REJECTION_MESSAGE = "peer rejected"


async def install_next_release(cluster, site, kept_version_count):
    await cluster.stop(site)
    node = cluster.get_node(site)
    arguments = str(kept_version_count), *node.command[node.command.index("serve") :]
    command = (sys.executable, "-P", next_release_node.__file__, *arguments)
    cluster.local.nodes[node.name] = replace(node, command=command)


async def upgrade_sites(cluster):
    """The last step is the release after the next, which drops the current versions."""
    for site, kept_count in [*zip(cluster.sites, itertools.repeat(1)), (cluster.sites[0], 0)]:
        await install_next_release(cluster, site, kept_count)
        await cluster.restart(site)
        await cluster.wait_until_caught_up()
        for entry_site in cluster.sites:
            async with cluster.connect(entry_site) as client:
                await client.put_turn(f"{site}-{kept_count}-{entry_site}", 0, REQUEST)


async def test_turns_continue_during_a_rolling_upgrade(tmp_path):
    with run_cluster(tmp_path) as cluster:
        async with cluster.connect() as client:
            upgrade = asyncio.create_task(upgrade_sites(cluster))
            turn_count = 0
            while not upgrade.done():
                await client.put_turn(f"d{turn_count // 4}", turn_count % 4, REQUEST)
                turn_count += 1
                await asyncio.wait([upgrade], timeout=1)
            await upgrade
            dialogues = [await client.get_dialogue(f"d{n}") for n in range((turn_count + 3) // 4)]
        assert sum(len(dialogue.turns) for dialogue in dialogues) == turn_count
        assert_equal_to_reference(dialogues[:3])
        for site in cluster.sites:
            log = cluster.read_log(site)
            assert REJECTION_MESSAGE not in log and "handler failed" not in log


async def test_release_without_a_common_version_is_rejected(tmp_path):
    with run_cluster(tmp_path) as cluster:
        site, other_site, _ = cluster.sites
        await install_next_release(cluster, site, kept_version_count=0)
        cluster.local.start_nodes([cluster.get_node(site).name])
        await wait_until(
            lambda: "the peer speaks protocol versions" in cluster.read_log(other_site), TIMEOUT_S
        )
        async with cluster.connect(other_site) as client:
            assert (await client.put_turn("d", 0, REQUEST)).home == other_site
