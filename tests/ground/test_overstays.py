"""Which jobs are told that their room is taken, given the bookings of one store and its latest report."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.ground.sequencer.stores.overstays import Overstays
from overfly.model.future import spawn
from overfly.model.jobs.history import Revision
from overfly.model.messaging.messages import Telemetry
from overfly.resources import timelines as tl
from tests.ground.jobs.transcript import LIVE, RECORD
from tests.ground.one_job import CAMERA, FLEET, PLAN, RELAY, Ground

MOST_MB = round(0.6 * FLEET.capabilities[CAMERA].storage_mb)


@pytest.mark.parametrize(("held_mb", "displaced"), [(MOST_MB, ["next"]), (100, [])])
def test_a_repairs_room_displaces_no_job_once_its_data_is_reported_gone(
    held_mb: int, displaced: list[str]
) -> None:
    rows = {
        "repaired": tl.Row(0, 500, tl.NEVER, MOST_MB, tl.HOLD, 0, tl.SUNK | tl.UNTIL_JOB_ENDS),
        "next": tl.Row(0, 700, 900, MOST_MB, tl.HOLD, 0),
    }
    live = replace(LIVE, revisions=(Revision(2, 500, 1020, "plan_broken", about=(RELAY,)),))
    saved = {
        key: SimpleNamespace(record=RECORD, live=replace(live, plan=replace(PLAN, reservations=row)))
        for key, row in rows.items()
    }
    ledger = MagicMock(
        unpack=lambda row: tl.to_array([row]), booked_mb=lambda *_: {CAMERA: (MOST_MB, 2 * MOST_MB)}
    )
    ledger.resources.parts_per_mb, ledger.resources.first.__getitem__.return_value = np.ones(1), 0
    (ground := Ground()).at(600)
    ground.state.stores.add(Telemetry(CAMERA, 0, 600, (), (), stored_mb=(("repaired", held_mb),)))
    told = []
    shards = Mock(**{"of.return_value.send": lambda word: told.append(word.key)})
    uplinks = Mock(**{"router.awaited.return_value.answer_due_s": 690})  # That is too late to wait for.
    assert spawn(Overstays(ground.state, shards, ledger, saved, uplinks).review(Mock())).done
    assert told == displaced
