"""Expands a study into the variants to be run, and validates each of them before any run starts."""

import copy
import itertools
import math
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path

import tomli_w
from msgspec import Struct
from msgspec.structs import asdict, replace

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet, parse_fleet
from overfly.model.fleets.scene_files import gather_scenes, scenes_at
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.inputs.decoding import read_toml
from overfly.model.inputs.fields import convert
from overfly.model.jobs.job_format import parse_job
from overfly.studies.changes import Change, Table, describe, is_number, parse_axis, parse_change
from overfly.studies.inputs import FAULTS, FLEET, WORKLOAD, Inputs, first_hours, valid_jobs
from overfly.studies.purchases import purchases
from overfly.studies.study import Generator, Study
from overfly.workloads.faults import read_faults, read_variation
from overfly.workloads.generate import make_workload
from overfly.workloads.replay import origin_s
from overfly.workloads.workload import read_workload

BASELINE = "baseline"
_REFERENCE_JOBS_PER_DAY = 9000
_MOST_VARIANTS = 10_000
_MOST_JOBS = 10_000_000
_SAMPLE_JOBS = 50


class Variant(Struct, frozen=True):
    """One configuration that a study runs: the baseline or a named variant, at one point of the parameter grid."""

    name: str
    point: tuple[Change, ...]
    inputs: Inputs
    """The inputs that this variant's runs share. `run` sets the seed and scales the number of jobs."""
    compared_with: str | None = None
    """The label of the variant that this one's results are compared with, or None for the baseline."""

    @property
    def label(self) -> str:
        named = [] if self.point and self.name == BASELINE else [self.name]
        return ", ".join([*named, *map(str, self.point)])

    @property
    def columns(self) -> dict[str, object]:
        """This variant's value on each axis of the parameter grid, keyed by the axis's column name in the tables."""
        return {
            c.key if c.sign == "=" else f"{c.key} {c.sign}": c.value
            if is_number(c.value)
            else describe(c.value)
            for c in self.point
        }

    def run(self, seed: int, load: float = 1) -> Inputs:
        return replace(self.inputs, seed=seed, jobs=max(1, round(self.inputs.jobs * load)))


def make_variants(study: Study) -> list[Variant]:
    """Return every variant of the study, with the baseline first.

    The grid is every combination of the values in `study.vary`. Each grid point gives one plain variant, which is
    compared with the baseline, and one for each named variant, which is compared with that plain variant. A grid point
    whose inputs equal the baseline's serves as the baseline.
    """
    if BASELINE in study.variants:
        raise InputError(f"the name `{BASELINE}` stands for the unchanged fleet; give that variant another")
    axes = [parse_axis(text) for text in study.vary]
    for axis in axes:
        if len(set(map(str, axis))) < len(axis) or sum(other[0][:2] == axis[0][:2] for other in axes) > 1:
            raise InputError(f"`vary` repeats `{axis[0].key}` or one of its values; give each once")
    if (count := math.prod(map(len, axes)) * (1 + len(study.variants))) > _MOST_VARIANTS:
        raise InputError(
            f"the study has {count:,} variants, and the most is {_MOST_VARIANTS:,}; vary less at once"
        )
    named = {
        name: [parse_change(text) for text in ([texts] if isinstance(texts, str) else texts)]
        for name, texts in study.variants.items()
    }
    source = _Source(study)
    named = source.purchases() | named if study.purchases else named
    baseline = source.variant(BASELINE, [], ())
    grid = [source.variant(BASELINE, [], point) for point in itertools.product(*axes)]
    baseline = next((variant for variant in grid if variant.inputs == baseline.inputs), baseline)
    variants = [baseline]
    for plain in grid:
        if plain is not baseline:
            variants.append(replace(plain, compared_with=baseline.label))
        for name, changes in named.items():
            variants.append(replace(source.variant(name, changes, plain.point), compared_with=plain.label))
    return variants


