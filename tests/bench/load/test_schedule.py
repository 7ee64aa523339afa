import itertools
from collections import Counter

import numpy as np
import pytest

from stickymoe.bench.load.schedule import Schedule
from stickymoe.bench.load.topics import compute_zipf_weights
from stickymoe.bench.workload import Burst
from stickymoe.errors import UsageError
from tests.support.workloads import create_constant, load_standard_workload

SITES = [f"edge-{index}" for index in range(10)]
SLOT_COUNT = 4000


def create_schedule(**overrides):
    return Schedule(load_standard_workload(**overrides), SITES, 32_000, framing_tokens=3)


def list_due_turns(schedule, slot_count, end_s):
    due_turns = []
    for slot_index in range(slot_count):
        plan = schedule.plan_slot(slot_index)
        due_s = plan.first_delay_s
        while due_s < end_s:
            turn = next(plan.turns)
            due_turns.append((due_s, turn))
            due_s = schedule.advance_time(due_s, turn.shape.interval_s, turn.dialogue.entry_site)
    return due_turns


@pytest.fixture(scope="module")
def due_turns():
    return list_due_turns(create_schedule(bursts=()), SLOT_COUNT, 8000)


def test_the_start_has_the_long_run_turn_rate_and_context_size(due_turns):
    first_turns = [turn for due_s, turn in due_turns if due_s < 100]
    late_turns = [turn for due_s, turn in due_turns if due_s >= 4000]
    assert len(first_turns) / 100 == pytest.approx(len(late_turns) / 4000, rel=0.05)
    assert np.mean([turn.prompt_tokens for turn in first_turns]) == pytest.approx(
        np.mean([turn.prompt_tokens for turn in late_turns]), rel=0.07
    )


def test_200_000_standard_dialogues_make_1730_turns_and_600_000_tokens_per_second(due_turns):
    scale = 200_000 / SLOT_COUNT / 8000
    reply_tokens = sum(turn.shape.reply_tokens for _, turn in due_turns)
    assert len(due_turns) * scale == pytest.approx(1730, rel=0.02)
    assert reply_tokens * scale == pytest.approx(600_000, rel=0.02)


def test_contexts_reach_the_limit_without_passing_it(due_turns):
    longest = max(turn.prompt_tokens + turn.shape.reply_tokens for _, turn in due_turns)
    assert 31_900 < longest <= 32_000


def test_seeds_are_distinct(due_turns):
    assert len({turn.seed for _, turn in due_turns}) == len(due_turns)


def test_sites_and_topics_follow_zipf(due_turns):
    schedule, dialogues = create_schedule(), [turn.dialogue for _, turn in due_turns]
    sites = Counter(dialogue.entry_site for dialogue in dialogues)
    topics = Counter(schedule.get_topic_index(item.topic_quantile, 0) for item in dialogues)
    for counts, count, exponent in (sites, 10, 0.65), (topics, 16, 1.0):
        shares = [value / len(due_turns) for _, value in counts.most_common()]
        assert shares == pytest.approx(compute_zipf_weights(count, exponent), abs=0.015)


def test_a_slot_depends_only_on_the_seed_and_its_index():
    def list_turns(seed, slot_index):
        return list(itertools.islice(create_schedule(seed=seed).plan_slot(slot_index).turns, 50))

    assert list_turns(1, 7) == list_turns(1, 7)
    assert list_turns(1, 7) not in (list_turns(2, 7), list_turns(1, 8))
    assert create_schedule(seed=1).entry_sites != create_schedule(seed=2).entry_sites


def test_a_burst_multiplies_the_turn_rate_of_its_share_of_sites():
    schedule = create_schedule(bursts=(Burst(300, 300, load_factor=3, site_fraction=0.3),))
    burst_sites = {site for site in SITES if schedule.advance_time(300, 30, site) == 310}
    assert len(burst_sites) == 3
    counts = Counter(
        (turn.dialogue.entry_site in burst_sites, due_s // 300)
        for due_s, turn in list_due_turns(schedule, 2000, 900)
    )
    assert counts[True, 1] / counts[True, 0] == pytest.approx(3, rel=0.1)
    assert counts[True, 2] / counts[True, 0] == pytest.approx(1, rel=0.1)
    assert counts[False, 1] / counts[False, 0] == pytest.approx(1, rel=0.1)


def test_overlapping_bursts_multiply():
    schedule = create_schedule(bursts=(Burst(10, 10, 2, 1), Burst(15, 10, 3, 1)))
    assert schedule.advance_time(0, 10 + 5 * 2 + 5 * 6 + 5 * 3 + 1, SITES[0]) == 26


def test_topic_popularity_is_reshuffled_once_per_period():
    def list_topics(period_s, time_s):
        schedule = create_schedule(topic_shift_s=period_s, topic_zipf=0)
        return [schedule.get_topic_index((rank + 0.5) / 16, time_s) for rank in range(16)]

    assert list_topics(0, -1) == list_topics(0, 1000) == sorted(list_topics(60, 0))
    assert list_topics(60, -1) != list_topics(60, 0) == list_topics(60, 59) != list_topics(60, 60)


def test_a_later_workload_changes_topics_and_bursts_but_not_the_turns():
    schedule = create_schedule()
    expected_turns = list(itertools.islice(schedule.plan_slot(7).turns, 50))
    assert schedule.get_topic_index(0.5, 0) > 0
    schedule.set_workload(load_standard_workload(seed=9, topic_zipf=2, bursts=(Burst(0, 9, 2, 1),)))
    assert list(itertools.islice(schedule.plan_slot(7).turns, 50)) == expected_turns
    assert (schedule.get_topic_index(0.5, 0), schedule.advance_time(0, 8, SITES[0])) == (0, 4)


def test_a_workload_without_a_fitting_turn_is_refused():
    with pytest.raises(UsageError, match="no turn fits"):
        create_schedule(message_tokens=create_constant(40_000)).plan_slot(0)


def test_a_single_shift_keeps_the_topics_before_it_and_lasts():
    def list_topics(shift_at_s, time_s):
        schedule = create_schedule(topic_shift_at_s=shift_at_s, topic_zipf=0)
        return [schedule.get_topic_index((rank + 0.5) / 16, time_s) for rank in range(16)]

    assert list_topics(None, 0) == list_topics(300, -60) == list_topics(300, 299)
    assert list_topics(None, 0) != list_topics(300, 300) == list_topics(-1000, -60)
