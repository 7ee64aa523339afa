import pytest

from stickymoe.errors import UsageError
from stickymoe.placement.planning.groups import count_model_copies, partition_sites
from tests.support.configs import create_topology
from tests.support.placement import MODEL_CONFIG, generate_topology, load_scenario


def test_each_cloud_joins_its_nearest_metro():
    groups = partition_sites(load_scenario("two-metros"), MODEL_CONFIG)
    zones = [{site.zone for site in group} for group in groups]
    assert zones == [{"metro-a", "region-a"}, {"metro-b", "region-e"}]


@pytest.mark.parametrize(
    "topology",
    [
        load_scenario("dunmere"),
        load_scenario("hub-and-spoke"),
        generate_topology(metro_count=50),
        create_topology(101, {"expert_slots": 384}),
    ],
)
def test_groups_are_small_and_each_holds_the_model(topology):
    groups = partition_sites(topology, MODEL_CONFIG)
    names = [site.name for group in groups for site in group]
    assert sorted(names) == sorted(site.name for site in topology.sites)
    assert all(len(group) <= 8 and count_model_copies(group, MODEL_CONFIG) for group in groups)


@pytest.mark.parametrize(
    ("site_count", "site_fields", "expected_message"),
    [
        (3, {"expert_slots": 511}, "too few expert_slots: the sites have 1533, .* needs 1536"),
        (3, {"max_experts_per_layer": 21}, "max_experts_per_layer totals 63 .* 64 experts"),
        (40, {"expert_slots": 40}, "spread over 40 sites .* limit is 31"),
    ],
)
def test_insufficient_capacity_names_its_cause(site_count, site_fields, expected_message):
    with pytest.raises(UsageError, match=expected_message):
        partition_sites(create_topology(site_count, site_fields), MODEL_CONFIG)


def test_exact_capacity_is_accepted():
    assert len(partition_sites(create_topology(3, {"expert_slots": 512}), MODEL_CONFIG)) == 1
