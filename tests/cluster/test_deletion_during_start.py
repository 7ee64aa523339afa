"""A node applies deletions to its caches while its turn log is still opening."""

import subprocess
import sys
from pathlib import Path

from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.configs import create_topology
from tests.support.waiting import wait_until

PROGRAM = """
import pathlib, sys, threading
from stickymoe.cli import serve
from stickymoe.turn_log.log_file import LogFile

LogFile.open_store = lambda _: threading.Event().wait()
serve.serve_node(pathlib.Path(sys.argv[1]))
"""


async def test_node_whose_log_is_opening_drops_a_deleted_cache(tmp_path):
    with run_cluster(tmp_path, create_topology(4)) as cluster:
        async with cluster.connect() as client:
            turn = await client.put_turn("d", 0, TurnRequest(message="text " * 100, max_tokens=4))
            home = cluster.get_node(turn.home)
            await cluster.stop(turn.home)
            (spill_file,) = Path(home.data_dir).glob("kv-cache/*.kv")
            with subprocess.Popen([sys.executable, "-c", PROGRAM, home.command[-1]]) as process:
                try:
                    await client.delete_dialogue("d")

                    await wait_until(lambda: not spill_file.exists(), TIMEOUT_S)
                finally:
                    process.kill()
