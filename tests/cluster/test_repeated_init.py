"""`init` keeps the earlier value of each option that it is not given again."""

from stickymoe.config.node_config import load_node_config
from tests.support.commands import run_command, write_topology_file
from tests.support.configs import create_topology


def test_omitted_options_keep_their_values(tmp_path):
    def run_init(*options):
        run_command("init", f"--data-dir={tmp_path}", *options).check_returncode()
        return load_node_config(tmp_path / "nodes/edge-2-0/node.json")

    limits = {"expert_slots": 100_000, "max_experts_per_layer": 1000, "kv_memory_mib": 100_000}
    topology = create_topology(3, limits)
    topology_option = f"--topology={write_topology_file(tmp_path / 'topology.toml', topology)}"
    https_options = "--https-certificate=/etc/chain.pem", "--https-key=/etc/key.pem"
    expected = run_init(
        topology_option, "--base-port=9100", "--model=synthetic-large", *https_options
    )

    assert run_init(topology_option) == run_init() == expected
    changed = run_init("--no-https", "--base-port=9200")
    assert (changed.https, changed.address.http_port) == (None, 9203)
    assert run_init() == changed
