"""The fullest resources, against reservations that are known."""

import numpy as np
import pytest

from overfly.contacts.plan import ContactPlan
from overfly.model.operations.use import SAMPLE_S, binding, judged, mean_use
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, BINS, FULL, HOLD, TRANSMIT
from overfly.resources.utilization import load_of, use_of
from tests.fleets import small, small_ground


@pytest.mark.parametrize("now_s", [0, BINS * BIN_S - 700], ids=["at first", "where the ring wraps"])
def test_it_finds_what_was_booked(now_s: int) -> None:
    fleet = small()
    contacts, ledger, satellites = ContactPlan(fleet), Ledger(fleet), len(fleet.satellites)
    assert load_of(fleet, contacts, ledger, now_s).links == ()

    number = ledger.resources.number
    table = contacts.near(now_s).contacts
    guards_s = fleet.settings.open_guard_s + fleet.settings.close_guard_s
    reservations, shares = (
        [(number[f"{fleet.names[7]}/store/0"], now_s + 640, now_s + 700, FULL // 4, HOLD, 0, 0)],
        {},
    )
    for row in np.flatnonzero((table.start_s > now_s + 300) & (table.start_s < now_s + 1500))[::9]:
        sender, start_s = np.searchsorted(table.first, row, "right") - 1, int(table.start_s[row])
        if sender < satellites:
            booked_s = 11 + len(reservations)
            reservations.append(
                (
                    number[f"{fleet.names[sender]}/transmitter/{table.lane[row]}"],
                    start_s + 5,
                    start_s + 5 + booked_s,
                    0,
                    TRANSMIT,
                    0,
                    0,
                )
            )
            name = fleet.names[sender], fleet.names[table.peer[row]], start_s
            shares[name] = round(booked_s / (table.end_s[row] - start_s - guards_s), 3)
    ledger.apply([ledger.pack("a", np.array(reservations, np.int32))])

    load = load_of(fleet, contacts, ledger, now_s)
    assert [(store.satellite, store.share) for store in load.stores] == [(fleet.names[7], 0.25)]
    for found, is_pass in ((load.links, False), (load.passes, True)):
        expected = [share for name, share in shares.items() if fleet.is_station(name[1]) == is_pass]
        assert [link.share for link in found] == sorted(expected, reverse=True)[:6]
        assert all(shares[link.sender, link.receiver, link.start_s] == link.share for link in found)
    assert len(load.links) == 6

    down = {fleet.names[7], load.links[0].sender, load.links[1].receiver, load.passes[0].receiver}
    rest = load_of(fleet, contacts, ledger, now_s, down)
    assert rest.links and not rest.stores
    assert not any({link.sender, link.receiver} & down for link in (*rest.links, *rest.passes))


@pytest.mark.parametrize(("unit", "kind"), [("processor", "processors"), ("line-in", "lines")])
def test_what_is_full_at_the_stations_binds_though_all_satellites_are_idle(unit: str, kind: str) -> None:
    fleet = small_ground()
    contacts, ledger = ContactPlan(fleet), Ledger(fleet)
    idle = use_of(fleet, contacts, ledger, 0)
    units = [number for name, number in ledger.resources.number.items() if f"/{unit}/" in name]
    full = [number for number in units if ledger.resources.node[number] >= len(fleet.satellites)]
    ledger.apply([ledger.pack("a", np.array([(it, 0, SAMPLE_S, 0, HOLD, 0, 0) for it in full], np.int32))])
    without_lines = {name: use for name, use in idle.items() if name != "lines"}
    use = mean_use([(judged(use_of(fleet, contacts, ledger, 0)), 1), (without_lines, 0)])
    assert (binding(use), use[kind].busiest, idle[kind].busiest) == (kind, 1, 0)
    assert use[kind].mean == pytest.approx(0.5 if kind == "lines" else len(full) / len(units), abs=1e-4)
    assert mean_use([(use, 1), (without_lines, 1)])["lines"] == use["lines"]