class _Source:
    """Reads a study's input files once, and builds each variant from them."""

    def __init__(self, study: Study) -> None:
        self._study, self._folder = study, Path(study.fleet).parent
        epoch, zero_s = load_fleet(Path(study.fleet)).epoch, origin_s(study.since_s)
        self._document = read_toml(Path(study.fleet))
        if zero_s:
            self._document["epoch"] = epoch + timedelta(seconds=zero_s)
        if zero_s and "elements" not in self._document:  # A shell is laid out at the epoch.
            self._document["orbits_ahead_s"] = self._document.get("orbits_ahead_s", 0) + zero_s
        self._base = [parse_change(text) for text in study.base]
        self._contents: dict[Path, bytes] = {}
        self._generator = None if study.workload else study.generate or Generator()
        if study.workload:
            workload, from_s = read_workload(Path(study.workload)), study.since_s - zero_s
            last_s = workload[-1].at_s if workload else 0
            self._hours = study.hours or max(1, math.ceil((last_s - from_s) / 3600))
            workload = first_hours(workload, self._hours, from_s)
            if not workload:
                raise InputError(
                    f"{study.workload}: no job arrives within `hours` = {self._hours:g}; add some"
                )
            self._sample, jobs_per_day = workload[:_SAMPLE_JOBS], len(workload) * 24 / self._hours
        else:
            self._hours, jobs_per_day = study.hours or 24, _REFERENCE_JOBS_PER_DAY
            self._sample = make_workload(0, _SAMPLE_JOBS, 1, **asdict(study.generate or Generator()))
        self._conditions = {
            "load": 1,
            "churn": study.churn,
            "jobs_per_day": study.jobs_per_day or jobs_per_day,
        }

    def variant(self, name: str, changes: Sequence[Change], point: tuple[Change, ...]) -> Variant:
        document, conditions = copy.deepcopy(self._document), dict(self._conditions)
        place = "" if name == BASELINE else f"variant `{name}`: "
        applied = [*self._base, *changes, *point]
        try:
            for change in applied:
                change.apply(conditions if change.key in conditions else document)
        except InputError as error:
            raise InputError(f"{place}{error}") from None
        try:
            return Variant(name, point, self._inputs(document, conditions))
        except InputError as error:
            blame = f"with {', '.join(f'`{change}`' for change in applied)}: " if applied else ""
            raise InputError(f"{place}{blame}{error}") from None

    def purchases(self) -> dict[str, list[Change]]:
        """Return what the baseline could buy, which has all that `base` gives it."""
        self.variant(BASELINE, [], ())  # This names the change at fault, if one is.
        document = copy.deepcopy(self._document)
        for change in self._base:
            if change.key not in self._conditions:
                change.apply(document)
        return purchases(parse_fleet(tomli_w.dumps(document), self._folder), document)

    def _inputs(self, document: Table, conditions: Table) -> Inputs:
        study = self._study
        for key in ("load", "jobs_per_day"):
            if not (is_number(conditions[key]) and 0 < conditions[key] <= 1e9):
                raise InputError(f"`{key}` must be a number above 0, and at most a billion")
        jobs = round(conditions["load"] * conditions["jobs_per_day"] * self._hours / 24)
        if not 1 <= jobs <= _MOST_JOBS:
            raise InputError(
                f"a run would have {jobs:,} jobs; change the load or `hours`, for 1 to {_MOST_JOBS:,}"
            )
        churn = conditions["churn"]
        if not (is_number(churn) and 0 <= churn <= 1):
            raise InputError("`churn` must be a number from 0 to 1 (0.05 is 5% of the satellites an hour)")
        if churn and study.faults:
            raise InputError(
                "`churn` and the `faults` file could strike one node at once; use only one of them"
            )
        if study.quick and (churn or study.faults):
            raise InputError(
                "a `quick` run plans on paper and has no faults; set `churn` to 0 and name no `faults`"
            )
        variation = self._variation()
        self._check_files(parse_fleet(tomli_w.dumps(document), self._folder))
        files = self._gather_files(document)
        return Inputs(
            files,
            self._generator,
            jobs,
            float(self._hours),
            float(churn),
            0,
            study.quick,
            study.check,
            variation,
            study.since_s,
        )

    def _variation(self) -> Variation | None:
        """Return the study's own variation, with a seed that each run replaces, or None if it has none."""
        study = self._study
        if not study.variation:
            return None
        if study.quick:
            raise InputError(
                "a `quick` run plans on paper, where nothing varies; remove `variation` or `quick`"
            )
        if "seed" in study.variation:
            raise InputError("`variation` takes its seed from each run; remove `seed`")
        if study.faults and read_variation(Path(study.faults)) != EXACT:
            raise InputError("the `faults` file has a `vary` line of its own; remove that or `variation`")
        return convert(study.variation | {"seed": 0}, Variation, "`variation`")

    def _check_files(self, fleet: Fleet) -> None:
        """Raise `InputError` if the study's fault file, or a sample of its workload, is not valid for `fleet`."""
        if self._study.faults:
            read_faults(Path(self._study.faults), fleet)
        # A workload file may hold invalid jobs on purpose, so it is rejected only if the whole sample is invalid. Every
        # generated job must be valid.
        if self._generator or not valid_jobs(self._sample, fleet):
            for submission in self._sample:
                try:
                    parse_job(submission.job, fleet)
                except InputError as error:
                    raise InputError(f"the workload's jobs do not suit this fleet: {error}") from None

    def _gather_files(self, document: Table) -> dict[str, bytes]:
        """Return the contents of a run's input files by file name, with `document` as the fleet file.

        The paths of the orbital elements, imagery and weather in `document` are changed in place to those names, so
        that the files work together in any folder.
        """
        paths = {WORKLOAD: self._study.workload, FAULTS: self._study.faults}
        if "elements" in document:
            path = self._folder / document["elements"]
            document["elements"] = "elements" + path.suffix
            paths[document["elements"]] = str(path)
        if "imagery" in (settings := document.get("overfly", {})):
            scenes = scenes_at(self._folder / settings["imagery"], "[overfly]")
            settings["imagery"], sources = gather_scenes(scenes)
            paths |= {name: str(source) for name, source in sources.items()}
        if "grib" in (weather := document.get("weather", {})):
            paths["weather.grib"], weather["grib"] = str(self._folder / weather["grib"]), "weather.grib"
        files = {name: self._read(Path(path)) for name, path in paths.items() if path}
        return files | {FLEET: tomli_w.dumps(document).encode()}

    def _read(self, path: Path) -> bytes:
        if path not in self._contents:
            self._contents[path] = path.read_bytes()
        return self._contents[path]
