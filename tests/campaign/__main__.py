"""The damage campaign: flips, cuts and deletes bytes in the files of real nodes, under load, and judges the fleet.

    python -m tests.campaign OUT [--seed N] [--fleets N] [--rounds N]

It exits with 0 only if no client got a wrong answer and every fleet healed by itself. `OUT/SEED/` has each fleet's
damages, its clients' history and its logs. A seed fixes the rounds, but not what the files hold when they are hit.
"""

import argparse
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.campaign.damage import AT_RANDOM, TARGETS, Damage
from tests.campaign.fleet import kind_of_node
from tests.campaign.trial import Outcome, run_trial


def table(damages: list[Damage]) -> str:
    """How often each kind of file of each kind of node got each kind of damage, in Markdown."""
    kinds = [*AT_RANDOM, *(f"aim: {target}" for target in TARGETS)]
    rows: dict[tuple[str, str], list[Damage]] = {}
    for damage in damages:
        rows.setdefault((kind_of_node(damage.node), f"`{damage.file_kind}`"), []).append(damage)
    lines: list[list[object]] = [["node", "file", *kinds, "all"], ["---"] * (len(kinds) + 3)]
    for names, own in (*sorted(rows.items()), (("all", ""), damages)):
        counts = Counter(damage.kind for damage in own)
        lines.append([*names, *(counts[kind] or "" for kind in kinds), len(own)])
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)


def report(outcomes: list[Outcome], wall_s: float) -> None:
    damages = [damage for outcome in outcomes for damage in outcome.damages]
    print(f"\n{table(damages)}\n")
    for name, number in sorted(sum((outcome.counts for outcome in outcomes), Counter[str]()).items()):
        print(f"{number:9d}  {name}")
    if times_s := [time_s for outcome in outcomes for time_s in outcome.healing_s]:
        print(
            f"\nA round took {statistics.median(times_s):.0f} s at the median, and {max(times_s):.0f} s at most."
        )
    failed = sorted(outcome.seed for outcome in outcomes if outcome.problems)
    print(
        f"{len(damages)} damages to {len(outcomes)} fleets in {wall_s:.0f} s. Fleets with problems: {failed}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="of the first fleet; the others count on from it")
    parser.add_argument("--fleets", type=int, default=6)
    parser.add_argument(
        "--rounds", type=int, default=18, help="for each fleet, with six or seven damages each"
    )
    parser.add_argument("--at-once", type=int, default=6, help="fleets side by side; each takes 1.5 cores")
    parser.add_argument("--patience", type=float, default=120, help="seconds that a fleet may take to heal")
    parser.add_argument("--python", default=sys.executable, help="the one that has the Overfly to be tried")
    options = parser.parse_args()

    began_s, outcomes = time.monotonic(), []
    with ProcessPoolExecutor(options.at_once) as pool:
        trials = [
            pool.submit(
                run_trial,
                options.out.resolve() / str(seed),
                seed,
                options.rounds,
                options.python,
                options.patience,
            )
            for seed in range(options.seed, options.seed + options.fleets)
        ]
        for trial in as_completed(trials):
            outcomes.append(outcome := trial.result())
            print(f"seed {outcome.seed}: {len(outcome.damages)} damages, {len(outcome.problems)} problems")
            print("".join(f"    {problem[:300]}\n" for problem in outcome.problems[:5]), end="", flush=True)
    report(outcomes, time.monotonic() - began_s)
    return int(any(outcome.problems for outcome in outcomes))


if __name__ == "__main__":
    sys.exit(main())
