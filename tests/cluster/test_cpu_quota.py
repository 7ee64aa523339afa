import math

import pytest
from msgspec.structs import replace

from stickymoe.cluster.cpu_quota import read_cpu_quota
from stickymoe.model.registry import load_model
from stickymoe.placement.runtime.neighborhood import Neighborhood
from tests.support.configs import create_node_configs, create_topology

V1_FILES = {"cpu,cpuacct/cpu.cfs_period_us": "100000\n"}


@pytest.mark.parametrize(
    ("membership", "files", "expected_quota"),
    [
        ("0::/\n", {"cpu.max": "250000 100000\n"}, 2.5),
        ("0::/a/b\n", {"a/b/cpu.max": "max 100000\n", "a/cpu.max": "50000 100000\n"}, 0.5),
        ("0::/a/b\n", {"a/b/cpu.max": "300000 100000\n", "c/cpu.max": "1000 100000\n"}, 3),
        ("0::/a\n", {"a/cpu.max": "max 100000\n"}, math.inf),
        ("3:cpu,cpuacct:/docker/id\n", V1_FILES | {"cpu,cpuacct/cpu.cfs_quota_us": "200000\n"}, 2),
        ("3:cpu,cpuacct:/\n", V1_FILES | {"cpu,cpuacct/cpu.cfs_quota_us": "-1\n"}, math.inf),
        ("3:cpuset:/\n", {}, math.inf),
    ],
)
def test_the_lowest_quota_of_the_hierarchy_applies(tmp_path, membership, files, expected_quota):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (files | {"proc/self/cgroup": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert read_cpu_quota(tmp_path) == expected_quota


def test_a_quota_lowers_only_the_cores_of_its_own_node(tmp_path):
    topology = create_topology(site_fields={"cores_per_node": 8})
    config = replace(create_node_configs(tmp_path, topology)[0], max_core_count=2)
    assert config.site.cores_per_node == 2 and config.topology == topology
    neighborhood = Neighborhood(config, load_model(topology.model).config, membership=None)
    assert neighborhood.site in neighborhood.group
