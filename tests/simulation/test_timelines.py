"""Each satellite is where the latest word for that time put it, however many updates come, and in whatever order."""

from collections.abc import Sequence
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from overfly.ground.records.schema import VERSION
from overfly.ground.records.writer import FencedWriter
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.fleets.almanac import Almanac, FleetVersion, Manoeuvre, OrbitsChanged, basis_of
from overfly.model.fleets.roster import RosterChange
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.starts import start_on
from tests.simulation.test_outages import answer, service


class Flight(Stage):
    """An orbit goes by how many degrees it puts its satellite ahead of the first."""

    def __init__(
        self, folder: Path, shape: str = "sparse", policy: str = "", shifts: Sequence[Shift] = ()
    ) -> None:
        super().__init__(folder, chain(), shape=shape, policy=policy, shifts=shifts)
        self.run(300)

    def draft(self, satellite: int, from_s: float, degrees: float) -> FleetVersion:
        first = self.world.fleet.satellites[satellite]
        return FleetVersion.of(
            0, 0, from_s, [replace(first, mean_anomaly_deg=first.mean_anomaly_deg + degrees)]
        )

    def hand_in(
        self,
        satellite: int,
        from_s: float,
        degrees: float,
        burns: dict[int, float] | None = None,
        **more: bool,
    ) -> OrbitsChanged:
        """With `burns`, even none, it is an ephemeris."""
        later = (
            None if burns is None else tuple(self.draft(satellite, *burn) for burn in sorted(burns.items()))
        )
        said = answer(
            self, service(self).change_orbits(self.draft(satellite, from_s, degrees), later=later, **more)
        )
        return msgspec.json.decode(said.body, type=OrbitsChanged)

    @property
    def almanac(self) -> Almanac:
        return self.ground_control.state.contacts.almanac

    def degrees(self, satellite: int, *times_s: float) -> list[float]:
        first = self.world.fleet.satellites[satellite]
        found = (self.almanac.elements_at(first, time_s) for time_s in times_s)
        return [round(one.mean_anomaly_deg - first.mean_anomaly_deg, 6) for one in found]

    def restart(self) -> None:
        self.strike("reboot", *self.world.fleet.sites, for_s=60)
        self.until("elected")
        self.run(300)


