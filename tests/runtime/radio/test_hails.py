"""A station calls a satellite that has had no word of their pass."""

from pathlib import Path

from msgspec.structs import replace

from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet, Settings
from tests.dtn.samples import FLEET, STATION, A, B, control_bundle
from tests.runtime.radio.bench import Bench, Listener, on_bench

BEFORE_IT_JOINED = replace(FLEET, stations=FLEET.stations[1:], settings=Settings(first_ipn=100))


async def ends(
    bench: Bench, credentials: Path | None = None, known: Fleet = FLEET
) -> tuple[Listener, Listener]:
    """Return a satellite and a station. Only the station has the version that added their passes."""
    bench.windows.peer, bench.windows.version = STATION, 2
    satellite, station = (
        await bench.node(A, None, credentials, known=known),
        await bench.node(STATION, None, credentials),
    )
    station.version = 2
    return satellite, station


async def is_hailed_until_it_has_heard(bench: Bench, credentials: Path | None) -> None:
    satellite, station = await ends(bench, credentials)
    await bench.run_to(120)
    satellite.radio.transmit(STATION, control_bundle())
    station.radio.transmit(A, control_bundle())
    satellite.version = 2
    await bench.run_to(500)
    assert (
        satellite.transcript
        == station.transcript
        == [(105, "hail"), (202, "down"), (300, "up"), (402, "down")]
    )
    assert len(satellite.received) == len(station.received) == 1
    assert satellite.failures == station.failures == []


@on_bench((100, 200), (300, 400))
async def test_a_satellite_is_hailed_until_it_has_heard(bench: Bench) -> None:
    await is_hailed_until_it_has_heard(bench, None)


@on_bench((100, 200), (300, 400))
async def test_a_satellite_is_hailed_in_tls(bench: Bench) -> None:
    await is_hailed_until_it_has_heard(bench, bench.folder / "credentials")


@on_bench((100, 200))
async def test_a_station_that_has_dropped_a_pass_does_not_hail_in_it(bench: Bench) -> None:
    satellite, station = await ends(bench)
    station.radio.cancel(Contact(A, 100, 200, 80))
    await bench.run_to(300)
    assert (satellite.transcript, [what for _, what in station.transcript]) == ([], ["broken"])


@on_bench((100, 200))
async def test_a_hail_waits_for_the_end_of_a_blackout(bench: Bench) -> None:
    satellite, station = await ends(bench)
    bench.link_faults.set_blackout(A, True)
    await bench.run_to(150)
    assert satellite.transcript == []
    bench.link_faults.set_blackout(A, False)
    await bench.run_to(300)
    assert [what for _, what in station.transcript] == ["broken", "hail", "down"]


@on_bench((100, 200))
async def test_a_satellite_answers_a_station_that_it_has_not_heard_of(bench: Bench) -> None:
    satellite, station = await ends(bench, bench.folder / "credentials", BEFORE_IT_JOINED)
    await bench.run_to(120)
    satellite.radio.transmit(STATION, control_bundle())
    station.radio.transmit(A, control_bundle())
    await bench.run_to(300)
    assert satellite.transcript == station.transcript == [(105, "hail"), (202, "down")]
    assert len(satellite.received) == len(station.received) == 1
    assert satellite.failures == station.failures == []


@on_bench((100, 200))
async def test_a_satellite_answers_no_station_of_another_fleet(bench: Bench) -> None:
    bench.windows.peer, bench.windows.version = STATION, 2
    satellite = await bench.node(A, known=BEFORE_IT_JOINED)
    (await bench.node(STATION, key=b"another fleet's")).version = 2
    await bench.run_to(300)
    assert satellite.transcript == []
    assert {failure["event"] for failure in satellite.failures} == {"rejected"}


@on_bench((100, 200))
async def test_a_satellite_does_not_listen_for_another_satellite(bench: Bench) -> None:
    bench.windows.version = 2
    caller, listener = await bench.node(A), await bench.node(B)
    caller.version = 2
    await bench.run_to(300)
    assert (listener.transcript, [what for _, what in caller.transcript]) == ([], ["broken"])
