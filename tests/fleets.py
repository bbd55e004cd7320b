"""The fleets that tests share. Each is loaded, and its contacts planned, once per process."""

from functools import cache
from pathlib import Path

from overfly.contacts.plan import ContactPlan
from overfly.model.fleet import Fleet
from overfly.model.fleet_file import load_fleet

EXAMPLES = Path(__file__).parent.parent / "examples"
KESTREL = EXAMPLES / "kestrel.toml"
SMALL = EXAMPLES / "small.toml"


@cache
def kestrel() -> Fleet:
    return load_fleet(KESTREL)


@cache
def small() -> Fleet:
    return load_fleet(SMALL)


@cache
def kestrel_contacts() -> ContactPlan:
    return ContactPlan(kestrel())


@cache
def small_contacts() -> ContactPlan:
    return ContactPlan(small())
