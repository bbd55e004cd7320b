"""The seeds in which nodes join, leave and get other hardware while jobs run and faults strike."""

from pathlib import Path
from random import Random

from overfly.simulation.timeline import NOMINAL_SPEED
from overfly.workloads.faults import Fault
from tests.new_orbits import Shift, refresh
from tests.swarm.fleets import ALL_SHAPES, fleet_of
from tests.swarm.jobs import random_workload
from tests.swarm.nemesis import Nemesis
from tests.swarm.trial import Event, Trial

_SPAN_S = 10_800
_REFITS = (
    {"capture_s": 25},
    {"speedup": 0.5},
    {"speedup": 2},
    {"slew_deg_per_s": 0.5},
    {"max_off_nadir_deg": 30},
    {"storage_mb": 70_000},
)


def roster_trial(seed: int, folder: Path, new_trial: type[Trial]) -> tuple[str, Trial]:
    """Return the setting and the trial of one seed."""
    rng = Random(seed)
    shapes = [shape for shape in ALL_SHAPES if not fleet_of(shape).variants]
    shape, speed = rng.choice(shapes), rng.choices((NOMINAL_SPEED, 30, 10), (10, 2, 1))[0]
    conditions = rng.choices(("calm", "faults", "faults at the change"), (3, 4, 3))[0]
    shifts = _shifts(rng, shape)
    trial = new_trial(
        folder, shape, random_workload(rng, _SPAN_S, (8, 20, 40)), seed, speed=speed, shifts=shifts
    )
    fleet = trial.world.fleet

    def strike(event: Event) -> None:
        """Stop a leader that commits or settles a version, and a node that hears of its own joining or leaving."""
        node = event["node"]
        if event["event"] == "fleet_changed" and not any(fault.node in fleet.sites for fault in trial.faults):
            if rng.random() < 0.6:
                trial.inject(Fault(trial.now_s, rng.choice(("reboot", "pause", "dropout")), node, for_s=600))
        elif event["event"] == "fleet_heard" and node in fleet.leaving | fleet.joined:
            kind, for_s = rng.choice(("reboot", "dropout", "blackout")), rng.choice((60, 4000))
            if trial.is_free(node) and len(trial.faults) < 4:
                trial.inject(Fault(trial.now_s + 1, kind, node, for_s=for_s))

    if conditions == "faults":
        Nemesis(trial, rng, _SPAN_S)
    elif conditions != "calm":
        trial.listeners.append(strike)
    changes = "; ".join(str(shift._replace(ahead_s=len(shift.ahead_s))) for shift in shifts)
    return f"{shape} fleet, speed {speed}, {conditions}, {changes}", trial


def _shifts(rng: Random, shape: str) -> list[Shift]:
    fleet, shifts, from_s = fleet_of(shape), list[Shift](), 0
    count = len(fleet.satellites)
    may_leave = [*map(str, range(count)), *(s.name for s in fleet.stations if not s.control)]
    for at_s in sorted(rng.randrange(_SPAN_S * 2 // 3) for _ in range(rng.randint(1, 3))):
        from_s = max(from_s, at_s + rng.choice((0, 60, 600, 1800, 5400)))
        kinds = rng.sample(
            ("satellites", "station", "leaving", "leaving", "refit", "refresh"), rng.randint(1, 3)
        )
        joining = {str(rng.randrange(len(fleet.satellites))): rng.uniform(200, 3000) for _ in range(2)}
        station = {"name": f"new-{len(shifts)}", "lat": rng.randint(-60, 60), "lon": rng.randint(-180, 180)}
        shift = Shift(
            at_s,
            from_s,
            refresh(len(fleet.satellites), rng) if "refresh" in kinds else {},
            joining if "satellites" in kinds else {},
            [rng.choice((may_leave[-1], rng.choice(may_leave)))] if "leaving" in kinds else (),
            station | {"antennas": 2} if "station" in kinds else {},
            {"satellites": [rng.choice(("*", "*1*", "*2*"))], **rng.choice(_REFITS)}
            if "refit" in kinds and count > 12
            else {},
        )
        may_leave = [node for node in may_leave if node not in shift.leaving]
        may_leave += [
            *map(str, range(count, count + len(shift.joining))),
            *filter(None, [shift.station.get("name")]),
        ]
        count += len(shift.joining)
        shifts.append(shift)
    return shifts
