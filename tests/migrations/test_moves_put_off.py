"""A version by which release 0.3.0 put a move off still opens, with every orbit at its time."""

from msgspec import to_builtins

from overfly.model import codec
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.timeline import Segment, pack
from tests.fleets import small


def test_a_version_keeps_its_timeline_without_the_fields_for_putting_off() -> None:
    one, other = small().satellites[:2]
    timeline = Segment(100.0, pack(one)), Segment(900.0, pack(other))
    version = FleetVersion.of(3, 50, 100, (), "(put off)").with_timelines({one.name: timeline})
    stored = to_builtins(version, builtin_types=(bytes,)) | {"revives": 1}
    stored["later"][one.name][0]["may_wait"] = True
    opened = codec.decode(codec.encode(stored), FleetVersion)
    assert (opened.timeline_of(one.name), opened.digest) == (timeline, version.digest)
