"""Turns a seed into a fleet, a workload, faults and noise. One seed gives one result, in any process."""

import hashlib
import tempfile
import traceback
from pathlib import Path
from random import Random
from typing import NamedTuple

from overfly.model.variation import EXACT, Variation
from overfly.simulation.noise import Noise
from overfly.simulation.run import infrequent_gc
from overfly.workloads.workload import MAX_TAIL_S, run_limit_s
from tests.swarm.fleets import ALL_SHAPES, BOOKING_SHAPES, FLIGHT_SHAPES, GROUND_SHAPES, SHAPES, fleet_of
from tests.swarm.jobs import LONGEST_DEADLINE_S, random_surge, random_workload, with_terms
from tests.swarm.nemesis import Nemesis
from tests.swarm.trial import Trial

JOBS_SPAN_S = 3600
FAULTS_SPAN_S = 7200
FIRST_OVERLOADED = 1_000_000
"""Every other million seeds give their fleet more jobs than it can take, and churn besides their other faults."""
FIRST_BOOKING_SEED = 2_000_000
"""The seeds from this one on play the fleets that book passes on demand."""
FIRST_SURGE = 4_000_000
"""The seeds from this one on are surges, on any fleet. Their faults also aim at the moves that urgent jobs cause."""
FIRST_VARIED = 10_000_000
"""The seeds from this one on play the world of the seed that is this much smaller, with steps and links that vary."""
FIRST_ORDINARY_AGAIN = 20_000_000
"""The seeds from this one on are like those of the first million, so that an old report's seed plays what it did."""
GROUND_SEEDS = range(40_000_000, 50_000_000)
"""These play the fleets with limited lines and processors on the ground, and their faults also aim at those.

As in the first five million, every other million is overloaded and the fifth is surges. The second half does the same
in worlds that vary.
"""
FLIGHT_SEEDS = range(50_000_000, 60_000_000)
"""These play the fleets with flight limits or mixed hardware, and are divided in the same way."""
WEATHER_SEEDS = range(60_000_000, 70_000_000)
"""These have night and cloud, captures with terms of their own, and jobs that start hours after they are ordered.

They play every fleet, one in four in a world that varies, and their faults are spread over those hours.
"""
WEATHER_SPAN_S = 8 * 3600
STEP_TIMES = ((1, 1), (0.9, 1.3), (0.9, 1.3), (0.5, 1), (0.95, 1.05), (0.5, 3))
OUTPUT_SIZES = ((1, 1), (0.8, 1.2), (0.8, 1.2), (0.5, 1), (0.95, 1.05), (0.5, 2))
LINK_RATES = ((1, 1), (1, 1), (0.8, 1), (0.8, 1), (0.97, 1), (0.3, 1))
LOADS = (3, 6, 10, 18, 40)
OVERLOADS = (150, 300, 600)
CHURN_RATES = (0.05, 0.2, 0.5)


class Result(NamedTuple):
    seed: int
    setting: str
    problems: list[str]
    figures: dict[str, float | None]
    digest: str
    """A hash of all events."""


def play(seed: int, folder: Path | None = None) -> Result:
    """Play and check one seed. Its record is kept only if a folder is given."""
    if folder is None:
        with tempfile.TemporaryDirectory() as scratch:
            return play(seed, Path(scratch))
    number, is_varied = seed, FIRST_VARIED <= seed < FIRST_ORDINARY_AGAIN
    family = GROUND_SHAPES if seed in GROUND_SEEDS else FLIGHT_SHAPES if seed in FLIGHT_SEEDS else None
    half, place = divmod(seed % len(GROUND_SEEDS), len(GROUND_SEEDS) // 2)
    variation = _variation(number) if is_varied or (family and half) else EXACT
    has_weather = seed in WEATHER_SEEDS
    variation = _variation(number) if has_weather and seed % 4 == 3 else variation
    seed -= FIRST_VARIED * is_varied
    kind = seed if seed < FIRST_ORDINARY_AGAIN else place if family else 0
    rng = Random(seed)
    is_surge = kind >= FIRST_SURGE
    shapes = list(BOOKING_SHAPES if kind >= FIRST_BOOKING_SEED else SHAPES) + list(SHAPES if is_surge else ())
    shapes = list(family or shapes)
    shape = rng.choice(list(ALL_SHAPES)) if has_weather else shapes[seed % len(shapes)]
    conditions = rng.choices(("calm", "faults", "faults and noise", "noise"), (12, 60, 24, 4))[0]
    noise = _noise(rng) if "noise" in conditions else None
    is_overloaded = kind // FIRST_OVERLOADED % 2 == 1 and not is_surge
    loads = OVERLOADS if is_overloaded else LOADS
    workload = random_surge(rng, JOBS_SPAN_S) if is_surge else random_workload(rng, JOBS_SPAN_S, loads)
    workload = with_terms(rng, workload, fleet_of(shape).epoch) if has_weather else workload
    trial = Trial(
        folder,
        shape,
        workload,
        seed,
        noise,
        policy="moves.quick_s = 0" if is_surge else "",
        variation=variation,
        weather=f"dark = true\nseed = {seed}\nforecast_skill = {rng.choice((0, 0.7, 0.7))}"
        if has_weather
        else "",
    )
    if has_weather:
        trial.busy_until_s = (
            run_limit_s(workload, trial.world.fleet) - MAX_TAIL_S + LONGEST_DEADLINE_S - 6 * 3600
        )
    if "faults" in conditions:
        nemesis = Nemesis(trial, rng, WEATHER_SPAN_S if has_weather else FAULTS_SPAN_S)
        if has_weather:
            trial.listeners.append(nemesis.strike_at_cloud)
        if is_overloaded:
            nemesis.churn(rng.choice(CHURN_RATES))
        if is_surge:
            trial.listeners.append(nemesis.strike_at_moves)
    conditions += ", overloaded" * is_overloaded + ", surge" * is_surge + ", weather" * has_weather
    conditions += f", {variation}" * (variation != EXACT)
    try:
        with infrequent_gc():
            outcome = trial.judge()
        problems, figures = outcome.problems, outcome.figures
    except Exception as error:
        problems, figures = [f"crash: {error!r} at {trial.now_s:.1f} s\n{traceback.format_exc(-4)}"], {}
    digest = hashlib.sha256(repr(trial.events).encode()).hexdigest()[:16]
    return Result(number, f"{shape} fleet, {conditions}", problems, figures, digest)


def play_all(seeds: range) -> list[Result]:
    return [play(seed) for seed in seeds]


def _variation(seed: int) -> Variation:
    rng = Random(seed)
    return Variation(seed, *map(rng.choice, (STEP_TIMES, OUTPUT_SIZES, LINK_RATES)))


def _noise(rng: Random) -> Noise:
    lose, repeat, delay = (rng.choice((0, 0.01, 0.05, 0.2)) for _ in range(3))
    return Noise(lose, repeat, delay, longest_delay_s=rng.choice((2, 15, 50)), until_s=FAULTS_SPAN_S)
