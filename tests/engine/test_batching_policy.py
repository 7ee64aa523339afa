from types import SimpleNamespace

from stickymoe.engine.batching_policy import choose_batching
from stickymoe.placement.forecast import Forecast
from tests.support.engines import MODEL


def choose_parameters(running_count, row_wait_s, cohort_wait_s):
    forecast = Forecast(True, row_wait_s, row_wait_s, cohort_wait_s, cohort_wait_s, 0, 0)
    monitor = SimpleNamespace(rows_per_sequence=2.0)
    return choose_batching(MODEL.config, running_count, monitor, forecast)


def test_cohort_count_of_an_edge_home_does_not_grow_with_load():
    idle, loaded, busy = (choose_parameters(count, 0.07, 0.09) for count in (4, 60, 180))
    assert idle.cohort_size == 1 < 3 * loaded.cohort_size == busy.cohort_size
    assert busy.send_interval_ns == 0


def test_cohorts_of_a_cloud_home_shrink_with_its_distance_and_share_writes():
    edge, near_cloud, far_cloud = (
        choose_parameters(160, *waits_s) for waits_s in [(0.07, 0.09), (0.015, 0.15), (0.06, 0.42)]
    )
    assert edge.cohort_size > near_cloud.cohort_size > far_cloud.cohort_size == 1
    assert 0 < near_cloud.send_interval_ns < far_cloud.send_interval_ns


def test_home_that_holds_every_expert_forms_cohorts():
    assert choose_parameters(160, 0.0, 0.0).cohort_size > 1
