"""Replays modelled passes through the pacing rules, and judges each reply as the SLO does.

    python -m benchmarks.pacing [--replies N]

The pass times, tokens per pass and delays are fitted to journal/full-size.md. `home` is the rule of
a home that paces by itself; `entry` is the product's. See journal/token-pacing.md.
"""

import argparse
import math
import random
from dataclasses import dataclass

import numpy as np

from stickymoe.dialogues.relay.pacer import SLOT_NS, ReleaseSchedule, get_nearest_slot
from stickymoe.engine.step_loop.pacing import RELEASE_GRIDS_NS
from stickymoe.slo import MAX_SLOWEST_TENTH_GAP_S, compute_slowest_tenth_gap
from stickymoe.ticks import MAX_BUFFERED_TOKENS, MEAN_RELEASE_GAP_NS, TICK_NS, get_tick_phase_ns

SHORT_REPLY_TOKENS = 100
TICK_S, BATCH_S, GAP_S = TICK_NS / 1e9, RELEASE_GRIDS_NS[0][0] / 1e9, MEAN_RELEASE_GAP_NS / 1e9


@dataclass
class Conditions:
    """Means. A relay's and a client's delays are exponential."""

    pass_s: float
    relay_delay_s: float
    client_delay_s: float


def draw_lognormal(rng, mean, sigma):
    return rng.lognormvariate(math.log(mean) - sigma**2 / 2, sigma)


class Reply:
    """One reply at its home. Its passes depend on the level of its jitter buffer."""

    def __init__(self, seed, conditions):
        self.rng = rng = random.Random(seed)
        self.token_count = min(2000, max(2, int(draw_lognormal(rng, 350, 0.8))))
        self.time_s = draw_lognormal(rng, 1.23 * conditions.pass_s, 0.44)
        self.phase_s = rng.uniform(0, BATCH_S)
        self.length = 1
        self._pass_s = draw_lognormal(rng, conditions.pass_s, 0.15)
        self._acceptance = min(0.7, rng.gauss(0.54, 0.06))
        self._relay_delay_s = conditions.relay_delay_s
        self._client_delay_s = draw_lognormal(rng, conditions.client_delay_s, 0.6)
        self._delay_rng = random.Random(-seed)

    def run_pass(self, held_count):
        rng = self.rng
        is_urgent = (rng.random() < 0.6 or self.length < 8) and held_count < 4
        self.time_s += draw_lognormal(rng, self._pass_s * (0.82 if is_urgent else 1.04), 0.15)
        self.time_s += rng.expovariate(1 / 0.12) * (rng.random() < 0.03)
        refill = 0.07 if is_urgent else 0.05 * max(0, 1 - (held_count / 9.6) ** 2)
        accepted_count = min(7, int(math.log(rng.random(), self._acceptance + refill)))
        self.length = min(self.token_count, self.length + 1 + accepted_count)

    def draw_relay_delay(self):
        return self._delay_rng.expovariate(1 / self._relay_delay_s)

    def draw_client_delay(self):
        return self._delay_rng.expovariate(1 / self._client_delay_s)


def pace_at_home(reply):
    """Return the release times, and the count of relayed items."""
    times_s, release_s = [], 0.0
    while reply.length < reply.token_count:
        length, release_s = reply.length, max(release_s, reply.time_s)
        reply.run_pass(length - len(times_s))
        while len(times_s) < length and release_s < reply.time_s:
            tokens_per_tick = (length - len(times_s)) * TICK_S / 0.8
            times_s += [release_s + reply.draw_relay_delay()] * max(1, round(tokens_per_tick))
            tick = (release_s + 0.001 - reply.phase_s) // TICK_S
            release_s = (tick + (1 if tokens_per_tick > 0.75 else 2)) * TICK_S + reply.phase_s
    times_s += [reply.time_s + reply.draw_relay_delay()] * (reply.length - len(times_s))
    return times_s, len(set(times_s))


def choose_release_s(now_s, phase_s, underflow_s):
    for interval_s, reserve_s in np.divide(RELEASE_GRIDS_NS, 1e9).tolist():
        due_s = now_s - (now_s - phase_s) % interval_s + interval_s
        if due_s + reserve_s <= underflow_s:
            return due_s
    return now_s


