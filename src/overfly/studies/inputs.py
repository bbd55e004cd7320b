"""Holds all the inputs of one run of a study in a value that can be hashed and sent to another machine."""

import hashlib
import random
import tomllib
from functools import cached_property
from pathlib import Path

import msgspec
import tomli_w
from msgspec import Struct

from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.variation import Variation
from overfly.model.jobs.job import Job
from overfly.model.jobs.job_format import parse_job
from overfly.orbits.light import start_of
from overfly.studies.study import Generator
from overfly.workloads.faults import read_faults, write_faults
from overfly.workloads.generate import make_paired_churn, make_workload
from overfly.workloads.replay import origin_s, with_windows_moved
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, read_workload, write_workload

FLEET, WORKLOAD, FAULTS = "fleet.toml", "workload.jsonl", "faults.jsonl"
_COPY_SPREAD_S = 1800
"""When `resample` copies a job, the copy arrives within this time of the original.

This preserves the daily pattern of arrivals.
"""
_SHELLS_AHEAD_S = 365 * 86400
"""Shells have no drag, so a seed may advance them by up to a year, in which their planes drift past each other."""
_ELEMENTS_AHEAD_S = 86400
"""Real elements are advanced by a day at most, so that no orbit decays, and a sun-synchronous one keeps its hour."""


class Inputs(Struct, frozen=True, dict=True):
    files: dict[str, bytes]
    """The contents, by file name, of the fleet file, the files that it refers to, and any workload or fault file."""
    generator: Generator | None
    """The settings for generating a workload, or None if `files` contains a workload file."""
    jobs: int
    hours: float
    churn: float
    seed: int
    quick: bool
    check: bool
    variation: Variation | None = None
    """The ranges by which steps and links vary. Their factors are drawn from `seed`."""
    since_s: float = 0
    """As in the `Study`. The fleet file in `files` has that day's epoch already."""

    @cached_property
    def digest(self) -> str:
        return hashlib.sha256(codec.encode_sorted(self)).hexdigest()

    def write(self, folder: Path) -> Scenario:
        """Write this run's fleet, workload and fault files into `folder`, and return a scenario that refers to them.

        The scenario's output folder is `folder/record`.
        """
        folder.mkdir(parents=True, exist_ok=True)
        for name, content in self.files.items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).write_bytes(content)
        (folder / FLEET).write_text(_with_orbital_phase(self.files[FLEET].decode(), self.seed), "utf-8")
        fleet = load_fleet(folder / FLEET)
        if self.generator:
            shape = msgspec.structs.asdict(self.generator)
            workload = make_workload(self.seed, self.jobs, self.hours, **shape)
        else:
            zero_s = origin_s(self.since_s)
            original = first_hours(read_workload(folder / WORKLOAD), self.hours, self.since_s - zero_s)
            original = [with_windows_moved(line, zero_s) for line in original] if zero_s else original
            workload = resample(original, self.jobs, self.hours, self.seed, self.since_s - zero_s)
        write_workload(folder / WORKLOAD, workload)
        if self.churn:
            dues_s = (
                start_of(job, fleet.epoch, s.at_s) + job.deadline_s for s, job in valid_jobs(workload, fleet)
            )
            hours = max(dues_s, default=self.hours * 3600) / 3600
            write_faults(folder / FAULTS, make_paired_churn(fleet, self.seed, hours, self.churn))
        faults = folder / FAULTS if self.churn or FAULTS in self.files else None
        if self.variation:
            variation = msgspec.structs.replace(self.variation, seed=self.seed)
            write_faults(folder / FAULTS, read_faults(faults, fleet), variation)
            faults = folder / FAULTS
        return Scenario(folder / FLEET, folder / WORKLOAD, faults, folder / "record")


def _with_orbital_phase(fleet_text: str, seed: int) -> str:
    """Return the text of a fleet file with its orbits advanced by a time that `seed` draws. Seed 1 leaves them.

    A job's latency depends on where the satellites happen to be when it arrives. If all seeds shared that, any change
    to the contact plan would move every seed alike, and its luck would look like a certain effect.
    """
    if seed == 1:
        return fleet_text
    document = tomllib.loads(fleet_text)
    most_s = _ELEMENTS_AHEAD_S if "elements" in document else _SHELLS_AHEAD_S
    ahead_s = document.get("orbits_ahead_s", 0) + random.Random(f"orbits {seed}").randrange(most_s)
    return tomli_w.dumps(document | {"orbits_ahead_s": ahead_s})


def first_hours(workload: list[Submission], hours: float, from_s: float = 0) -> list[Submission]:
    return [submission for submission in workload if from_s <= submission.at_s <= from_s + hours * 3600]


def valid_jobs(workload: list[Submission], fleet: Fleet) -> list[tuple[Submission, Job]]:
    """Return each submission in `workload` whose job is valid for `fleet`, paired with the parsed job."""
    found = []
    for submission in workload:
        try:
            found.append((submission, parse_job(submission.job, fleet)))
        except InputError:
            continue
    return found


def resample(
    workload: list[Submission], lines: int, hours: float, seed: int, from_s: float = 0
) -> list[Submission]:
    """Shrink or grow `workload` to `lines` submissions, by sampling it or by adding copies of its jobs.

    With the same seed, a larger result contains every submission of a smaller one, so runs at two loads differ only by
    the added jobs.
    """
    rng = random.Random(f"resample {seed}")
    order = rng.sample(range(len(workload)), len(workload))
    chosen = [workload[index] for index in sorted(order[:lines])]
    for number in range(len(workload), lines):
        lap, place = divmod(number, len(workload))
        original = workload[order[place]]
        earliest_s = max(from_s, original.at_s - _COPY_SPREAD_S)
        at_s = round(rng.uniform(earliest_s, min(from_s + hours * 3600, original.at_s + _COPY_SPREAD_S)), 1)
        job, cancel_at_s = original.job, original.cancel_at_s
        if isinstance(job, dict) and isinstance(job.get("key"), str):
            job = job | {"key": f"{job['key']}-copy{lap}"}
        cancel_at_s = None if cancel_at_s is None else at_s + (cancel_at_s - original.at_s)
        chosen.append(Submission(at_s, job, cancel_at_s))
    return sorted(chosen, key=lambda submission: submission.at_s)
