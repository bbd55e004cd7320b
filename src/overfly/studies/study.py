"""Reads and validates a study's settings, which come from a study file, command-line flags or Python arguments."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from overfly.model.errors import InputError
from overfly.model.inputs.decoding import read_toml
from overfly.studies.changes import suggest
from overfly.workloads.replay import MAX_HOURS

Positive = Annotated[float, Meta(gt=0, le=1e9)]

_FILES = ("fleet", "workload", "faults")


class Generator(Struct, frozen=True, forbid_unknown_fields=True):
    """The settings for generating a workload's jobs, which match the options of `overfly generate workload`."""

    max_tiles: Annotated[int, Meta(ge=1, le=100)] = 12
    max_lat_deg: Annotated[float, Meta(gt=0, le=85)] = 78
    deadline_s: Positive = 10800


class Study(Struct, frozen=True, forbid_unknown_fields=True):
    fleet: str
    """The baseline's fleet file. Paths in a study file are relative to that file."""
    title: str = ""
    """The heading of the page."""
    workload: str | None = None
    """The path of a workload file. Without one, each seed generates a workload with its own geography of demand."""
    generate: Generator | None = None
    jobs_per_day: Positive | None = None
    """The rate at which jobs arrive. The default is the workload file's own rate, or 9,000 for a generated workload."""
    hours: Annotated[float, Meta(gt=0, le=MAX_HOURS)] | None = None
    """The length of the period in which jobs arrive. The default covers the whole workload file, or else is 24."""
    since_s: Annotated[float, Meta(ge=0, le=1e9)] = 0
    """The mission time at which an exported `workload` began, from which `hours` count.

    The files count from the start of that mission day, and are played with its Sun and its orbits.
    """
    faults: str | None = None
    """A fault file, in place of `churn`."""
    churn: Annotated[float, Meta(ge=0, le=1)] = 0.0
    """The share of the satellites that go down each hour."""
    variation: dict[str, Any] = {}
    """The ranges `step_time`, `output_size` and `link_rate`, as in a `vary` line. Each seed draws its own factors."""
    seeds: Annotated[int, Meta(ge=1, le=100_000)] = 5
    """How many seeds to run, from `first_seed` on."""
    first_seed: Annotated[int, Meta(ge=-(10**18), le=10**18)] = 1
    base: list[str] = []
    """Changes, such as `crosslink.terminals = 3`, that are applied to the baseline and to every variant."""
    variants: dict[str, str | list[str]] = {}
    """Alternatives to the baseline, as a map from each one's name to the changes that define it."""
    purchases: bool = False
    """Whether to add variants with more processing, terminals, antennas and stations, and rank all by time saved."""
    vary: list[str] = []
    """The axes of a grid. Every combination of their values is run, for the baseline and for each named variant."""
    target_min: Positive | None = None
    """A latency target in minutes. If it is set, the study searches for the most jobs a day that still meet it."""
    percentile: Literal[50, 95, 99] = 95
    """The percentile of the latency that must meet the target."""
    # A quick study runs no nodes, so it is sooner done; the journal has no figure for how much. It is off since it
    # knows no faults or repairs. Turn it on for a first look: without faults, Kestrel's p95 was 59.1 min on paper and
    # 59.9 simulated. See `journal/studies.md`.
    quick: bool = False
    """Whether to only plan the jobs, with no nodes, faults or repairs."""
    # The check shows whether each run kept the promises. It is off since it adds to each run's time and changes no
    # figure; neither its gain nor that time was measured. Turn it on for an unusual fleet, or a result that you will
    # rely on. See `journal/audit.md`.
    check: bool = False
    """Whether to run `overfly check` on each run's record."""

    @property
    def seed_range(self) -> range:
        return range(self.first_seed, self.first_seed + self.seeds)


def read_study(path: Path | None, settings: Mapping[str, Any]) -> Study:
    """Read the study file at `path`, if given, override its values with `settings`, and return the validated study.

    Entries of `settings` whose value is None are ignored.
    """
    given = {key: value for key, value in settings.items() if value is not None}
    given |= {key: os.fspath(given[key]) for key in _FILES if isinstance(given.get(key), Path)}
    fields, place = (_read_file(path) if path else {}) | given, path or "the study"
    for key in fields.keys() - set(Study.__struct_fields__):
        raise InputError(f"{place}: unknown setting `{key}`; {suggest(key, Study.__struct_fields__)}")
    if "fleet" not in fields:
        raise InputError(f"{place}: `fleet` is missing; name a fleet file, such as examples/kestrel.toml")
    try:
        study = msgspec.convert(fields, Study)
    except msgspec.ValidationError as error:
        raise InputError(
            f"{place}: {str(error).replace('$.', '')}; docs/studies.md lists the settings"
        ) from None
    if study.workload and study.generate:
        raise InputError(f"{place}: `generate` does not apply to a `workload` file; remove one of them")
    if study.since_s and not study.workload:
        raise InputError(f"{place}: `since_s` says when a `workload` file began; name one, or remove it")
    if study.purchases and study.target_min:
        raise InputError(
            f"{place}: `purchases` are ranked at one load, and `target_min` varies it; remove one of them"
        )
    if study.quick and study.check:
        raise InputError(f"{place}: a `quick` run leaves no record for `check` to read; remove one of them")
    return study


def _read_file(path: Path) -> dict[str, Any]:
    fields = read_toml(path)
    if "epoch" in fields:
        raise InputError(f"{path}: this is a fleet file and not a study file; give it as `fleet` (--fleet)")
    return fields | {
        key: str(path.parent / fields[key]) for key in _FILES if isinstance(fields.get(key), str)
    }
