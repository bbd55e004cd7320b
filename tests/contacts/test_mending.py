"""The contact plan after new orbits: what is still legal stays, what is not goes, and nobody loses touch."""

import math
from datetime import timedelta
from pathlib import Path
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.audit.contacts import check_contacts
from overfly.audit.geometry import Orbits
from overfly.audit.record import Contact
from overfly.contacts.mending import NOTICE_S, BlockMender
from overfly.contacts.plan import PUBLISHED_S, ContactPlan
from overfly.ground.fleet.updates import FleetUpdates, Update
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Variant
from overfly.model.fleets.roster import RosterChange
from overfly.model.fleets.timeline import Segment, pack
from tests.swarm.fleets import ALL_SHAPES, contacts_of, fleet_of

FROM_S, SPAN_S = 5003, 8 * 3600


def mended(shape: str, *changes: dict[str, float]) -> ContactPlan:
    """Return the plan after each change has put some satellites so many seconds ahead of their first orbits."""
    fleet, almanac = fleet_of(shape), Almanac()
    for ahead_s in changes:
        moved = (s for s in fleet.satellites if s.name in ahead_s)
        orbits = [replace(s, epoch=s.epoch - timedelta(seconds=ahead_s[s.name])) for s in moved]
        almanac.hear([almanac.next_version(fleet, FleetVersion.of(0, 0, FROM_S, orbits), 0)])
    return contacts_of(shape).following(almanac)


def all_by_up_to(shape: str, seconds: float, seed: int = 0) -> dict[str, float]:
    rng = Random(seed)
    return {s.name: rng.uniform(-seconds, seconds) for s in fleet_of(shape).satellites}


@pytest.mark.parametrize("shape", ["dense", "crowded", "sparse", "mixed"])
@pytest.mark.parametrize("seconds", [0.14, 20, 3000])
@pytest.mark.parametrize("from_s", [FROM_S, PUBLISHED_S - SPAN_S / 4])
def test_every_contact_is_legal_by_the_new_orbits(shape: str, seconds: float, from_s: float) -> None:
    plan = mended(shape, all_by_up_to(shape, seconds), all_by_up_to(shape, seconds, seed=1))
    assert_legal(plan, Orbits(plan.almanac.fleet_at(fleet_of(shape), math.inf)), from_s)


def assert_legal(plan: ContactPlan, orbits: Orbits, from_s: float) -> None:
    fleet, flagged = plan.fleet, []
    contacts = [Contact(*row, 0) for row in plan.rows(from_s, from_s + SPAN_S)]
    audit = SimpleNamespace(
        fleet=fleet,
        hardware=lambda node, _: fleet.capabilities[node],
        record=SimpleNamespace(contacts=contacts),
        stations={station.name for station in fleet.stations},
        flag=lambda _, message: flagged.append(message),
    )
    check_contacts(audit, orbits)
    assert len(contacts) > 10
    assert flagged == []


def test_a_manoeuvre_leaves_the_contacts_of_all_other_satellites_as_they_were() -> None:
    old, new = (set(plan.rows(0, SPAN_S)) for plan in (mended("crowded"), mended("crowded", {"s-007": 900})))
    assert old - new
    assert all("s-007" in row[:2] and row[3] > FROM_S - 10 for row in old - new)


def test_a_refresh_keeps_nearly_every_contact_whole() -> None:
    plans = mended("crowded"), mended("crowded", all_by_up_to("crowded", 0.14))
    old, new = ({row[:4] for row in plan.rows(0, SPAN_S)} for plan in plans)
    assert len(old - new) < 0.01 * len(old)


def test_a_satellite_that_has_drifted_far_is_given_new_contacts_with_notice() -> None:
    old, new = mended("dense"), mended("dense", {"s-007": 3000})
    added = [row for row in new.rows(0, SPAN_S) if new.added_in(*row[:4]) == 2]
    assert min(row[2] for row in added) >= FROM_S + NOTICE_S
    assert len(new.of("s-007", 7200, SPAN_S)) > len(old.of("s-007", 7200, SPAN_S)) / 4


