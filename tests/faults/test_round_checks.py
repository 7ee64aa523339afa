"""The audit's checks of shared histories, bursts and stalls report each planted violation."""

import asyncio
import random
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from benchmarks.audit import probes, stalled_disks
from benchmarks.audit.bursts import GREETING, check_burst
from benchmarks.audit.openai_api import CHAT_PATH, build_body
from benchmarks.audit.record import FRESH_SEED, Operation
from benchmarks.audit.syscall_blocker import install_syscall_filter
from tests.faults.records import EDITED, FIRST, SECOND, check_sequence, create_refusal
from tests.faults.test_conversation_checker import create_post, create_read

NODES = [SimpleNamespace(name="node")]


def create_round(round_type, cluster=None):
    injector = SimpleNamespace(findings=[], cluster=cluster)
    return round_type(injector, None, random.Random(1), Counter())


def test_stopped_and_regenerated_reply_must_not_continue_another_conversation():
    saved_variant = replace(SECOND, seed=5)
    regeneration = create_post("b", "e", FIRST, saved_variant)
    record = [
        create_post("b", "e", FIRST),
        replace(create_post("b", "e", FIRST, SECOND), outcome="disconnected", event=None),
        replace(regeneration, request=replace(regeneration.request, seed=FRESH_SEED)),
        create_post("a", "d", FIRST),
        create_post("a", "d", FIRST, SECOND),
        create_read("e", FIRST, saved_variant),
    ]
    assert not check_sequence(*record, create_read("d", FIRST, SECOND))
    requests = (FIRST, SECOND, EDITED)
    record += [create_post("b", "d", *requests), create_read("d", *requests)]
    assert check_sequence(*record) == {"not_isolated"}


def test_greeting_is_sent_as_a_leading_assistant_message():
    post = Operation("POST", "", "", request=replace(FIRST, history=(GREETING,)), path=CHAT_PATH)
    assert build_body(post)["messages"] == [
        {"role": "assistant", "content": GREETING.reply},
        {"role": "user", "content": FIRST.message},
    ]


@pytest.mark.parametrize(
    ("outcome", "expected_kinds"),
    [("ok", []), ("busy", []), ("unavailable", ["unavailable"]), ("no_response", ["unavailable"])],
)
def test_burst_without_a_fault_may_be_refused_only_as_busy(outcome, expected_kinds):
    operations = [create_refusal(0, FIRST, item) for item in ("ok", outcome, "ok")]
    assert [finding.kind for finding in check_burst("burst", operations)] == expected_kinds


async def test_failing_and_hanging_requests_are_stalled_but_a_successful_retry_is_not(monkeypatch):
    async def send_without_response(_node):
        await asyncio.Event().wait()

    failure, success = (create_refusal(0, FIRST, outcome) for outcome in ("unavailable", "ok"))
    probe_round = create_round(probes.ProbeRound)
    await probe_round.check_requests_end([AsyncMock(side_effect=[failure, success])], NODES, "")
    assert not probe_round.injector.findings

    monkeypatch.setattr(probes, "RETRY_TIMEOUT_S", 0.1)
    senders = [AsyncMock(return_value=item) for item in (success, failure)]
    await probe_round.check_requests_end([*senders, send_without_response], NODES, "")
    (finding,) = probe_round.injector.findings
    assert (finding.kind, finding.detail) == ("stalled", "2 of 3 have no result after 0.1 s")


@pytest.mark.parametrize(
    ("state", "exit_status", "expected_kinds"),
    [("disk failed", 1, []), ("ready", 1, ["not_reported"]), ("disk failed", 0, ["not_reported"])],
)
async def test_stalled_disk_must_be_reported(monkeypatch, state, exit_status, expected_kinds):
    monkeypatch.setattr(stalled_disks, "STATE_TIMEOUT_S", 0)
    cluster = SimpleNamespace(get_status=AsyncMock(return_value={"state": state}))
    disk_round = create_round(stalled_disks.StalledDiskRound, cluster)
    disk_round.run_command = AsyncMock(return_value=exit_status)
    await disk_round.check_stall_is_reported("site")
    assert [finding.kind for finding in disk_round.injector.findings] == expected_kinds


def test_filter_delays_the_fsync_of_a_child_without_failing_it(tmp_path):
    program = "import os; print(flush=True); os.fsync(os.open('.', os.O_RDONLY))"
    is_unblocked = threading.Event()

    def start_child():
        install_syscall_filter(["fsync"], is_unblocked)
        command = [sys.executable, "-c", program]
        return subprocess.Popen(command, stdout=subprocess.PIPE, cwd=tmp_path)

    with ThreadPoolExecutor(1) as executor, executor.submit(start_child).result() as child:
        try:
            child.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                child.wait(0.3)
        finally:
            is_unblocked.set()
    assert child.returncode == 0
