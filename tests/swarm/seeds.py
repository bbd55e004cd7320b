"""Turns a seed into a fleet, a workload, faults and noise. One seed gives one result, in any process."""

import hashlib
import tempfile
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from random import Random
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.tickets import IsWaiting
from overfly.ground.service.jobs import JobService
from overfly.model.calls.principal import Principal
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.jobs.job_format import key_of
from overfly.runs.calls import Call
from overfly.runs.pooling import Pooling
from overfly.simulation.noise import Noise
from overfly.simulation.run import infrequent_gc
from overfly.simulation.timeline import NOMINAL_SPEED
from overfly.workloads.workload import MAX_TAIL_S, Submission, run_limit_s
from tests.swarm.announcing import announcing
from tests.swarm.denying import denying
from tests.swarm.exchanges import exchange_trial
from tests.swarm.fleets import (
    ALL_SHAPES,
    BARE_SHAPES,
    BOOKING_SHAPES,
    FLIGHT_SHAPES,
    GROUND_SHAPES,
    SHAPES,
    fleet_of,
)
from tests.swarm.growth import grown
from tests.swarm.jobs import LONGEST_DEADLINE_S, random_surge, random_workload, with_terms
from tests.swarm.lagging import lagging
from tests.swarm.nemesis import COUNTS, DURATIONS_S, Nemesis
from tests.swarm.orbits import changing_trial
from tests.swarm.pooling import ORDER, pooling
from tests.swarm.previewing import previewing
from tests.swarm.reading import reading
from tests.swarm.removing import removing
from tests.swarm.roster import roster_trial
from tests.swarm.sharded import sharded
from tests.swarm.sharing import sharing
from tests.swarm.trial import SignedTrial, Trial
from tests.swarm.uneven import uneven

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
ORBIT_SEEDS = range(80_000_000, 81_000_000)
"""In these the orbits change: see `orbits.py`."""
ROSTER_SEEDS = range(81_000_000, 82_000_000)
"""In these, nodes join, leave and get other hardware: see `roster.py`."""
EXCHANGE_SEEDS = range(85_000_000, 86_000_000)
"""These have urgent, patient and waiting jobs at one place: see `exchanges.py`."""
HARD_SEEDS = range(100_000_000, 106_000_000)
"""Each million of these adds one hardship. They play every fleet, and now and then a surge, weather or variation."""
LOW_SPEED_SEEDS = HARD_SEEDS[:1_000_000]
"""Ground control's limits are in wall time, so at an operator's speed they are far shorter than in other seeds."""
LONG_OUTAGE_SEEDS = HARD_SEEDS[1_000_000:2_000_000]
"""Faults last up to 20 hours, and most seeds have a leader that wakes while no site leads."""
CUT_SEEDS = HARD_SEEDS[2_000_000:3_000_000]
"""Links between stations fail in one direction, or between only some of them."""
SLOW_PLAN_SEEDS = HARD_SEEDS[3_000_000:4_000_000]
BARE_SEEDS = HARD_SEEDS[4_000_000:5_000_000]
"""These play the `BARE_SHAPES`."""
MIXED_SEEDS = HARD_SEEDS[5_000_000:]
"""These may have any of the other hardships together."""
FIRST_GROWN = 200_000_000
"""The seeds from this one on play the world of the seed that is this much smaller, with outputs in fragments."""
FIRST_SHARING = 400_000_000
"""The seeds from this one on play the seed that is this much smaller, with jobs that share exposures."""
FIRST_SHARDED = 1_000_000_000
"""The seeds from this one on play the seed that is this much smaller, with several shards, which are struck too."""
FIRST_LAGGING = 2_000_000_000
"""Likewise, with stations that lag."""
FIRST_REMOVING = 100_000_000_000
"""Likewise, with products that are deleted and expire."""
FIRST_DENYING = 10_000_000_000_000
"""Likewise, with passes that are denied and schedules that are followed."""
FIRST_UNEVEN = 100_000_000_000_000
"""Likewise, with stations' clocks that differ and step, and with slow disks."""
FIRST_PREVIEWING = 1_000_000_000_000_000
"""Add this to any seed, and most of its jobs ask for previews: see `previewing.py`."""
FIRST_READING = 10_000_000_000_000_000
"""Likewise, with jobs that read other jobs' products, if the fleet has `[ground]`."""
FIRST_POOLING = 100_000_000_000_000_000
"""Likewise, with a crowd of orders that share tiles, if the fleet can merge them."""
FIRST_THRONGING = 2 * FIRST_POOLING
"""Likewise, with a crowd that is large enough for the pool's default policy. It takes the place of a small one."""
FIRST_ANNOUNCING = 1_000_000_000_000_000_000
"""Likewise, with outages that are announced and do not happen."""
LOW_SPEEDS = (30, 10, 30, 10, 30, 10, 3, 1)
"""Seeds take these in turn. The lowest are rare, since a seed's cost is that of its heartbeats."""
BRIEF_DURATIONS_WALL_S = (0.3, 0.9, 1.2, 2.5, 6, 25)
LONG_DURATIONS_S = (20, 300, 2400, *(hours * 3600 for hours in (2, 4, 7, 11, 20)))
SLOW_PLANS = ((1, 0.3), (1, 1), (0.3, 3), (1, 3), (0.1, 8), (1, 8), (0.03, 40))
"""The share of plans that are slow, and the most wall time that such a one takes."""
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


