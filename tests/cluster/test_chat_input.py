"""`stickymoe chat` sends every line of its input, whole."""

import asyncio
import contextlib
import math
import os
import pty
import signal
import subprocess
import termios
import threading
import tty

import pytest

from stickymoe.cluster.process import build_command
from tests.support.commands import assert_usage_error, run_command
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


def discard_output(terminal):
    with contextlib.suppress(OSError):
        while os.read(terminal, 4096):
            pass


async def list_messages(cluster):
    return [turn.message for turn in (await cluster.nodes[0].client.get_dialogue("d")).turns]


async def test_pasted_lines_are_one_message(tmp_path):
    async with run_dialogue_cluster(tmp_path) as cluster:
        terminal, device = pty.openpty()
        command = build_command("chat", f"--cluster={tmp_path}", "--dialogue=d", "--max-tokens=4")
        streams = {"stdin": device, "stdout": device, "stderr": device}
        with subprocess.Popen(command, env=os.environ | {"TERM": "xterm"}, **streams) as process:
            os.close(device)
            try:
                output = b""
                while b"> " not in output:
                    output += await asyncio.to_thread(os.read, terminal, 4096)
                assert b"\x1b[?2004h" in output  # Only then does a terminal mark a paste.
                os.write(terminal, b"\x1b[200~one\rtwo\x1b[201~\r/exit\r")
                await wait_until(lambda: process.poll() is not None, 120)
            finally:
                process.kill()
                os.close(terminal)
        assert await list_messages(cluster) == ["one\ntwo"]


@pytest.mark.parametrize("case", ["plain", "redirected", "resumed"])
async def test_a_line_pasted_during_a_reply_is_never_saved_truncated(tmp_path, case):
    is_redirected = case == "redirected"
    message = "word " * 1200 + "end"
    async with run_dialogue_cluster(tmp_path) as cluster:
        cluster.configure_engines(token_limit=1)
        terminal, device = pty.openpty()
        shell_attributes = termios.tcgetattr(terminal)
        command = build_command("chat", f"--cluster={tmp_path}", "--dialogue=d", "--max-tokens=4")
        stdout = subprocess.DEVNULL if is_redirected else device
        with subprocess.Popen(command, stdin=device, stdout=stdout, stderr=device) as process:
            os.close(device)
            reader = threading.Thread(target=discard_output, args=[terminal])
            reader.start()
            try:
                os.write(terminal, b"first\n")
                await wait_until(cluster.count_generations, 120)
                if case == "resumed":  # A shell restores its own modes when a job stops.
                    termios.tcsetattr(terminal, termios.TCSANOW, shell_attributes)
                    process.send_signal(signal.SIGCONT)
                    await wait_until(
                        lambda: not termios.tcgetattr(terminal)[tty.LFLAG] & termios.ICANON
                    )
                os.write(terminal, f"{message}\n/exit\n".encode())
                cluster.configure_engines(token_limit=math.inf)
                await wait_until(lambda: process.poll() is not None, 120)
            finally:
                process.kill()
                reader.join()
                os.close(terminal)
        assert await list_messages(cluster) == (["first"] if is_redirected else ["first", message])


async def test_a_pipe_has_no_commands_and_a_key_may_end_with_a_line_break(tmp_path):
    async def run_chat(key):
        arguments = ["chat", "--cluster", tmp_path, "--dialogue=d", "--api-key", key]
        return await asyncio.to_thread(run_command, *arguments, input="one\n/exit\ntwo\n")

    async with run_dialogue_cluster(tmp_path) as cluster:
        assert_usage_error(await run_chat("ali\nce"), "--api-key")
        assert (await run_chat("alice\r\n")).returncode == 0
        assert await list_messages(cluster) == ["one", "/exit", "two"]


async def test_chat_continues_after_it_ran_in_the_background(tmp_path):
    async with run_dialogue_cluster(tmp_path) as cluster:
        cluster.configure_engines(token_limit=1)
        terminal, device = pty.openpty()
        command = build_command("chat", f"--cluster={tmp_path}", "--dialogue=d", "--max-tokens=4")
        # With job control, `wait` also returns when the terminal stops the job.
        marker_path = tmp_path / "in-background"
        script = f'"$@"; bg; touch {marker_path}; wait %1; fg'
        shell_command = ["setsid", "--ctty", "bash", "-m", "-c", script, "bash", *command]
        with subprocess.Popen(shell_command, stdin=device, stdout=device, stderr=device) as shell:
            os.close(device)
            reader = threading.Thread(target=discard_output, args=[terminal])
            reader.start()
            try:
                os.write(terminal, b"first\n")
                await wait_until(cluster.count_generations, 120)
                os.write(terminal, b"\x1a")  # Ctrl-Z.
                await wait_until(marker_path.exists)
                cluster.configure_engines(token_limit=math.inf)
                os.write(terminal, b"second\n/exit\n")
                await wait_until(lambda: shell.poll() is not None, 120)
            finally:
                shell.kill()
                reader.join()
                os.close(terminal)
        assert shell.returncode == 0
        assert await list_messages(cluster) == ["first", "second"]


@pytest.mark.parametrize("case", ["suspended", "started in the background"])
async def test_input_is_echoed_once_after_fg(tmp_path, case):
    def read_output():
        with contextlib.suppress(OSError):
            while data := os.read(terminal, 4096):
                output.extend(data)

    def is_canonical():
        return termios.tcgetattr(terminal)[tty.LFLAG] & termios.ICANON

    # `stty` sets the modes of an interactive shell, during and after its own prompt.
    start = '"$@"' if case == "suspended" else 'stty -echo -icanon; "$@" & wait %1'
    script = f"{start}; stty echo icanon; echo resuming; fg"
    async with run_dialogue_cluster(tmp_path) as cluster:
        cluster.configure_engines(forced_reply=b"yes")
        output, (terminal, device) = bytearray(), pty.openpty()
        command = build_command("chat", f"--cluster={tmp_path}", "--max-tokens=4")
        shell_command = ["setsid", "--ctty", "bash", "-m", "-c", script, "bash", *command]
        with subprocess.Popen(shell_command, stdin=device, stdout=device, stderr=device) as shell:
            os.close(device)
            reader = threading.Thread(target=read_output)
            reader.start()
            try:
                if case == "suspended":
                    await wait_until(lambda: output.endswith(b"> "), 120)
                    os.write(terminal, b"typed")
                    await wait_until(lambda: output.endswith(b"typed"))
                    os.write(terminal, b"\x1a")  # Ctrl-Z.
                await wait_until(
                    lambda: b"resuming" in output and b"> " in output and not is_canonical(), 120
                )
                os.write(terminal, b"@\n")
                await wait_until(lambda: b"[turn 0" in output, 120)
                os.write(terminal, b"/exit\n")
                await wait_until(lambda: shell.poll() is not None, 120)
            finally:
                shell.kill()
                reader.join()
                os.close(terminal)
    assert output.replace(b'"$@"', b"").count(b"@") == 1
