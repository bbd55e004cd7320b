"""Runs one benchmark: `python -m benchmarks NAME [ARGUMENTS]`. `NAME --help` says what it measures.

A benchmark is a module with `add_arguments(parser)`, and `run(args)`, which prints the figures and returns
whether they count. The exit code is 0 if they do.
"""

import argparse
import importlib
import sys

from overfly.model.errors import OverflyError

NAMES = (
    "main_job",
    "time_spent",
    "overload",
    "stage",
    "slow_machine",
    "crowd",
    "distance",
    "set_up",
    "paper_day",
    "cloud",
    "alternatives",
    "scale",
    "weeks",
    "month",
    "fresh_orbits",
    "year",
    "full_size",
    "contact",
    "download",
    "cloud_mask",
    "many_machines",
    "fault_check",
    "excuses",
    "hostile_clients",
    "customers",
    "mass_failure",
    "status_reads",
    "catalogue",
)


def main(words: list[str]) -> int:
    plain = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("python -m benchmarks", description=__doc__, formatter_class=plain)
    parser.add_argument("name", choices=NAMES)
    name = parser.parse_args(words[:1]).name
    # Only the one that is asked for is imported, so that the others add nothing to its time or memory.
    benchmark = importlib.import_module(f"benchmarks.{name}")
    parser = argparse.ArgumentParser(
        f"{parser.prog} {name}", description=benchmark.__doc__, formatter_class=plain
    )
    benchmark.add_arguments(parser)
    try:
        return 0 if benchmark.run(parser.parse_args(words[1:])) else 1
    except OverflyError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