@pytest.mark.parametrize("seed", range(6))
def test_the_latest_word_for_each_time_holds_through_restarts(tmp_path: Path, seed: int) -> None:
    flight, rng, times_s = Flight(tmp_path), Random(seed), range(50, 120_000, 100)
    wanted = [dict.fromkeys(times_s, 0.0) for _ in range(3)]
    planned: list[set[int]] = [set() for _ in wanted]
    orbits = iter(range(1, 1000))
    for _ in range(45):
        satellite, from_s = rng.randrange(3), int(flight.now_s // 100 + rng.choice((8, 18, 70, 200))) * 100
        degrees, burns = next(orbits), None
        if rng.random() < 0.5:
            burns = {from_s + 100 * rng.randint(1, 300): next(orbits) for _ in range(rng.randrange(4))}
            planned[satellite] = {burn_s for burn_s in planned[satellite] if burn_s < from_s} | set(burns)
        flight.hand_in(satellite, from_s, degrees, burns)
        for start_s, orbit in {from_s: degrees, **(burns or {})}.items():
            is_burn_kept = burns is None and start_s in planned[satellite]
            end_s = min((burn_s for burn_s in planned[satellite] if burn_s > start_s), default=times_s.stop)
            wanted[satellite] |= {t: orbit for t in times_s if start_s <= t < end_s and not is_burn_kept}
        flight.run(rng.choice((0, 0, 100, 2000)))
        if rng.random() < 0.1:
            flight.restart()
    flight.run(7200)
    for satellite, degrees_at in enumerate(wanted):
        assert flight.degrees(satellite, *times_s) == list(degrees_at.values())


@pytest.mark.parametrize("burn_s", [900, 7200])
def test_a_routine_refresh_leaves_a_planned_burn(tmp_path: Path, burn_s: int) -> None:
    flight = Flight(tmp_path)
    flight.hand_in(0, 400, 0.01, {burn_s: 5})
    said = flight.hand_in(0, 2100, 0.02, may_wait=True)
    assert flight.degrees(0, burn_s, 50_000) == [5, 5]
    assert said.manoeuvres == (Manoeuvre(burn_s, "s-000"),)


def test_burns_that_are_called_off_are_not_flown(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    flight.hand_in(0, 400, 0.01, {900: 3, 3600: 5, 9000: 8})
    flight.hand_in(0, 2100, 0.02, {}, may_wait=True)
    assert flight.degrees(0, 1000, 4000, 10_000) == [0.01, 0.02, 0.02]


def test_an_orbit_that_waits_for_a_pass_does_not_outlast_the_burn_after_it(tmp_path: Path) -> None:
    flight = Flight(tmp_path, "dense", '[[variant]]\nsatellites = ["s-000"]\nterminals = 0')
    flight.hand_in(0, 310, 3, {320: 6}, may_wait=True)
    assert flight.degrees(0, 320, 90_000) == [6, 6]


def test_updates_in_quick_succession_share_versions_and_hold_from_the_time_that_is_answered(
    tmp_path: Path,
) -> None:
    flight = Flight(tmp_path, "dense")
    answers = [flight.hand_in(count % 24, 0, (count + 1) / 10_000) for count in range(240)]
    flight.restart()
    flight.run(7200)
    assert flight.almanac.latest == answers[-1].version < 30
    for count, said in list(enumerate(answers))[-24:]:
        before, after = flight.degrees(count % 24, said.from_s - 1, said.from_s)
        assert before != after == (count + 1) / 10_000
    assert {machine.core.almanac.digest for machine in flight.world.machines.values()} == {
        flight.almanac.digest
    }


def test_a_waiting_burn_outlasts_a_failed_read(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    flight, change_settings, failed = Flight(tmp_path), FencedWriter.change_settings, []
    for count in range(25):
        flight.hand_in(1, 0, count / 10_000)
    flight.hand_in(0, 400, 0, {30_000: 5})

    async def fail_once(*given: object) -> None:
        if not failed:
            failed.append(True)
            raise Unavailable
        await change_settings(*given)

    monkeypatch.setattr(FencedWriter, "change_settings", fail_once)
    flight.run(29_000)
    assert failed and flight.degrees(0, 29_999, 30_000) == [0, 5]


def test_the_last_of_many_moves_gets_its_contacts_for_the_days_ahead(tmp_path: Path) -> None:
    flight = Flight(tmp_path, "dense")
    for count in range(12):
        flight.hand_in(1, 0, count / 10_000)
    flight.hand_in(7, 0, 180)
    assert flight.almanac.versions[-1].adds_until_s is not None
    for day_s in (7200, 3 * 86_400):
        old, new = (
            plan.of("s-007", day_s, day_s + 28_800)
            for plan in (flight.world.contacts, flight.ground_control.state.contacts)
        )
        assert len(new) > len(old) / 4
        flight.run(14 * 3600 * (day_s == 7200))


def test_a_copy_of_the_first_file_that_changes_a_station_undoes_no_refresh(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    flight.hand_in(0, 400, 0.01)
    first = flight.world.fleet
    nodes = RosterChange.listing(
        replace(first, stations=(replace(first.stations[0], antennas=9), *first.stations[1:]))
    )
    assert (
        answer(
            flight, service(flight).change_orbits(FleetVersion.of(0, 0, 900, first.satellites, nodes=nodes))
        ).code
        == 201
    )
    flight.run(1000)
    assert (flight.almanac.latest, flight.degrees(0, 5000)) == (3, [0.01])


def test_the_manoeuvres_that_an_earlier_release_had_planned_are_flown(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    planned = codec.encode(
        [flight.draft(0, 30_000, 5), flight.draft(1, 40_000, 6), flight.draft(0, 50_000, 7)]
    )
    flight.world.cluster.commit({}, {f"{VERSION}{basis_of(flight.world.fleet)}.planned": planned}, ())
    start_on(flight, None)
    flight.hand_in(0, 20_000, 0.01)
    assert (flight.degrees(0, 25_000, 30_000, 50_000), flight.degrees(1, 39_999, 40_000)) == (
        [0.01, 5, 7],
        [0, 6],
    )


def test_orbits_for_an_outdated_version_are_refused_and_the_leader_goes_on(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    flight.hand_in(0, 400, 0.01)
    assert (
        answer(flight, service(flight).change_orbits(flight.draft(0, 500, 1), precondition=("0",))).code
        == 412
    )
    assert (flight.degrees(0, 600), len(flight.all("elected"))) == ([0.01], 1)


def test_a_planned_burn_needs_no_later_read_of_the_records(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    flight = Flight(tmp_path)
    burn = flight.draft(4, 15_000, 2)
    assert (
        answer(flight, service(flight).change_orbits(FleetVersion.of(0, 0, 0, ()), later=(burn,))).code == 201
    )
    monkeypatch.setattr(FencedWriter, "change_settings", AsyncMock(side_effect=Unavailable))
    flight.run(18_600)
    assert {event["from_s"] for event in flight.all("fleet_changed")} == {15_000}
    assert flight.degrees(4, 14_999, 15_000) == [0, 2]


@pytest.mark.parametrize(("leaves_s", "degrees"), [(72_000, 30), (400, 0)])
def test_a_satellite_takes_new_orbits_until_it_has_retired(
    tmp_path: Path, leaves_s: int, degrees: int
) -> None:
    flight = Flight(tmp_path, "dense", shifts=[Shift(100, leaves_s, {}, leaving=["7"])])
    flight.run(4 * 3600)
    assert flight.hand_in(7, 20_000, 30).satellites == (("7",) if degrees else ())
    assert flight.degrees(7, 20_000) == [degrees]
