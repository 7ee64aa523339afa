"""`chat`, `status`, `keys` and `demo` against real nodes."""

import asyncio
import json
import os
import pty
import select
import signal
import subprocess

import pytest

from stickymoe.cli.chat_session import ReplyPrinter
from stickymoe.cluster.keys import get_key_id
from stickymoe.cluster.process import build_command
from stickymoe.config.api_keys import hash_key
from stickymoe.errors import NotFoundError, ServiceError, UnauthorizedError
from stickymoe.schema import TokenEvent, TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_usage_error, run_command
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), create_topology(4)) as cluster:
        yield cluster


def read_until(terminal, expected_text):
    output = b""
    while not output.endswith(expected_text.encode()):
        assert select.select([terminal], [], [], TIMEOUT_S)[0], output
        output += os.read(terminal, 1)


async def test_chat_in_a_terminal_survives_the_loss_of_its_entry_site(cluster):
    terminal, device = pty.openpty()
    command = build_command("chat", f"--cluster={cluster.cluster_file}", "--dialogue=terminal")
    command += ("--site=edge-2", "--max-tokens=10", "--system=Be brief.")
    with subprocess.Popen(command, stdin=device, stdout=device, stderr=device) as process:
        os.close(device)
        try:
            read_until(terminal, "> ")
            for index, message in enumerate(["héllo 🙂", "again"]):
                os.write(terminal, f"{message}\n".encode())
                read_until(terminal, f"[turn {index}: ")
                read_until(terminal, "> ")
                cluster.kill("edge-2")
            os.write(terminal, b"\x04")
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.send_signal(signal.SIGKILL)
            os.close(terminal)
            await cluster.restart("edge-2")
    async with cluster.connect() as client:
        turns = (await client.get_dialogue("terminal")).turns
    assert [(turn.system, turn.message) for turn in turns] == [
        ("Be brief.", "héllo 🙂"),
        (None, "again"),
    ]


async def test_chat_reads_a_pipe_and_resumes_a_dialogue(cluster):
    arguments = ["chat", "--cluster", cluster.cluster_file, "--dialogue=pipe", "--max-tokens=10"]
    first = run_command(*arguments, input="one\r\n\r\ntwo\r\n")
    resumed = run_command(*arguments, input="three")
    async with cluster.connect() as client:
        turns = (await client.get_dialogue("pipe")).turns
    replies = [turn.reply for turn in turns]
    assert [turn.message for turn in turns] == ["one", "two", "three"]
    assert first.stdout.splitlines() == replies[:2]
    assert resumed.stdout.splitlines() == ["> one", replies[0], "> two", *replies[1:]]


def test_chat_reports_unusable_options(cluster, tmp_path):
    arguments = ["chat", "--cluster", cluster.cluster_file]
    assert_usage_error(run_command("chat", "--cluster", tmp_path), "stickymoe up")
    assert_usage_error(run_command(*arguments, "--site", "edge-9"), "edge-9")
    assert_usage_error(run_command(*arguments, "--api-key", "wrong", input=""), "key")
    assert_usage_error(run_command(*arguments, "--dialogue", "a b", input=""), "a b")


def test_retried_reply_is_printed_once_without_control_characters(capsys):
    printer = ReplyPrinter()
    for attempt in (["a", "b"], ["a"], ["a", "bc", "\x1b[2J"]):
        printer.restart_reply(OSError())
        for text in attempt:
            printer.add_token(TokenEvent(text, 1))
    assert capsys.readouterr().out == "abc\ufffd[2J"


async def test_status_reports_an_unreachable_node(cluster):
    await cluster.wait_until_caught_up()
    result = run_command("status", "--cluster", cluster.cluster_file)
    assert result.returncode == 0, result.stdout + result.stderr
    assert all(node.name in result.stdout for node in cluster.nodes)
    cluster.pause("edge-3")
    try:
        result = run_command("status", "--cluster", cluster.cluster_file, "--json")
    finally:
        cluster.resume("edge-3")
    assert result.returncode == 1
    assert "error" in json.loads(result.stdout)["edge-3-0"]


async def test_running_nodes_apply_added_and_revoked_keys(cluster):
    async def wait_for_error(key, expected_error):
        for site in cluster.sites:
            async with asyncio.timeout(TIMEOUT_S), cluster.connect(site, key=key) as client:
                while True:
                    with pytest.raises(ServiceError) as raised:
                        await client.get_dialogue("absent")
                    if raised.type is expected_error:
                        break

    data_option = f"--data-dir={cluster.cluster_file.parent}"
    key = run_command("keys", "add", "acme", data_option).stdout.strip()
    await wait_for_error(key, NotFoundError)
    request = TurnRequest(message="hello", max_tokens=4)
    async with cluster.connect(key=key) as client:
        await client.put_turn("rotated", 0, request)
    new_key = run_command("keys", "add", "acme", data_option).stdout.strip()
    run_command("keys", "revoke", get_key_id(hash_key(key)), data_option)
    await wait_for_error(key, UnauthorizedError)

    keys_file = cluster.local.directory.get_config_file("edge-1-0").with_name("api-keys.json")
    valid_content = keys_file.read_bytes()
    keys_file.write_text("{")
    cluster.local.signal_nodes(["edge-1-0"], signal.SIGHUP)
    await wait_until(lambda: "API keys not reloaded" in cluster.read_log("edge-1"))
    keys_file.write_bytes(valid_content)
    async with cluster.connect("edge-1", key=new_key) as client:
        assert (await client.put_turn("rotated", 1, request)).index == 1


@pytest.mark.usefixtures("leased_cpus")
def test_demo_verifies_its_replies_and_removes_its_files(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    result = run_command("demo", "--base-port", reserve_ports(21), cwd=tmp_path, env=environment)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "synthetic-small has random weights, so its replies are not language" in result.stdout
    assert "Killed " in result.stdout
    assert "All 16 replies are saved and equal the reference" in result.stdout
    assert not list(tmp_path.iterdir())
