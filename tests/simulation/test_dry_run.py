from pathlib import Path

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.jobs.job import Answer, Quote
from overfly.model.policy import QueuePolicy
from tests.simulation.stage import STEP_S, Stage, chain


def test_a_dry_run_foretells_the_job_and_leaves_nothing_behind(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.until("booked")
    site = stage.world.fleet.sites[1]
    service = stage.world.machines[site].core.service

    def quotes(*jobs: object) -> list[Quote | Answer]:
        asked = [service.quote(job, FIRST_OPERATOR) for job in jobs]
        while not all(future.done for future in asked):
            stage.world.timeline.run_until(stage.now_s + STEP_S)
        return [future.result() for future in asked]

    def job(**more: object) -> object:
        return chain(not_before_s=3000 - stage.now_s, **more)

    # Had any of these been booked, the next would have to wait for its camera, processor or pass.
    [first], *_, [last] = (quotes(job()) for _ in range(5))
    assert (last.first_capture_s, last.expected_s) == (first.first_capture_s, first.expected_s)
    assert stage.ask(site, "status", "a").code == 404
    assert stage.all("booked", job="a") == []

    [refused], [invalid] = quotes(job(deadline_s=60)), quotes(job(size_mb=0))
    assert (refused.code, invalid.code) == (409, 422)
    crowd = quotes(*[job()] * 20)
    assert QueuePolicy().max_dry_runs <= sum(isinstance(quote, Quote) for quote in crowd) < 20
    assert {quote.code for quote in crowd if isinstance(quote, Answer)} == {503}

    admitted = stage.ask(site, "submit", "a", job(deadline_s=last.earliest_deadline_s))
    assert (admitted.code, admitted.record.expected_s) == (201, last.expected_s)


def test_a_leader_that_has_just_been_cut_off_answers_no_dry_run(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.until("booked")
    stage.isolate(leader := stage.leader(), for_s=900)
    stage.run(STEP_S)
    asked = stage.world.machines[leader].core.service.quote(chain(), FIRST_OPERATOR)
    stage.run(600)
    assert isinstance(asked.result(), Answer) and asked.result().code == 503
