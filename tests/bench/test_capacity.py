import pytest

from stickymoe.bench.capacity import LoadSteps


def run_search(load_steps, capacity):
    is_met_by_load = {}
    while (dialogue_count := load_steps.choose_next_load(is_met_by_load)) is not None:
        assert dialogue_count not in is_met_by_load
        is_met_by_load[dialogue_count] = dialogue_count <= capacity
    return list(is_met_by_load)


@pytest.mark.parametrize(
    ("load_steps", "capacity", "expected"),
    [
        (LoadSteps(100, 1000, 100, 100), 250, [100, 200, 300]),
        (LoadSteps(100, 1000, 100, 25), 260, [100, 200, 300, 250, 275]),
        (LoadSteps(100, 250, 100, 25), 900, [100, 200, 250]),
        (LoadSteps(100, 1000, 100, 25), 0, [100, 50, 25]),
        (LoadSteps.create_single(100), 0, [100]),
        (LoadSteps.create_single(100), 900, [100]),
    ],
)
def test_search_sequence(load_steps, capacity, expected):
    assert run_search(load_steps, capacity) == expected


def test_the_search_brackets_every_capacity():
    for capacity in range(1, 300):
        assert {capacity, capacity + 1} <= set(run_search(LoadSteps(50, 1000, 37, 1), capacity))
