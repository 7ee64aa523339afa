import pytest

from stickymoe.engine.load_control.costs import estimate_costs
from stickymoe.engine.speculation.drafting import Drafter
from stickymoe.engine.step_loop.prompt_merging import awaits_cohort
from stickymoe.engine.step_loop.scheduler import _scale_slice_ns, precedes_requests
from stickymoe.engine.step_loop.state import Batch, Scheduler, Sequence
from stickymoe.experts.calls.dispatch import pop_local_request
from stickymoe.experts.exchange.state import Calls, Exchange, ExpertBatch, Request
from stickymoe.kernels.structs import Decoder
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import create_index_list
from stickymoe.native.struct import allocate_array
from tests.support.engines import MODEL
from tests.support.kernels import create_rows


@kernel
def pop_request_index(exchange):
    return pop_local_request(exchange).index


def test_a_small_request_overtakes_large_ones_only_until_they_have_waited_their_duration():
    issue_times_ns, row_counts = [0, 0, 10**6, 10**6, 10**7], [256, 256, 100, 10, 1]
    requests = allocate_array(Request, len(row_counts))
    for index, (issue_ns, row_count) in enumerate(zip(issue_times_ns, row_counts, strict=True)):
        batch = ExpertBatch(calls=Calls(row_count=row_count))
        requests[index].set_fields(index=index, issue_ns=issue_ns, batch=batch)
    indices = create_index_list(5, range(5))
    exchange = Exchange(requests=requests, local_requests=indices, top_k=2, call_cost_ns=1000)
    assert [pop_request_index(exchange) for _ in row_counts] == [3, 2, 0, 1, 4]


def test_the_largest_request_of_a_batch_starts_first():
    requests, batch = allocate_array(Request, 3), ExpertBatch(calls=Calls(row_count=256))
    for index, call_count in enumerate([40, 250, 90]):
        requests[index].set_fields(index=index, call_count=call_count, batch=batch)
    indices = create_index_list(3, range(3))
    exchange = Exchange(requests=requests, local_requests=indices, top_k=2, call_cost_ns=1000)
    assert [pop_request_index(exchange) for _ in range(3)] == [1, 2, 0]


@pytest.mark.parametrize(
    ("is_first", "row_count", "position", "expected"),
    [(True, 50, 6000, True), (False, 50, 6000, False), (True, 250, 30_000, False)],
)
def test_only_a_cheap_first_pass_precedes_expert_calls(is_first, row_count, position, expected):
    scheduler = Scheduler(costs=estimate_costs(MODEL.config), worker_count=8)
    experts = ExpertBatch(calls=Calls(row_count=row_count), is_short_first_pass=is_first)
    batch = Batch(experts=experts, rows=create_rows([{"position": position}]))
    assert precedes_requests(scheduler, batch) == expected


@pytest.mark.parametrize(
    ("worker_count", "fuses_stages", "expected_ns"),
    [(2, True, 100), (6, True, 150), (32, True, 200), (32, False, 100)],
)
def test_slices_of_a_small_model_grow_with_the_workers(worker_count, fuses_stages, expected_ns):
    scheduler = Scheduler(worker_count=worker_count, fuses_stages=fuses_stages)
    assert _scale_slice_ns(scheduler, 100) == expected_ns


@pytest.mark.parametrize(
    ("fields", "row_count", "expected"),
    [
        ({}, 20, True),
        ({}, 129, False),
        ({"cohort_end_ns": 190_000_000}, 20, False),
        ({"cohort_count": 0}, 20, False),
        ({"prefill_batch_count": 1}, 20, False),
        ({"merges_prompts": False}, 20, False),
    ],
)
def test_a_short_prompt_awaits_a_cohort_only_if_its_first_token_is_in_time(
    fields, row_count, expected
):
    scheduler = Scheduler(
        exchange=Exchange(),
        decoder=Decoder(num_layers=24, num_experts_per_tok=2),
        costs=estimate_costs(MODEL.config),
        drafter=Drafter(pass_ns=60_000_000),
        worker_count=6,
        merges_prompts=True,
        cohort_count=1,
        cohort_end_ns=50_000_000,
    )
    scheduler.set_fields(**fields)
    lengths = dict.fromkeys(("length", "prompt_length", "prefill_row_count"), row_count)
    assert awaits_cohort(scheduler, Sequence(max_length=500, **lengths)) == expected
