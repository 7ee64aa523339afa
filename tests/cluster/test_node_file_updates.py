"""Installing new node files never replaces a turn log or changes the node's directory."""

import os
import re
import subprocess
from pathlib import Path

from stickymoe.cluster.local import open_local_cluster
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import count_ports, create_node_configs, create_topology
from tests.support.ports import lease_ports

MANUAL_FILE = Path(__file__).parents[2] / "docs" / "operations.md"


def test_init_refuses_a_directory_with_the_data_of_up(tmp_path):
    topology, root = create_topology(), tmp_path / "cluster"
    with (
        lease_ports(count_ports(topology)) as base_port,
        open_local_cluster(topology, root, base_port) as cluster,
    ):
        Path(cluster.nodes["edge-1-0"].data_dir).mkdir()
    options = ["--topology", write_topology_file(tmp_path / "t.toml", topology), "--data-dir", root]
    assert_usage_error(run_command("init", *options), "stickymoe up", str(root / "reserve"))
    assert not (root / "cluster.json").exists()
    (root / "reserve").unlink()
    assert run_command("init", *options).returncode == 0


def test_documented_copy_commands_keep_the_log_and_the_directory(tmp_path):
    config = create_node_configs(tmp_path / "cluster")[0]
    source, target = config.data_dir.parent, tmp_path / "host" / config.name
    for directory, content in ((source, "trial"), (target, "live")):
        (directory / "data").mkdir(parents=True)
        (directory / "data" / "turn-log.sqlite").write_text(content)
    # The mode stands in for the owner, which only root can change: `cp -a` copies both.
    source.chmod(0o750)
    target.chmod(0o700)
    commands = re.findall(
        r"^ *(\w.* NAME\b.* /var/lib/stickymoe/\S*)$", MANUAL_FILE.read_text(), re.M
    )
    assert commands
    for command in commands:
        script = command.replace("-o stickymoe", f"-o {os.getuid()}").replace("NAME", config.name)
        script = script.replace("/var/lib/stickymoe", str(target.parent))
        subprocess.run(["sh", "-c", script], cwd=source.parent, check=True)
        assert (target / "data" / "turn-log.sqlite").read_text() == "live"
        assert target.stat().st_mode & 0o777 == 0o700
        for path in filter(Path.is_file, source.iterdir()):
            assert (target / path.name).read_bytes() == path.read_bytes()
            (target / path.name).unlink()
