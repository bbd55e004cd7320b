"""A stalled job books the room that its data takes, whether or not it fits. That must overtake no other write."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.stream import messages as said
from overfly.model.jobs.plan import Copy, PlanChange
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE
from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize("is_shard_lost", [False, True])
def test_it_waits_for_an_unsaved_plan_that_has_found_room_there(tmp_path: Path, is_shard_lost: bool) -> None:
    stage = Stage(tmp_path, chain())
    camera, plan = stage.until("captured")["node"], stage.plan("a")
    sequencer, controller = stage.ground_control.sequencer, stage.shard.jobs.controllers["a"]
    committer, ledger, later_s = sequencer.committer, sequencer.committer.ledger, int(stage.now_s) + 50_000
    store = ledger.resources.first[STORE, stage.world.fleet.index[camera]]
    room = ledger.pack("b", tl.to_array([tl.Row(store, later_s, later_s + 900, tl.FULL, tl.HOLD, 0, 0)]))
    assert committer.commit(PlanChange(replace(plan, job="b", reservations=room)))

    held = Copy(plan.tasks[0].output, (0,), camera, stage.now_s)
    progress = replace(controller._requests.progress(controller.live), copies=(held,))
    stage.shard.link.ask(said.ExtendStorage(progress, later_s + 900))
    stage.run(5)
    assert committer.is_current(plan)
    if is_shard_lost:
        sequencer.shards.of("a").close()
    committer.note_saved(["b"])
    stage.run(5)
    assert committer.is_current(plan) == is_shard_lost
