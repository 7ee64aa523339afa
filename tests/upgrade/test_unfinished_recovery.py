"""The fixture of 29e2305 accepted a data loss, but that release did not record the merge."""

from tests.support.cluster import TIMEOUT_S
from tests.support.commands import run_command
from tests.support.waiting import wait_until
from tests.upgrade.released_data import run_upgraded_cluster


async def test_status_fails_until_a_rebalance_finishes_the_recovery(tmp_path):
    with run_upgraded_cluster(tmp_path, "29e2305", "balanced") as upgraded:
        await upgraded.cluster.wait_until_caught_up()
        option = f"--cluster={upgraded.cluster.cluster_file}"

        result = run_command("status", option)

        assert result.returncode == 1 and "unfinished recovery" in result.stdout, result.stdout
        run_command("rebalance", option, timeout=TIMEOUT_S).check_returncode()
        await wait_until(lambda: run_command("status", option).returncode == 0, TIMEOUT_S)
