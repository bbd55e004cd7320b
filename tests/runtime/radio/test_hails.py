"""A station calls a satellite that has had no word of their pass."""

from pathlib import Path

from overfly.model.contact import Contact
from tests.dtn.samples import STATION, A, control_bundle
from tests.runtime.radio.bench import Bench, Listener, on_bench


async def ends(bench: Bench, credentials: Path | None = None) -> tuple[Listener, Listener]:
    """Return a satellite and a station. Only the station has the version that added their passes."""
    bench.windows.peer, bench.windows.version = STATION, 2
    satellite, station = await bench.node(A, None, credentials), await bench.node(STATION, None, credentials)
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
