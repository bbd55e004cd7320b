from pathlib import Path

from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from tests.simulation.stage import STEP_S, Stage, chain

ADA, EVE = Principal("ada", "analyst"), Principal("eve", "analyst")


def test_an_analyst_learns_only_that_anothers_key_is_taken(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.until("booked")
    here, there = (stage.world.machines[site].core.service for site in stage.world.fleet.sites[:2])

    def answer(future: Future[Answer]) -> Answer:
        while not future.done:
            stage.world.timeline.run_until(stage.now_s + STEP_S)
        return future.result()

    # Both pass their sites' checks before either is admitted, so it is the leader that has to tell them apart.
    racing = {ADA: here.submit(chain("race"), ADA), EVE: here.submit(chain("race"), EVE)}
    assert {answer(future).code for future in racing.values()} == {201, 409}

    record = answer(here.submit(chain(), ADA)).record
    assert record is not None and record.owner == "ada"
    same, other = (answer(there.submit(job, EVE)) for job in (chain(), chain(size_mb=7)))
    assert same == other and (same.code, same.record) == (409, None)
    for call in (there.status, there.product, there.cancel):
        denied = answer(call("a", EVE))
        assert (denied.code, denied.record) == (403, None)
        assert answer(call("first", EVE)).code == 403
        assert answer(call("never", EVE)).code == 404
    for who in (ADA, FIRST_OPERATOR):
        assert answer(there.submit(chain(), who)).code == answer(there.status("a", who)).code == 200
    assert answer(there.cancel("a", ADA)).record.status == "cancelled"
