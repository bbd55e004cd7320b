"""The seeds in which orbits change while jobs run and faults strike."""

from pathlib import Path
from random import Random

from overfly.simulation.timeline import NOMINAL_SPEED
from overfly.workloads.faults import Fault
from tests.new_orbits import Shift, refresh
from tests.swarm.fleets import ALL_SHAPES
from tests.swarm.jobs import random_workload
from tests.swarm.nemesis import Nemesis
from tests.swarm.trial import Event, Trial

_SPAN_S = 7200


def changing_trial(seed: int, folder: Path, new_trial: type[Trial]) -> tuple[str, Trial]:
    """Return the setting and the trial of one seed."""
    rng = Random(seed)
    shape, speed = rng.choice(list(ALL_SHAPES)), rng.choices((NOMINAL_SPEED, 30, 10), (10, 2, 1))[0]
    conditions = rng.choices(("calm", "faults", "faults at the change"), (3, 4, 3))[0]
    satellites, shifts, from_s = ALL_SHAPES[shape].satellites, [], 0.0
    for at_s in sorted(rng.uniform(0, _SPAN_S) for _ in range(rng.randint(1, 3))):
        from_s = max(from_s, at_s + rng.choice((0, 60, 600, 1800)))
        manoeuvre = {str(rng.randrange(satellites)): rng.choice((-30, 5, 30, 200, 1500))}
        moved = rng.choice((refresh(satellites, rng), refresh(satellites, rng, 15), manoeuvre, manoeuvre))
        shifts.append(Shift(at_s, from_s, moved))
    trial = new_trial(
        folder, shape, random_workload(rng, _SPAN_S, (6, 18, 40)), seed, speed=speed, shifts=shifts
    )

    def strike(event: Event) -> None:
        """Stop the first leader that commits a version, and now and then a satellite that has just heard of one."""
        node, is_first = (
            event["node"],
            not any(fault.node in trial.world.fleet.sites for fault in trial.faults),
        )
        if event["event"] == "fleet_changed" and is_first:
            trial.inject(Fault(trial.now_s, rng.choice(("reboot", "pause", "dropout")), node, for_s=600))
        elif (
            event["event"] == "fleet_heard"
            and node.isdigit()
            and trial.is_free(node)
            and len(trial.faults) < 3
        ):
            trial.inject(
                Fault(trial.now_s + 1, rng.choice(("reboot", "dropout")), node, for_s=rng.choice((60, 4000)))
            )

    if conditions == "faults":
        Nemesis(trial, rng, _SPAN_S)
    elif conditions != "calm":
        trial.listeners.append(strike)
    changes = (
        f"{len(s.ahead_s)} by {max(map(abs, s.ahead_s.values())):.1f} s at {s.at_s:.0f} from {s.from_s:.0f}"
        for s in shifts
    )
    return f"{shape} fleet, speed {speed}, {conditions}, moves {'; '.join(changes)}", trial
