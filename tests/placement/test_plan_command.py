import json

from stickymoe.slo import MAX_TTFT_S
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import create_topology
from tests.support.placement import load_scenario


def test_default_topology_survives_the_loss_of_any_site():
    result = run_command("plan")
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("edge-a5") == 3
    assert "unavailable" not in result.stdout


def test_json_report_names_homes_and_outage_costs(tmp_path):
    path = write_topology_file(tmp_path / "topology.toml", load_scenario("two-metros"))
    report = json.loads(run_command("plan", "--topology", path, "--json").stdout)
    sites = {site["name"]: site for site in report["sites"]}
    assert all(site["forecast"]["meets_slo"] for site in sites.values())
    assert [name for name in sites if sites[name]["forecast"]["needs_prefill_peers"]] == ["cloud-e"]
    assert sum(map(len, sites["edge-b3"]["experts"].values())) == 384
    outage = sites["edge-b3"]["outage"]
    before, after = outage["before_repair"]["edge-b1"], outage["after_repair"]["edge-b1"]
    assert after["prefill_s"] < before["prefill_s"]
    assert outage["load_count"] > 0


def test_outage_costs_omit_a_site_that_needs_prefill_peers(tmp_path):
    path = write_topology_file(tmp_path / "topology.toml", load_scenario("two-metros"))
    rows = [line.split() for line in run_command("plan", "--topology", path).stdout.splitlines()]
    _, forecast_row, _ = (row for row in rows if row[:1] == ["cloud-e"])
    *_, outage_row = (row for row in rows if row[:1] == ["edge-b1"])
    assert forecast_row[-2:] == ["with", "peers"]
    assert int(outage_row[1]) < 1000 * MAX_TTFT_S < int(forecast_row[1])


def test_unusable_input_gets_one_message(tmp_path):
    topology = create_topology(3, {"expert_slots": 100})
    path = write_topology_file(tmp_path / "topology.toml", topology)
    assert_usage_error(run_command("plan", "--topology", path), "expert_slots", "300", "1536")
    assert_usage_error(run_command("plan", "--expert-zipf", "nan"), "--expert-zipf nan")
