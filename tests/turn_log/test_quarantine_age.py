"""Only a file of the current history counts as older than its tombstones."""

import pytest
from msgspec.structs import replace

from stickymoe.turn_log.core.quarantine import has_outlived_tombstones, is_superseded
from stickymoe.turn_log.core.shard_map import NO_REPLICAS, ShardMap

CURRENT_MAP = ShardMap(7, 50, {}, {0: NO_REPLICAS}, timeline=20, period=40, first_period=10)


@pytest.mark.parametrize(
    ("cluster_id", "timeline", "period", "expected"),
    [
        (7, 20, 9, (True, True)),
        (7, 20, 10, (False, False)),
        (7, 19, 9, (True, False)),
        (7, 21, 9, (False, False)),
        (8, 20, 0, (False, False)),
    ],
)
def test_periods_are_compared_within_one_history(cluster_id, timeline, period, expected):
    file_map = replace(CURRENT_MAP, cluster_id=cluster_id, timeline=timeline, period=period)
    results = has_outlived_tombstones(file_map, CURRENT_MAP), is_superseded(file_map, CURRENT_MAP)
    assert results == expected


def test_file_from_before_a_cold_start_is_not_superseded():
    file_map = replace(CURRENT_MAP, period=9)
    assert not is_superseded(file_map, replace(CURRENT_MAP, cold_start_number=1))
