"""Released records name no model, and keep the cluster's first one through a model change."""

import pytest
from msgspec.structs import replace

from stickymoe.cluster.local import open_local_cluster
from tests.support.checkpoints import write_checkpoint
from tests.support.cluster import RunningCluster, run_cluster
from tests.support.commands import assert_usage_error, run_command
from tests.support.configs import count_ports, create_topology
from tests.support.ports import reserve_ports
from tests.upgrade import fixture
from tests.upgrade.fixture import Request
from tests.upgrade.released_data import NEW_MESSAGE, assert_equal_to_reference, run_upgraded_cluster


@pytest.mark.parametrize("release", ["4ef07f7", "8a7cc97"])
async def test_upgraded_dialogues_continue_under_another_model(tmp_path, release):
    with run_upgraded_cluster(tmp_path, release, "balanced") as upgraded:
        first_model = upgraded.cluster.local.description.model
    model = str(write_checkpoint(tmp_path / "model", "granitemoe"))
    topology = replace(fixture.create_site_topology(), model=model)
    base_port, dialogues = reserve_ports(count_ports(topology)), []
    with open_local_cluster(topology, tmp_path / "balanced", base_port, change_model=True) as local:
        local.prepare_model()
        local.start_cluster()
        upgraded.cluster = RunningCluster(local)
        for read in upgraded.live_reads:
            turns = (await upgraded.send_request(read.request)).body["turns"]
            assert {turn["model"] for turn in turns} == {first_model}
            body = {"message": NEW_MESSAGE, "max_tokens": 4, "stream": False}
            path = f"{read.request.path}/turns/{len(turns)}"
            call = await upgraded.send_request(Request("PUT", path, body, read.request.tenant))
            assert call.status == 200, call
            dialogues.append((await upgraded.send_request(read.request)).body)
        run_command("backup", "--cluster", tmp_path / "balanced", tmp_path / "backup", check=True)
    assert_equal_to_reference(dialogues)

    with run_cluster(tmp_path / "new", create_topology(model=model)) as cluster:
        result = run_command("restore", "--cluster", cluster.cluster_file, tmp_path / "backup")
    assert_usage_error(result, "upgraded turns", "--change-model")