def send_batches(reply):
    """Return the (arrival time, length) of each item, by the rule of `step_loop.pacing`."""
    items, sent_count, underflow_s, due_s = [], 0, 0.0, math.inf
    while reply.length < reply.token_count:
        now_s, length = reply.time_s, reply.length
        due_s = min(due_s, choose_release_s(now_s, reply.phase_s, underflow_s))
        reply.run_pass(max(0, underflow_s - now_s) / GAP_S + length - sent_count)
        if due_s < reply.time_s:
            end_s = max(underflow_s, due_s - GAP_S / 2) + (length - sent_count) * GAP_S
            underflow_s = min(end_s, due_s + MAX_BUFFERED_TOKENS * GAP_S)
            items.append((due_s + reply.draw_relay_delay(), length))
            sent_count, due_s = length, math.inf
    return [*items, (reply.time_s + reply.draw_relay_delay(), reply.length)]


def pace_at_entry(reply):
    request_ns = get_tick_phase_ns() + int(reply.phase_s * 1e9)
    schedule, items, times_s, received_count = (
        ReleaseSchedule(request_ns),
        send_batches(reply),
        [],
        0,
    )
    for index, (arrival_s, length) in enumerate(items):
        while len(times_s) < received_count:
            release_s = (schedule.next_slot * SLOT_NS + get_tick_phase_ns() - request_ns) / 1e9
            if release_s >= arrival_s:
                break
            count = schedule.plan_release(received_count - len(times_s), schedule.next_slot)
            times_s += [release_s] * count
        slot, received_count = get_nearest_slot(request_ns + int(arrival_s * 1e9)), length
        if index == len(items) - 1:
            times_s += [arrival_s] * (length - len(times_s))
        elif slot >= schedule.next_slot:
            times_s += [arrival_s] * schedule.plan_release(length - len(times_s), slot)
    return times_s, len(items)


def judge_replies(pace_reply, conditions, reply_count):
    rows = []
    for seed in range(1, reply_count + 1):
        reply = Reply(seed, conditions)
        release_times_s, item_count = pace_reply(reply)
        delays_s = {time_s: reply.draw_client_delay() for time_s in release_times_s}
        times_s = np.maximum.accumulate([time_s + delays_s[time_s] for time_s in release_times_s])
        count = reply.token_count
        is_on_time = (times_s <= 0.3 + 0.1 * np.arange(count)).all()
        mean_gap_s = (times_s[-1] - times_s[0]) / (count - 1)
        tail_s = compute_slowest_tenth_gap(times_s)
        rows.append((count, tail_s, is_on_time, mean_gap_s, len(delays_s), item_count))
    counts, tails_s, on_time, mean_gaps_s, event_counts, item_counts = np.transpose(rows)
    is_slow = tails_s > MAX_SLOWEST_TENTH_GAP_S
    return (
        f"{is_slow.mean():.1%} | {is_slow[counts < SHORT_REPLY_TOKENS].mean():.1%} | "
        f"{1000 * np.median(tails_s):.0f} | {on_time.mean():.1%} | "
        f"{1000 * mean_gaps_s.mean():.1f} | "
        f"{event_counts.sum() / counts.sum():.2f} | {item_counts.sum() / counts.sum():.2f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replies", type=int, default=4000)
    options = parser.parse_args()
    print(
        "| Pass, ms | Paced at | Slow gaps | Of short replies | Median slowest tenth, ms | On time "
        "| ms per token | Writes per token | Items per token |"
    )
    for values in (
        (0.15, 0.003, 0.003),
        (0.17, 0.005, 0.004),
        (0.2, 0.006, 0.006),
        (0.24, 0.008, 0.006),
        (0.3, 0.008, 0.006),
    ):
        for name, pace_reply in {"home": pace_at_home, "entry": pace_at_entry}.items():
            results = judge_replies(pace_reply, Conditions(*values), options.replies)
            print(f"| {1000 * values[0]:.0f} | {name} | {results} |", flush=True)


if __name__ == "__main__":
    main()
