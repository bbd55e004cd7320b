"""Reads and writes workload files, which list the jobs to submit in a run and the time of each submission.

A malformed line is an error. A well-formed line with an invalid job is accepted, so that a workload can test how the
service rejects such jobs.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from msgspec import Struct, field
from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.inputs.fields import convert
from overfly.model.jobs.job_format import parse_job
from overfly.orbits.light import start_of
from overfly.workloads.lines import Seconds, read_timed, write_timed

MAX_TAIL_S = 12 * 3600


class Submission(Struct, frozen=True):
    """One line of a workload file."""

    at_s: Seconds = field(name="at")
    job: Any
    """The job to submit, as decoded JSON. It has not been validated."""
    cancel_at_s: Seconds | None = field(name="cancel_at", default=None)

    def line(self) -> dict[str, object]:
        cancel = {} if self.cancel_at_s is None else {"cancel_at": self.cancel_at_s}
        return {"at": self.at_s, "job": self.job, **cancel}


def read_workload(path: Path) -> list[Submission]:
    """Read a workload file. Its jobs are not checked here."""
    workload = []
    for raw, place in read_timed(path, Submission.__struct_encode_fields__):
        workload.append(line := convert(raw, Submission, place))
        if line.cancel_at_s is not None and line.cancel_at_s < line.at_s:
            raise InputError(f"{place}: `cancel_at` must be a number from {line.at_s:,.13g} up, its `at`")
    return workload


def write_workload(path: Path, workload: Iterable[Submission]) -> None:
    write_timed(path, (submission.line() for submission in workload))


@contextmanager
def asking_for_previews(path: Path) -> Iterator[Path]:
    """Yield a copy of a workload file in which every job asks for previews."""
    workload = [
        replace(line, job=line.job | {"preview": True}) if isinstance(line.job, dict) else line
        for line in read_workload(path)
    ]
    with TemporaryDirectory(prefix="overfly-") as folder:
        write_workload(copy := Path(folder, "workload.jsonl"), workload)
        yield copy


def run_limit_s(workload: Iterable[Submission], fleet: Fleet) -> float:
    """Return the mission time at which a run is stopped even if jobs remain: 12 hours after the last job's start."""
    return max((_start_s(line, fleet) for line in workload), default=0) + MAX_TAIL_S


def _start_s(line: Submission, fleet: Fleet) -> float:
    """Return when the line's job starts, or when it is submitted if it is invalid and so will never start."""
    if isinstance(line.job, dict) and (line.job.get("not_before_s") or line.job.get("start")):
        with suppress(InputError):
            return start_of(parse_job(line.job, fleet), fleet.epoch, line.at_s)
    return line.at_s
