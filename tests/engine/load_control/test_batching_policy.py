from types import SimpleNamespace

import pytest

from stickymoe.capacity.interface import Sample
from stickymoe.engine.load_control.batching_policy import choose_batching, compute_headroom
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.placement.planning.forecast import Forecast
from tests.support.engines import MODEL


def choose_parameters(running_count, row_wait_s, cohort_wait_s, core_count=2, headroom=1.0):
    forecast = Forecast(True, row_wait_s, row_wait_s, cohort_wait_s, cohort_wait_s, 0, 0)
    monitor = SimpleNamespace(rows_per_sequence=2.0)
    return choose_batching(MODEL.config, running_count, monitor, forecast, core_count, headroom)


def test_cohort_count_of_an_edge_home_does_not_grow_with_load():
    idle, loaded, busy = (choose_parameters(count, 0.07, 0.09) for count in (4, 60, 180))
    assert idle.max_cohort_size == 1 < loaded.max_cohort_size < busy.max_cohort_size
    assert loaded.max_cohort_count == busy.max_cohort_count


def test_many_cores_get_more_cohorts_only_once_four_are_half_full():
    counts = [choose_parameters(n, 0.07, 0.09, 8).max_cohort_count for n in (20, 200, 330, 700)]
    assert counts == [4, 4, 6, 8]


def test_each_further_cohort_replaces_an_urgent_one_except_the_last():
    parameters = [choose_parameters(count, 0.07, 0.09, 8) for count in (200, 330, 700)]
    assert [item.max_urgent_cohort_count for item in parameters] == [4, 2, 1]


def test_cohorts_hold_every_sequence_with_its_drafts():
    for running_count in range(9, 2000):
        size, count, *_ = choose_parameters(running_count, 0.07, 0.09)
        assert size * count >= running_count
        assert 2 * size <= MAX_BATCH_ROWS


def test_cohorts_of_a_cloud_home_shrink_with_its_distance():
    edge, near_cloud, far_cloud = (
        choose_parameters(160, *waits_s) for waits_s in [(0.07, 0.09), (0.015, 0.15), (0.06, 0.42)]
    )
    assert edge.max_cohort_size > near_cloud.max_cohort_size > far_cloud.max_cohort_size == 1
    assert near_cloud.send_interval_ns == 0 < far_cloud.send_interval_ns


def test_home_that_holds_every_expert_forms_cohorts():
    assert choose_parameters(160, 0.0, 0.0).max_cohort_size > 1


@pytest.mark.parametrize("field", ["worker_utilization", "link_utilization"])
@pytest.mark.parametrize(
    ("utilization", "expected_counts"), [(0.1, (7, 1)), (0.7, (7, 1)), (0.8, (6, 1)), (0.9, (4, 0))]
)
def test_extra_cohorts_and_urgent_passes_end_near_saturation(field, utilization, expected_counts):
    headroom = compute_headroom(Sample(event_loop_utilization=1.0, **{field: utilization}))
    parameters = choose_parameters(390, 0.07, 0.09, core_count=16, headroom=headroom)
    assert (parameters.max_cohort_count, parameters.max_urgent_cohort_count) == expected_counts
