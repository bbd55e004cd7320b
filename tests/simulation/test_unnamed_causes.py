"""Promise 5: whatever costs a job time is either made up for by its plan, or named in a failure event."""

from pathlib import Path

import pytest

from overfly.dtn.custody import Custody
from overfly.ground.sequencer.admission.limits import Busy
from overfly.ground.sequencer.admission.queue import AdmissionQueue
from overfly.model.fleets.variation import Variation
from overfly.model.messaging.bundles import DataBundle
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_setbacks import naming, submit


def test_a_job_keeps_its_first_try_though_another_is_tried_under_its_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def full(*_: object, **__: object) -> None:
        raise Busy

    stage = Stage(tmp_path, chain("first"))
    stage.until("booked")
    first_s = stage.now_s
    with monkeypatch.context() as patch:
        patch.setattr(AdmissionQueue, "place", full)
        for one in [chain(), chain(deadline_s=9000)] * 10:
            assert submit(stage, one, waited_s=None).code == 503
            stage.run(200)
    record = submit(stage, chain(), waited_s=None).record
    assert record.start_s == pytest.approx(first_s, abs=2)


def test_a_piece_that_is_lost_in_the_air_is_not_put_down_to_variation(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    receive, ends = Custody.receive, set[str]()

    def lose_one(custody: Custody, peer: str, bundle: DataBundle) -> None:
        receiver = bundle.source_route.route[0].to
        is_last_hop = stage.world.fleet.is_station(receiver) and not bundle.source_route.spare
        if bundle.piece.output.job == "a" and is_last_hop and not ends:
            ends.update((peer, receiver))
        else:
            receive(custody, peer, bundle)

    monkeypatch.setattr(Custody, "receive", lose_one)
    slow = [chain(f"slow-{number}") for number in range(3)]
    stage = Stage(tmp_path, *slow, shape="sparse", variation=Variation(1, step_time=(1.5, 2)))
    while len(stage.all("delivered")) < len(slow):
        stage.until("delivered")
    assert submit(stage, job("a", ("cap", "capture")), waited_s=0).code == 201
    stage.until("delivered", job="a")
    assert ends and any(ends <= set(failure["about"]) for failure in naming(stage))