def test_a_satellite_on_a_battery_is_given_new_passes_too() -> None:
    assert len(mended("no-crosslinks", {"s-007": 1500}).of("s-007", 7200, 86_400)) > 10


@pytest.mark.parametrize("shape", ["crowded", "flight"])
def test_a_fleet_that_has_decayed_by_mistake_gets_contacts_again(shape: str) -> None:
    first = fleet_of(shape).satellites
    fallen = FleetVersion.of(2, 0, 0, (replace(one, mean_motion_rev_per_day=18) for one in first))
    plan = contacts_of(shape).following(Almanac([fallen, FleetVersion.of(3, 0, 7200, first)]))
    assert list(plan.rows(0, 7200)) == []
    assert len(list(plan.rows(14_400, 21_600))) > len(list(contacts_of(shape).rows(14_400, 21_600))) / 4


def test_an_added_contact_is_published_too() -> None:
    second, third = mended("dense", {"s-007": 3000}), mended("dense", {"s-007": 3000}, {"s-012": 500})
    kept = [row for row in second.rows(0, SPAN_S) if "s-012" not in row[:2]]
    assert set(kept) <= set(third.rows(0, SPAN_S))
    assert {third.added_in(*row[:4]) for row in kept} == {1, 2}


def test_a_station_that_joins_beside_another_can_be_booked_too() -> None:
    fleet = fleet_of(
        next(
            shape for shape in ALL_SHAPES if ALL_SHAPES[shape].bookable and ALL_SHAPES[shape].satellites > 40
        )
    )
    twin = replace(fleet.stations[0], name="twin", control=False)
    draft = FleetVersion.of(
        0, 0, 0, (), nodes=RosterChange.listing(replace(fleet, stations=(*fleet.stations, twin)))
    )
    plan = ContactPlan(fleet).following(Almanac([Almanac().next_version(fleet, draft, 0)]))
    table, index = plan.blocks(7200, 14_400)[-1], plan.fleet.index
    openings = slice(table.first[len(index)], None)
    open_s = np.bincount(table.peer[openings], (table.end_s - table.start_s)[openings], len(index))
    assert open_s[index["twin"]] > open_s[index[fleet.stations[0].name]] / 3


@pytest.mark.parametrize("joins_s", [SPAN_S / 2 + 100, 72_000])
def test_lost_terminals_get_no_contacts_from_orbits_that_begin_before_a_later_change(joins_s: float) -> None:
    fleet, almanac = fleet_of("dense"), Almanac()
    cut_off = tuple(one.name for one in fleet.satellites[:12])
    refitted = replace(fleet, variants=(Variant(cut_off, terminals=0),))
    joined = replace(
        refitted, stations=(*fleet.stations, replace(fleet.stations[0], name="twin", control=False))
    )
    moved = (replace(one, mean_anomaly_deg=one.mean_anomaly_deg + 1) for one in fleet.satellites)
    for draft in (
        FleetVersion.of(0, 0, 600, (), nodes=RosterChange.listing(refitted)),
        FleetVersion.of(0, 0, joins_s, (), nodes=RosterChange.listing(joined)),
        FleetVersion.of(0, 0, FROM_S, moved),
    ):
        almanac.hear([almanac.next_version(fleet, draft, 0)])
    plan = ContactPlan(fleet).following(almanac)
    links = [row for row in plan.rows(600, SPAN_S) if not plan.fleet.is_station(row[1])]
    assert links and [row for row in links if row[0] in cut_off or row[1] in cut_off] == []


