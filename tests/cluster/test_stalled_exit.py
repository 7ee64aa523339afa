"""`serve` exits after its node has stopped, even if a thread is blocked in disk I/O."""

import subprocess
import sys

import pytest

from stickymoe.cluster.locks import find_lock_owner
from stickymoe.config.node_config import load_node_config
from tests.support.configs import create_node_configs

PROGRAM = """
import asyncio, concurrent.futures, pathlib, sys, threading, types
from stickymoe.cli import serve

async def run_node(config, entry_processes):
    executor = concurrent.futures.ThreadPoolExecutor() if sys.argv[2] == "own" else None
    function = int if sys.argv[2] == "none" else threading.Event().wait
    asyncio.get_running_loop().run_in_executor(executor, function)

sys.modules["stickymoe.node"] = types.SimpleNamespace(run_node=run_node)
serve.EXIT_TIMEOUT_S = 600 if sys.argv[2] == "none" else 0.1
serve.serve_node(pathlib.Path(sys.argv[1]))
"""
LATE_THREAD_PROGRAM = """
import pathlib, sys, threading, types
from stickymoe.cli import serve

def outlive_main_thread():
    threading.main_thread().join()
    print(flush=True)
    sys.stdin.read()

async def run_node(config, entry_processes):
    threading.Thread(target=outlive_main_thread).start()

sys.modules["stickymoe.node"] = types.SimpleNamespace(run_node=run_node)
serve.EXIT_TIMEOUT_S = 600
serve.serve_node(pathlib.Path(sys.argv[1]))
"""


@pytest.mark.parametrize(("blocked_executor", "status"), [("none", 0), ("own", 1), ("default", 1)])
def test_process_exits_after_its_node_stops(tmp_path, blocked_executor, status):
    create_node_configs(tmp_path)
    command = [sys.executable, "-c", PROGRAM, next(tmp_path.rglob("node.json")), blocked_executor]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert (result.returncode, result.stderr) == (status, "")


def test_directory_stays_locked_while_a_thread_may_write(tmp_path):
    create_node_configs(tmp_path)
    config_file = next(tmp_path.rglob("node.json"))
    command = [sys.executable, "-c", LATE_THREAD_PROGRAM, config_file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()

        assert find_lock_owner(load_node_config(config_file).data_dir) == process.pid
