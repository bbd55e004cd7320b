"""The dry run of an order in parts foretells the order, and takes nothing from anybody."""

from pathlib import Path

import pytest
import shapely

from overfly.model.calls.principal import DEFAULT_QUOTA, FIRST_OPERATOR, Principal, Quota
from overfly.model.jobs.job import Quote
from overfly.model.jobs.job_format import job_to_json
from overfly.model.jobs.rehearsal import FORGOTTEN, Rehearsed
from overfly.orders.order import Order
from overfly.orders.parts import cut_into_parts
from overfly.orders.recipes import Terms
from tests.simulation.rehearsing import Orderer
from tests.simulation.stage import Stage, chain

ADA = Principal("ada", "analyst", DEFAULT_QUOTA)


def orderer(folder: Path, who: Principal = ADA, priority: str = "routine") -> Orderer:
    stage = Stage(folder, chain("first"), shape="dense")
    stage.until("booked")
    terms = Terms(priority=priority, min_sun_elevation_deg=None, tile_mb=400, deadline_s=4 * 3600)
    return Orderer(stage, who, cut_into_parts([shapely.box(10, 45, 13, 47)]), terms)


def arrivals_s(order: Order) -> list[float]:
    return sorted((part.expected - order.created).total_seconds() for part in order.parts)


@pytest.mark.parametrize(
    ("who", "priority"),
    [(FIRST_OPERATOR, "routine"), (ADA, "urgent"), (Principal("eve", "analyst", Quota(jobs=5)), "routine")],
)
def test_a_rehearsal_foretells_the_last_arrival(tmp_path: Path, who: Principal, priority: str) -> None:
    analyst = orderer(tmp_path, who, priority)
    quoted_s = arrivals_s(analyst.rehearse().order)
    assert quoted_s[-1] > 2 * quoted_s[0]
    assert set(analyst.stage.ground_control.sequencer.committer.ledger.held) <= {"first"}
    order = analyst.place()
    assert order.status == "delivered"
    assert quoted_s[-1] == pytest.approx(arrivals_s(order)[-1], rel=0.25)


def test_parts_that_step_back_are_quoted_for_when_they_are_called_forward(tmp_path: Path) -> None:
    """Whole parts leave the first overflights to smaller jobs, which here are only the order's own edges."""
    stage = Stage(tmp_path, chain("first"))
    stage.until("booked")
    terms = Terms(min_sun_elevation_deg=None, tile_mb=200, deadline_s=28_000)
    analyst = Orderer(stage, FIRST_OPERATOR, cut_into_parts([shapely.box(10, 45, 12.6, 47)]), terms)
    quoted_s = arrivals_s(analyst.rehearse().order)
    assert quoted_s[-1] == pytest.approx(arrivals_s(analyst.place())[-1], rel=0.25)


def test_other_jobs_are_admitted_into_what_a_rehearsal_supposes(tmp_path: Path) -> None:
    def submit() -> None:
        if len(answers) < 6:
            job = chain(f"own{len(answers)}", size_mb=200)
            job["steps"][0] |= {"lat": 46, "lon": 11}
            answers.append(analyst.stage.ask(analyst.stage.leader(), "submit", job["key"], job).code)

    analyst, answers = orderer(tmp_path), list[int]()
    assert len(analyst.rehearse(submit).planned) == len(analyst.cuts)
    assert answers == [201] * 6
    assert analyst.place().status == "delivered"
    assert not analyst.stage.all("failure")


def test_a_try_whose_answer_was_lost_counts_once_and_a_new_leader_says_that_it_knows_none(
    tmp_path: Path,
) -> None:
    def tried(fitted: int) -> object:
        answer = analyst.call("quote", job_to_json(job), rehearsed=Rehearsed("trial", fitted, 0))
        return "fits" if isinstance(answer, Quote) else answer.limit or answer.code

    analyst = orderer(tmp_path, Principal("eve", "analyst", Quota(jobs=1)))
    job, _ = next(iter(analyst.new_rehearsal()))
    assert [tried(0), tried(0), tried(1)] == ["fits", "fits", "jobs"]
    analyst.stage.strike("reboot", analyst.stage.leader(), for_s=3000)
    analyst.stage.run(60)
    assert [tried(1), tried(0)] == [FORGOTTEN, "fits"]
