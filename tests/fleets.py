"""The fleets that tests share. Each is loaded, and its contacts planned, once per process."""

import json
from functools import cache
from pathlib import Path

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet, parse_fleet

EXAMPLES = Path(__file__).parent.parent / "examples"
KESTREL = EXAMPLES / "kestrel.toml"
SMALL = EXAMPLES / "small.toml"
JOB = json.loads((EXAMPLES / "job.json").read_text())
"""The example job, without its wait for daylight. The fleets' clocks start at midnight."""
del JOB["start"], JOB["steps"][0]["min_sun_elevation_deg"]


@cache
def kestrel() -> Fleet:
    return load_fleet(KESTREL)


@cache
def small() -> Fleet:
    """The small example fleet, with captures that are as bright by night as by day."""
    return replace(load_fleet(SMALL), weather=None)


def small_ground_text(backhaul_mbps: float = 1000) -> str:
    """Return the fleet file of the small fleet with two processors at each control site. Its contacts are the same."""
    text = SMALL.read_text().replace("control = true", "control = true, processors = 2")
    return f"{text}\n[ground]\nspeedup = 10\nbackhaul_mbps = {backhaul_mbps}\n"


@cache
def small_ground(backhaul_mbps: float = 1000) -> Fleet:
    return parse_fleet(small_ground_text(backhaul_mbps), EXAMPLES)


@cache
def kestrel_contacts() -> ContactPlan:
    return ContactPlan(kestrel())


@cache
def small_contacts() -> ContactPlan:
    return ContactPlan(small())