def test_a_station_that_joins_tomorrow_keeps_no_terminal_idle_today() -> None:
    fleet, counts = fleet_of("dense"), []
    joined = replace(
        fleet, stations=(*fleet.stations, replace(fleet.stations[0], name="twin", control=False))
    )
    joining = Almanac().next_version(
        fleet, FleetVersion.of(0, 0, 72_000, (), nodes=RosterChange.listing(joined)), 0
    )
    (moves,) = mended("dense", all_by_up_to("dense", 3000)).almanac.versions
    for versions in ([moves], [joining, replace(moves, number=3)]):
        counts.append(len(list(ContactPlan(fleet).following(Almanac(versions)).rows(7200, SPAN_S))))
    assert counts[1] > 0.95 * counts[0]


def with_burns(shape: str, seed: int) -> Almanac:
    """Return versions that begin in no order, each with several orbits for some satellites. Not all add contacts."""
    fleet, rng, almanac = fleet_of(shape), Random(seed), Almanac()
    for _ in range(10):
        from_s = rng.uniform(0, SPAN_S / 2)
        timelines = {
            one.name: tuple(
                Segment(
                    start_s,
                    pack(
                        replace(
                            one,
                            mean_anomaly_deg=one.mean_anomaly_deg + rng.choice((0.1, 3, 60)) * rng.random(),
                        )
                    ),
                )
                for start_s in (from_s, *sorted(rng.uniform(from_s, SPAN_S) for _ in range(rng.randrange(3))))
            )
            for one in rng.sample(fleet.satellites, 5)
        }
        version = almanac.next_version(fleet, FleetVersion.of(0, 0, from_s, ()).with_timelines(timelines), 0)
        almanac.hear([replace(version, adds_until_s=rng.choice((None, 0.0, SPAN_S / 2)))])
    return almanac


@pytest.mark.parametrize("shape", ["dense", "crowded", "flight"])
@pytest.mark.parametrize("seed", range(3))
def test_burns_leave_every_contact_legal_whichever_tables_were_at_hand(
    shape: str, seed: int, tmp_path: Path
) -> None:
    almanac = with_burns(shape, seed)
    stepwise, afresh = (ContactPlan(fleet_of(shape), cache).following(almanac) for cache in (tmp_path, None))
    for number in almanac.numbers:
        stepwise.as_of(number).blocks(0, SPAN_S)
    for one, other in zip(stepwise.blocks(0, SPAN_S), afresh.blocks(0, SPAN_S), strict=True):
        assert all(map(np.array_equal, one, other))
    assert_legal(afresh, Orbits(afresh.fleet, almanac.versions), 0)
    for row in Random(seed).sample(list(afresh.rows(0, SPAN_S)), 50):
        assert stepwise.as_of(afresh.added_in(*row[:4])).around(*row[:4])


def test_a_block_is_made_after_hundreds_of_versions_and_no_table_between_is_kept(tmp_path: Path) -> None:
    almanac = mended("sparse", *({"s-001": count / 100} for count in range(1, 251))).almanac
    assert list(ContactPlan(fleet_of("sparse"), tmp_path).following(almanac).rows(14_400, 21_600))
    assert len(list(tmp_path.glob("*/2_2_*.table"))) == 1


def test_the_work_for_a_block_does_not_grow_with_the_updates(monkeypatch: pytest.MonkeyPatch) -> None:
    fleet, fills, fill = fleet_of("dense"), [], BlockMender._filled
    outlook = FleetUpdates(fleet, Almanac())
    for now_s in range(0, 14 * 86_400, 600):
        if outlook.due_s <= now_s:
            outlook = outlook.published(now_s, now_s)
        first = fleet.satellites[now_s // 600 % 24]
        draft = FleetVersion.of(
            0, now_s, now_s + 1800, [replace(first, raan_deg=first.raan_deg + now_s / 1e7)]
        )
        outlook, _ = outlook.updated(Update(draft, now_s), now_s, now_s)
        outlook = outlook._replace(almanac=outlook.almanac.pruned())
    monkeypatch.setattr(BlockMender, "_filled", lambda *given: fills.append(1) or fill(*given))
    assert list(ContactPlan(fleet).following(outlook.almanac).rows(14 * 86_400, 14 * 86_400 + 7200))
    assert len(outlook.almanac.versions) < 12 * 24 and len(fills) < 25