def play(seed: int, folder: Path | None = None, new_trial: type[Trial] = SignedTrial) -> Result:
    """Play and check one seed. Its record is kept only if a folder is given."""
    if folder is None:
        with tempfile.TemporaryDirectory() as scratch:
            return play(seed, Path(scratch), new_trial)
    if seed >= FIRST_ANNOUNCING:
        result = play(seed - FIRST_ANNOUNCING, folder, announcing(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, announced outages")
    if seed >= FIRST_POOLING:
        result = play(
            seed % FIRST_POOLING, folder, pooling(seed, new_trial, is_large=seed >= FIRST_THRONGING)
        )
        return result._replace(seed=seed, setting=f"{result.setting}, shared tiles")
    if seed >= FIRST_READING:
        result = play(seed - FIRST_READING, folder, reading(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, products as inputs")
    if seed >= FIRST_PREVIEWING:
        result = play(seed - FIRST_PREVIEWING, folder, previewing(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, previews")
    if seed >= FIRST_UNEVEN:
        result = play(seed - FIRST_UNEVEN, folder, uneven(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, uneven hosts")
    if seed >= FIRST_DENYING:
        result = play(seed - FIRST_DENYING, folder, denying(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, denials")
    if seed >= FIRST_REMOVING:
        result = play(seed - FIRST_REMOVING, folder, removing(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, removals")
    if seed >= FIRST_LAGGING:
        result = play(seed - FIRST_LAGGING, folder, lagging(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, lags")
    if seed >= FIRST_SHARDED:
        result = play(seed - FIRST_SHARDED, folder, sharded(seed, new_trial))
        return result._replace(seed=seed, setting=f"{result.setting}, shards")
    if seed >= FIRST_SHARING:
        with sharing(seed) as frame_km:
            result = play(seed - FIRST_SHARING, folder, new_trial)
        return result._replace(seed=seed, setting=f"{result.setting}, shared frames of {frame_km} km")
    if seed >= FIRST_GROWN:
        with grown(fragments := Random(seed).choice((2, 3, 3, 7))):
            result = play(seed - FIRST_GROWN, folder, new_trial)
        return result._replace(seed=seed, setting=f"{result.setting}, {fragments} fragments")
    with nullcontext() if Random(f"{seed} clients").random() < 0.5 else plain_clients():
        return _play(seed, folder, new_trial)


@contextmanager
def plain_clients() -> Iterator[None]:
    """Have no client say how long it has waited, so that ground control must work that out.

    The pool is no such client. It says how long it has held an order, which nothing else could tell.
    """
    submit, place = JobService.submit, Pooling.__call__

    def plainly(
        service: JobService, job: object, who: Principal, is_waiting: IsWaiting, this_try: ThisTry
    ) -> Future[Answer]:
        if not (key_of(job) or "").startswith(ORDER):
            this_try = this_try._replace(waited_wall_s=None)
        return submit(service, job, who, is_waiting, this_try)

    def place_plainly(pool: Pooling, site: str, call: Call) -> Future[Answer | None]:
        return place(pool, site, replace(call, waited_wall_s=None))

    with patch.object(JobService, "submit", plainly), patch.object(Pooling, "__call__", place_plainly):
        yield


def _play(seed: int, folder: Path, new_trial: type[Trial]) -> Result:
    if seed in ROSTER_SEEDS:
        return _judged(seed, *roster_trial(seed, folder, new_trial))
    if seed in ORBIT_SEEDS:
        return _judged(seed, *changing_trial(seed, folder, new_trial))
    if seed in EXCHANGE_SEEDS:
        return _judged(seed, *exchange_trial(seed, folder, new_trial, _noise(Random(seed))))
    if seed in HARD_SEEDS:
        return _judged(seed, *_hard_trial(seed, folder, new_trial))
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
    trial = new_trial(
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
        _wait_for_late_starts(trial, workload)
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
    return _judged(number, f"{shape} fleet, {conditions}", trial)


def _hard_trial(seed: int, folder: Path, new_trial: type[Trial]) -> tuple[str, Trial]:
    """Return the setting and the trial of one of the `HARD_SEEDS`."""
    rng = Random(seed)

    def has(family: range) -> bool:
        return seed in family or (seed in MIXED_SEEDS and rng.random() < 0.5)

    is_long, has_cuts, has_slow_plans, is_bare = map(
        has, (LONG_OUTAGE_SEEDS, CUT_SEEDS, SLOW_PLAN_SEEDS, BARE_SEEDS)
    )
    speed = LOW_SPEEDS[seed % len(LOW_SPEEDS)] if seed in LOW_SPEED_SEEDS else NOMINAL_SPEED
    speed = max(LOW_SPEEDS) if seed in MIXED_SEEDS and rng.random() < 0.25 else speed
    shape = rng.choice(list(BARE_SHAPES if is_bare else ALL_SHAPES))
    has_faults = is_long or rng.random() < (0.6 if has_cuts or has_slow_plans else 0.85)
    is_surge, has_weather = rng.random() < 0.12, speed == NOMINAL_SPEED and rng.random() < 0.12
    variation = _variation(seed) if rng.random() < 0.2 else EXACT
    noise = _noise(rng) if rng.random() < 0.12 else None
    workload = random_surge(rng, JOBS_SPAN_S) if is_surge else random_workload(rng, JOBS_SPAN_S, LOADS)
    workload = with_terms(rng, workload, fleet_of(shape).epoch) if has_weather else workload
    slow_share, slow_wall_s = rng.choice(SLOW_PLANS) if has_slow_plans else (0, 0)
    planner = Random(f"{seed} plans")
    trial = new_trial(
        folder,
        shape,
        workload,
        seed,
        noise,
        policy="moves.quick_s = 0" if is_surge else "",
        variation=variation,
        weather=f"dark = true\nseed = {seed}" if has_weather else "",
        speed=speed,
        planning_delay_s=lambda _: (
            (planner.random() < slow_share) * planner.uniform(0.5, 1) * slow_wall_s * speed
        ),
    )
    if has_weather:
        _wait_for_late_starts(trial, workload)
    durations_s = LONG_DURATIONS_S if is_long else DURATIONS_S
    if speed != NOMINAL_SPEED:
        durations_s = sorted(
            (*durations_s[2:], *(round(wall_s * speed, 1) for wall_s in BRIEF_DURATIONS_WALL_S))
        )
    span_s = WEATHER_SPAN_S if has_weather else FAULTS_SPAN_S
    nemesis = Nemesis(trial, rng, span_s, durations_s, counts=COUNTS if has_faults else (0,))
    if has_cuts:
        nemesis.cut_links()
    if has_faults and rng.random() < (0.6 if is_long else 0.2):
        nemesis.let_the_leader_oversleep()
    conditions = {
        f"{shape} fleet": True,
        "faults": has_faults,
        "noise": noise,
        f"speed {speed}": speed != NOMINAL_SPEED,
        "long outages": is_long,
        "cuts": has_cuts,
        f"{slow_share:.0%} of plans take up to {slow_wall_s} s of wall time": has_slow_plans,
        "surge": is_surge,
        "weather": has_weather,
        str(variation): variation != EXACT,
    }
    return ", ".join(name for name, holds in conditions.items() if holds), trial


def _wait_for_late_starts(trial: Trial, workload: list[Submission]) -> None:
    until_s = run_limit_s(workload, trial.world.fleet) - MAX_TAIL_S + LONGEST_DEADLINE_S - 6 * 3600
    trial.busy_until_s = max(trial.busy_until_s, until_s)


def _judged(seed: int, setting: str, trial: Trial) -> Result:
    try:
        with infrequent_gc():
            outcome = trial.judge()
        problems, figures = outcome.problems, outcome.figures
    except Exception as error:
        problems, figures = [f"crash: {error!r} at {trial.now_s:.1f} s\n{traceback.format_exc(-4)}"], {}
    digest = hashlib.sha256(repr(trial.events).encode()).hexdigest()[:16]
    return Result(seed, setting, problems, figures, digest)


def play_all(seeds: tuple[int, ...]) -> list[Result]:
    return [play(seed) for seed in seeds]


def _variation(seed: int) -> Variation:
    rng = Random(seed)
    return Variation(seed, *map(rng.choice, (STEP_TIMES, OUTPUT_SIZES, LINK_RATES)))


def _noise(rng: Random) -> Noise:
    lose, repeat, delay = (rng.choice((0, 0.01, 0.05, 0.2)) for _ in range(3))
    return Noise(lose, repeat, delay, longest_delay_s=rng.choice((2, 15, 50)), until_s=FAULTS_SPAN_S)
