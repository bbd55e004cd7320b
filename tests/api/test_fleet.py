import json

from msgspec.structs import replace

from overfly.api.fleet import encode_sky
from overfly.contacts.plan import ContactPlan
from overfly.orbits.ephemeris import Propagator
from tests.fleets import small


def test_the_sky_names_the_satellites_that_nobody_would_ever_miss() -> None:
    first, second, *others = small().satellites
    fallen = replace(first, epoch=small().epoch.replace(year=2025), mean_motion_rev_per_day=16.2, bstar=0.01)
    fleet = replace(small(), satellites=(fallen, second, *others))
    lonely = replace(
        fleet, satellites=(replace(second, inclination_deg=0), fallen), stations=small().stations[:1]
    )
    for each, expected in ((fleet, ([0], [])), (lonely, ([1], [0]))):
        near = ContactPlan(each).near(600)
        sky = json.loads(encode_sky(Propagator(each, each.satellites), near, len(each.names), 600))
        assert (sky["decayed"], sky["unreached"]) == expected
