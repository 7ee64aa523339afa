"""Computes the network floors of the placement policies, and times the planner.

Run from the repository root: `python -m benchmarks.placement`. Floors are in milliseconds, as the
mean and the worst over the edge homes, for a popularity whose five hottest experts take 30%.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.placement.planning.forecast import compute_forecast, compute_shares
from stickymoe.placement.planning.groups import partition_sites, sort_groups
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import (
    QUICK_MOVE_COUNT,
    THOROUGH_MOVE_COUNT,
    create_prior_popularity,
    plan_group,
    plan_placement,
    replan_placement,
)
from stickymoe.placement.planning.transition import plan_step
from tests.support.placement import (
    MODEL_CONFIG,
    create_skewed_popularity,
    generate_topology,
    load_scenario,
    start_placement_cluster,
)
from tests.support.waiting import wait_until

POPULARITY = create_skewed_popularity()
FLOOR_FIELDS = {"decode": "token_gap_s", "cohort": "cohort_token_gap_s", "prefill": "prefill_s"}


def compute_edge_forecasts(network, placement, popularity=POPULARITY):
    homes = [index for index, site in enumerate(network.sites) if site.kind == "edge"]
    return [compute_forecast(network, placement, popularity, home) for home in homes]


def format_floors(forecasts):
    columns = []
    for label, field in FLOOR_FIELDS.items():
        floors_ms = [1000 * getattr(forecast, field) for forecast in forecasts]
        columns.append(f"{label} {np.mean(floors_ms):.0f}/{max(floors_ms):.0f}")
    wait_count = np.mean([forecast.remote_waits_per_token for forecast in forecasts])
    row_count = np.mean([forecast.sent_rows_per_token for forecast in forecasts])
    return f"{', '.join(columns)}, waits {wait_count:.1f}, rows sent {row_count:.1f}"


def compare_policies():
    topology = load_scenario("one-metro")
    for layer_limit in (32, None):
        sites = [
            msgspec.structs.replace(site, max_experts_per_layer=layer_limit)
            for site in topology.sites[:5]
        ]
        network = Network.from_topology(topology, MODEL_CONFIG, sites)
        problem = network.create_problem(POPULARITY, has_backup=True)
        for policy in ("striped", "eplb", "latency"):
            placement = plan_placement(problem, policy)
            shares = np.array([compute_shares(placement, POPULARITY, d) for d in problem.delays_s])
            called_count = ((shares > 0) & (problem.delays_s[:, None] > 0)).sum(2).mean()
            print(
                f"layer limit {layer_limit}, {policy}:",
                f"{format_floors(compute_edge_forecasts(network, placement))},",
                f"sites called {called_count:.2f}, peak load {shares.mean((0, 1)).max() * 5:.2f}",
            )


def compare_gather_sites():
    for name in ("thin-link", "hub-and-spoke", "one-metro"):
        for policy in ("eplb", "latency"):
            for gather in ("home", "auto"):
                topology = load_scenario(name, placement=policy, gather=gather)
                network = Network.from_topology(topology, MODEL_CONFIG, topology.sites)
                placement = plan_group(topology, MODEL_CONFIG, topology.sites, POPULARITY)
                forecasts = compute_edge_forecasts(network, placement)
                print(f"{name}, {policy}, gather {gather}: {format_floors(forecasts)}")


def simulate_rounds(label, network, current, popularity):
    """Replan as a coordinator does until the placement is stable, and return it."""
    problem = network.create_problem(popularity, has_backup=True)
    history, move_count = [current], QUICK_MOVE_COUNT
    for seed in range(20):
        target = replan_placement(problem, "latency", history[-1], move_count, seed)
        if target is history[-1] and move_count == THOROUGH_MOVE_COUNT:
            break
        while not np.array_equal(step := plan_step(problem, history[-1], target), history[-1]):
            history.append(step)
        move_count = THOROUGH_MOVE_COUNT
    forecasts = [compute_edge_forecasts(network, p, popularity) for p in history if p.any(0).all()]
    peak_gap_s = max(forecast.cohort_token_gap_s for step in forecasts for forecast in step)
    load_count = (np.diff(np.array(history, np.int8), axis=0) > 0).sum()
    print(
        f"{label}: {seed} rounds, {len(history) - 1} steps, {load_count} loads,",
        f"{len(history) - len(forecasts)} steps to coverage, peak cohort {peak_gap_s * 1000:.0f}",
        f"\n  from {format_floors(forecasts[0])}\n  to   {format_floors(forecasts[-1])}",
    )
    return history[-1]


def simulate_lifecycle():
    topology = load_scenario("two-metros")
    for group in partition_sites(topology, MODEL_CONFIG):
        network = Network.from_topology(topology, MODEL_CONFIG, group)
        degraded_network = Network.from_topology(topology, MODEL_CONFIG, group[1:])
        shifted = (POPULARITY + create_skewed_popularity(seed=1)) / 2
        initial = plan_group(topology, MODEL_CONFIG, group, create_prior_popularity(MODEL_CONFIG))
        current = simulate_rounds("first traffic", network, initial, POPULARITY)
        current = simulate_rounds("topic shift", network, current, shifted)
        current = simulate_rounds(f"{group[0].name} lost", degraded_network, current[1:], shifted)
        simulate_rounds("returned", network, np.concatenate([initial[:1], current]), shifted)


def time_initial_plans():
    for topology in (load_scenario("two-metros"), load_scenario("dunmere"), generate_topology(50)):
        start_time = time.process_time()
        groups = sort_groups(topology, topology.sites[0], partition_sites(topology, MODEL_CONFIG))
        grouped_time = time.process_time()
        plan_group(topology, MODEL_CONFIG, groups[0], create_prior_popularity(MODEL_CONFIG))
        print(
            f"{sum(site.node_count for site in topology.sites)} nodes:",
            f"grouping {1000 * (grouped_time - start_time):.1f} ms,",
            f"first plan {time.process_time() - grouped_time:.2f} s,",
            f"{len(groups[0]) + len(groups[1]) - 1} peers",
        )


async def time_replanning():
    topology = load_scenario("two-metros")
    group = partition_sites(topology, MODEL_CONFIG)[0]
    problem = Network.from_topology(topology, MODEL_CONFIG, group).create_problem(POPULARITY, True)
    current = plan_group(topology, MODEL_CONFIG, group, create_prior_popularity(MODEL_CONFIG))

    def run_round(move_count):
        start_time = time.thread_time()
        plan_step(problem, current, replan_placement(problem, "latency", current, move_count))
        return time.thread_time() - start_time

    for move_count in (QUICK_MOVE_COUNT, THOROUGH_MOVE_COUNT) * 3:
        task, times = asyncio.create_task(asyncio.to_thread(run_round, move_count)), []
        while not task.done():
            times.append(time.perf_counter())
            await asyncio.sleep(0.001)
        print(
            f"{move_count} moves: {1000 * task.result():.0f} ms of CPU,",
            f"longest event-loop delay {1000 * np.diff(times).max() - 1:.1f} ms",
        )


async def time_repair():
    """Run the twelve placement services of two-metros.toml in one process, and stop one."""
    with tempfile.TemporaryDirectory() as directory:
        topology = load_scenario("two-metros")
        async with start_placement_cluster(Path(directory), topology, 10) as cluster:
            await asyncio.sleep(15)
            await cluster.stop_node("edge-b1-0")
            start_time = time.monotonic()
            await wait_until(lambda: not cluster.memberships["edge-b2-0"].is_alive("edge-b1-0"))
            detection_s = time.monotonic() - start_time
            await wait_until(lambda: cluster.get_experts("edge-b").all())
            repair_s = time.monotonic() - start_time
            print(f"detected after {detection_s:.2f} s, metro-b complete after {repair_s:.2f} s")


if __name__ == "__main__":
    compare_policies()
    compare_gather_sites()
    simulate_lifecycle()
    time_initial_plans()
    asyncio.run(time_replanning())
    asyncio.run(time_repair())
