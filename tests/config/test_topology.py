import contextlib
import random
from pathlib import Path

import msgspec
import pytest

from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, Topology, load_topology
from stickymoe.errors import UsageError

SCENARIOS = Path(__file__).parents[2] / "scenarios"
DEFAULT_TEXT = DEFAULT_TOPOLOGY_PATH.read_text()


def load_text(tmp_path, text, encoding="utf-8"):
    path = tmp_path / "topology.toml"
    path.write_bytes(text.encode(encoding))
    return load_topology(path)


def remove_lines(*fragments):
    lines = DEFAULT_TEXT.splitlines()
    return "\n".join(line for line in lines if not any(text in line for text in fragments))


@pytest.mark.parametrize(
    ("name", "core_count"), [("one-metro", 7), ("two-metros", 24), ("dunmere", 1376)]
)
def test_scenarios_load_and_survive_a_json_round_trip(name, core_count):
    topology = load_topology(SCENARIOS / f"{name}.toml")
    assert sum(site.node_count * site.cores_per_node for site in topology.sites) == core_count
    assert msgspec.json.decode(msgspec.json.encode(topology), type=Topology) == topology


def test_site_pair_overrides_its_zones_in_both_directions(tmp_path):
    rule = '{ between = ["cloud-a", "edge-a2"], rtt_ms = 9 },'
    topology = load_text(tmp_path, DEFAULT_TEXT.replace("links = [", f"links = [{rule}"))
    assert topology.get_link("edge-a2", "cloud-a").rtt_ms == 9
    assert topology.get_link("cloud-a", "edge-a2").rtt_ms == 9
    assert topology.get_link("edge-a1", "cloud-a").rtt_ms == 6
    assert topology.get_link("edge-a1", "edge-a1").rtt_ms == 0


def test_bom_crlf_and_blank_lines_are_accepted(tmp_path):
    text = DEFAULT_TEXT.replace("\n", "\r\n\r\n")
    assert load_text(tmp_path, text, "utf-8-sig") == load_topology()


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("emulate_links", "emulate_link", "unknown field `emulate_link`"),
        ("kv_disk_mib", "kv_disk_mb", r"unknown field `kv_disk_mb`.*sites\[0\]"),
        ("model =", "policies = { x = 1 }\nmodel =", "unknown field `x`"),
        ("expert_slots = 384, ", "", "missing required field `expert_slots`"),
        ("cores_per_node = 1", "cores_per_node = 0", r"sites\[0\].cores_per_node = 0"),
        ("kv_memory_mib = 512", 'kv_memory_mib = "1G"', "kv_memory_mib = '1G'"),
        ("rtt_ms = 3", "rtt_ms = -3", r"links\[0\].rtt_ms = -3"),
        ("rtt_ms = 3", "rtt_ms = nan", "rtt_ms = nan"),
        ("bandwidth_mbps = 1000", "bandwidth_mbps = 0", "bandwidth_mbps = 0"),
        ('kind = "edge"', 'kind = "fog"', "fog"),
        ('name = "edge-a1"', 'name = "../a"', r"name = '\.\./a'"),
        ('name = "edge-a2"', 'name = "EDGE-A1"', "duplicate site name 'EDGE-A1'"),
        ('zone = "region-a"', 'zone = "edge-a1"', "is also a site name"),
        ("node_count = 1", 'node_count = 2, hosts = ["a"]', "node_count = 2 but lists 1 hosts"),
        ('["edge-a1", "edge-a2"]', '["edge-a1", "edge-x"]', "'edge-x' is neither a site nor"),
        ('["edge-a1", "edge-a2"]', '["edge-a1", "region-a"]', "two different sites or two zones"),
        ('["edge-a1", "edge-a2"]', '["edge-a1", "edge-a1"]', "two different sites or two zones"),
        ('["edge-a1", "edge-a2"]', '["edge-a3", "edge-a1"]', "duplicate link"),
        ("sites = [", "sites = ", "line 5"),
        ("model = ", "model =\xa0", r"line 2.*\\xa0"),
    ],
)
def test_invalid_topology_error_names_the_cause(tmp_path, old, new, expected_message):
    with pytest.raises(UsageError, match=expected_message):
        load_text(tmp_path, DEFAULT_TEXT.replace(old, new, 1))


def test_missing_link_error_names_both_sites(tmp_path):
    with pytest.raises(UsageError, match="missing link between sites 'edge-a2' and 'edge-a4'"):
        load_text(tmp_path, remove_lines('["edge-a2", "edge-a4"]'))


def test_two_sites_are_refused(tmp_path):
    with pytest.raises(UsageError, match="at least 3 sites"):
        load_text(tmp_path, remove_lines("edge-a", "metro-a"))


def test_unreadable_files_are_refused(tmp_path):
    with pytest.raises(UsageError, match="No such file"):
        load_topology(tmp_path / "missing.toml")
    with pytest.raises(UsageError, match="not UTF-8"):
        load_text(tmp_path, DEFAULT_TEXT, "utf-16")


def test_local_checkpoint_path_is_relative_to_the_topology_file(tmp_path):
    (tmp_path / "checkpoint").mkdir()
    (tmp_path / "checkpoint" / "config.json").touch()
    topology = load_text(tmp_path, DEFAULT_TEXT.replace("synthetic-small", "checkpoint"))
    assert topology.model == str(tmp_path / "checkpoint")
    assert load_topology(model="synthetic-large").model == "synthetic-large"


def test_mutated_files_load_or_raise_usage_error(tmp_path):
    generator = random.Random(1)
    replacements = ["", "-1", "inf", "9" * 30, '""', "[]", "{}", "true", "1979-05-27", "\0", "é"]
    for _ in range(1000):
        words = DEFAULT_TEXT.replace(",", " ,").split(" ")
        words[generator.randrange(len(words))] = generator.choice(replacements + words[:40])
        with contextlib.suppress(UsageError):
            load_text(tmp_path, " ".join(words))
