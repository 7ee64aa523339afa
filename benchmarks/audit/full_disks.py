"""Fills the file systems of one site or of all, and reads, deletes and restarts on them."""

import asyncio
import contextlib
import errno
import os
import random
import subprocess
import sys
import tempfile
import threading
from collections.abc import AsyncIterator, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO

from benchmarks.audit.clients import DialogueClient, Sender
from benchmarks.audit.end_users import Conversation, create_id, create_shared_requests
from benchmarks.audit.nodes import fetch_statuses
from benchmarks.audit.probes import ProbeRound, wait_until
from benchmarks.audit.record import Fault
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.config.topology import Topology

FILL_ACTION = "fill_disks"
NAMESPACE_VARIABLE = "STICKYMOE_AUDIT_HAS_MOUNT_NAMESPACE"
LOG_SPACE_MIB = 256
PROBE_COUNT = 16
FILLER_CHUNK_BYTES = 64 << 10
FILL_INTERVAL_S = 0.005
WRITE_MESSAGE_CHARACTERS = 1000
STATE_TIMEOUT_S = 45.0


def plan_full_disk_rounds(rng: random.Random) -> list[list[Fault]]:
    """The phase says how the full sites stop before their restart."""
    rounds = [
        [Fault(FILL_ACTION, role, phase)]
        for role in ("replica", "all")
        for phase in ("kill", "stop")
    ]
    rng.shuffle(rounds)
    return rounds


def enter_mount_namespace() -> None:
    """Execute this program again in a private mount namespace, whose mounts end with it."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", *sys.orig_argv])


def mount_data_directories(topology: Topology, nodes: Iterable[ClusterNode]) -> None:
    for node in nodes:
        Path(node.data_dir).mkdir(exist_ok=True)
        size_mib = topology.get_site(node.site).kv_disk_mib + LOG_SPACE_MIB
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", node.data_dir], check=True
        )


def _fill_file_systems(files: Iterable[BinaryIO]) -> None:
    for file in files:
        try:
            while True:
                file.write(bytes(FILLER_CHUNK_BYTES))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


@contextlib.asynccontextmanager
async def _keep_file_systems_full(files: Sequence[BinaryIO]) -> AsyncIterator[None]:
    """A node whose log is full deletes spill files, and is then rightly `ready`."""
    stop_event = threading.Event()

    def fill_repeatedly() -> None:
        while not stop_event.wait(FILL_INTERVAL_S):
            _fill_file_systems(files)

    filler = asyncio.create_task(asyncio.to_thread(fill_repeatedly))
    try:
        yield
    finally:
        stop_event.set()
        await filler


class FullDiskRound(ProbeRound):
    """Before each step, an unnamed file takes whatever space the nodes have freed."""

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        cluster = self.injector.cluster
        sites = cluster.sites if fault.role == "all" else [self.rng.choice(cluster.sites)]
        before_restart, after_restart = [await self._prepare_deletions() for _ in range(2)]
        with self.record_fault(fault, *sites), contextlib.ExitStack() as stack:
            files = [
                stack.enter_context(tempfile.TemporaryFile(buffering=0, dir=directory))
                for site in sites
                for directory in self.injector.list_data_directories(site)
            ]
            fill_disks = partial(asyncio.to_thread, _fill_file_systems, files)

            async def are_reported() -> bool:
                await self._send_large_turns()
                return "ready" not in await self._fetch_states(sites)

            await fill_disks()
            async with _keep_file_systems_full(files):
                await wait_until(are_reported, STATE_TIMEOUT_S)
                await self._check_status_reports(sites)
            await self._check_requests(before_restart, "on full disks")
            if fault.phase == "stop":
                await cluster.stop(*sites)
            await asyncio.to_thread(cluster.kill, *sites)
            await fill_disks()
            await cluster.restart(*sites)
            await self._check_requests(after_restart, "after a restart on full disks")
        await self.check_nodes_are_ready("after the disks have space again")

    async def _prepare_deletions(self) -> list[Sender]:
        """Save dialogues through both APIs, and return the requests that delete them."""
        senders = [probe.send_deletion for probe in await self.start_probes(PROBE_COUNT)]
        user, request = create_id(self.rng), create_shared_requests(self.rng)[0]
        conversation = Conversation(self.recorder, self.rng, DEFAULT_TENANT, user, window=1)
        for _ in range(3):
            await conversation.run_turn(
                conversation.create_post(conversation.create_private_request(request))
            )
        await conversation.read_dialogues()
        return [*senders, partial(self.recorder.delete_user, DEFAULT_TENANT, user)]

    async def _send_large_turns(self) -> None:
        """Use up the free pages inside the log files."""
        clients = [DialogueClient(self.recorder, self.rng) for _ in range(PROBE_COUNT)]
        await asyncio.gather(
            *(
                item.send_request(item.create_request(WRITE_MESSAGE_CHARACTERS, 1))
                for item in clients
            )
        )

    async def _fetch_states(self, sites: Sequence[str]) -> list[str]:
        statuses = await fetch_statuses(self.injector.cluster)
        return [status["state"] for status in statuses if status["site"] in sites]

    async def _check_status_reports(self, sites: Sequence[str]) -> None:
        states, exit_status = await self._fetch_states(sites), await self.run_command("status")
        self.coverage.update(f"full nodes in state {state!r}" for state in states)
        if "ready" in states or exit_status == 0:
            detail = f"full nodes have {states=}, and `status` has {exit_status=}"
            self.add_finding("not_reported", "cluster", detail)

    async def _check_requests(self, deletions: Sequence[Sender], context: str) -> None:
        await asyncio.gather(
            self.check_dialogues_are_readable(context),
            self.check_requests_succeed(deletions, self.list_nodes(), f"DELETE {context}"),
        )
        await self.check_deletions(context)
