"""The leader's side of what operators ask."""

import math
from collections.abc import Callable

from msgspec import json, msgpack

from overfly.ground.control.office import Office
from overfly.ground.control.outages import MARGIN_S, MOST_OUTAGES, key_of
from overfly.ground.network.notes import Announce, AskOverview, OperatorsNote, Withdraw
from overfly.model.job import Answer
from overfly.model.outage import PlannedOutage
from overfly.model.overview import Overview

FRESH_WALL_S = 0.9
"""An overview serves everyone for this long."""


class Secretary:
    def __init__(self, office: Office, on_outage: Callable[[str], None]) -> None:
        self._office = office
        self._host = office.host
        self._on_outage = on_outage
        self._overview = Answer(200)
        self._made_s = -math.inf

    async def answer(self, note: OperatorsNote) -> Answer:
        match note:
            case AskOverview():
                if self._host.now() - self._made_s > self._office.wall(FRESH_WALL_S):
                    self._made_s = self._host.now()
                    self._overview = Answer(200, body=json.encode(self._make_overview()))
                return self._overview
            case Announce():
                return await self._announce(note.outage)
            case Withdraw():
                return await self._withdraw(note.node, note.from_s)

    def _make_overview(self) -> Overview:
        office, now_s, fleet = self._office, self._host.now(), self._office.fleet
        down = office.down()
        heard_s = [office.health.heard_s(satellite.name) for satellite in fleet.satellites]
        heard_s += [office.roll.heard_s(station.name) for station in fleet.stations]
        return Overview(
            now_s,
            self._host.name,
            office.since_s,
            down,
            tuple(node for node in office.health.accused if node not in down),
            tuple(int(time_s) if time_s >= 0 else None for time_s in heard_s),
            tuple(outage for outage in office.outages if outage.until_s > now_s),
            office.booker.load(office.contacts),
            tuple(office.logbook.entries),
        )

    async def _announce(self, outage: PlannedOutage) -> Answer:
        outages, now_s = self._office.outages, self._host.now()
        await self._remove([old for old in outages if old.until_s + MARGIN_S < now_s])
        if len(list(outages)) >= MOST_OUTAGES:
            return Answer(409, reason=f"{MOST_OUTAGES} outages are planned already; remove some")
        await self._office.pen.write({key_of(outage): msgpack.encode(outage)})
        outages.add(outage)
        self._host.log("outage_planned", about=[outage.node], from_s=outage.from_s, for_s=outage.for_s)
        self._on_outage(outage.node)
        return Answer(201)

    async def _withdraw(self, node: str, from_s: float | None) -> Answer:
        meant = [o for o in self._office.outages if o.node == node and from_s in (None, o.from_s)]
        if not meant:
            await self._office.pen.check()
            return Answer(404, reason=f"no such outage of {node!r} is planned; `overfly outage list` has all")
        await self._remove(meant)
        self._host.log("outage_withdrawn", about=[node])
        return Answer(200)

    async def _remove(self, outages: list[PlannedOutage]) -> None:
        for outage in outages:
            await self._office.pen.write({}, (key_of(outage),))
            self._office.outages.remove(outage)
