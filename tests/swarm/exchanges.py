"""Trials in which urgent, patient and waiting jobs crowd one place, and faults aim at their exchanges."""

from pathlib import Path
from random import Random

from overfly.simulation.noise import Noise
from overfly.simulation.timeline import NOMINAL_SPEED
from tests.swarm.fleets import ALL_SHAPES
from tests.swarm.jobs import random_queue
from tests.swarm.nemesis import Nemesis
from tests.swarm.trial import Trial

START_S = 3 * 3600
SPAN_S = 6 * 3600
EAGER = """
moves = { quick_s = 0, call_s = 1800, long_down_s = 100 }
patience = { deadline_s = 21600, calm_share = 0 }
"""


def exchange_trial(seed: int, folder: Path, new_trial: type[Trial], noise: Noise) -> tuple[str, Trial]:
    rng = Random(f"{seed} exchanges")
    shape, speed = rng.choice(list(ALL_SHAPES)), 30 if seed % 8 == 7 else NOMINAL_SPEED
    conditions = rng.choices(("calm", "faults", "faults and noise"), (30, 55, 15))[0]
    workload = random_queue(rng, START_S)
    trial = new_trial(
        folder, shape, workload, seed, noise if "noise" in conditions else None, policy=EAGER, speed=speed
    )
    trial.busy_until_s = SPAN_S
    if "faults" in conditions:
        trial.listeners.append(Nemesis(trial, rng, SPAN_S).strike_at_moves)
    return f"{shape} fleet, {conditions}, exchanges, speed {speed}", trial
