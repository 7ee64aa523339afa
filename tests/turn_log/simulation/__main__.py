"""Runs many schedules: `python -m tests.turn_log.simulation --schedules 100000`."""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.turn_log.simulation.mutations import MUTATIONS
from tests.turn_log.simulation.search import find_violation


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedules", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--mutation", nargs="+", choices=[*MUTATIONS, "all"], default=[None])
    parser.add_argument("--damage", action="store_true", help="also damage stored entries")
    parser.add_argument("--small-pages", action="store_true", help="read one entry per request")
    parser.add_argument("--expiry", action="store_true", help="expire tombstones, and reuse keys")
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.schedules)
    has_unexpected_result = False
    with ProcessPoolExecutor(options.processes) as pool:
        for mutation in MUTATIONS if "all" in options.mutation else options.mutation:
            totals, violations = Counter(), []
            run_seed = partial(
                find_violation,
                mutation=mutation,
                has_damage=options.damage,
                has_small_pages=options.small_pages,
                replica_count=options.replicas,
                has_expiry=options.expiry,
            )
            results = pool.map(run_seed, seeds, chunksize=20)
            for seed, (violation, counts) in zip(seeds, results, strict=True):
                totals += counts
                violation = violation or ("needed a recovery" if counts["recoveries"] else None)
                violations += [(seed, violation)] * (violation is not None)
            label = mutation or f"{dict(totals)}\nunmodified"
            print(f"{label}: {len(violations)} of {len(seeds)} fail {violations[:3]}", flush=True)
            has_unexpected_result |= bool(violations) != bool(mutation)
    return has_unexpected_result


if __name__ == "__main__":
    sys.exit(main())
