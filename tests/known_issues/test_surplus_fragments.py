"""Spares of a piece in fragments that have each reached another satellite, and are whole at none."""

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.strays import StrayFragments
from overfly.model.messaging.messages import Holding, Release
from tests.ground.jobs.transcript import LIVE
from tests.ground.one_job import CAMERA, FLEET, MERGER, Ground
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("strays stay, however many there are, until their piece is whole at two satellites")
def test_strays_at_more_satellites_than_the_policy_allows_are_thinned_out(is_triggered: bool) -> None:
    ground, piece = Ground(), (Holding(LIVE.plan.tasks[0].output, (0,)),)
    telemetry = JobTelemetry(Holders(ground.state))
    ground.at(500)
    for keeper in (CAMERA,) if is_triggered else (CAMERA, MERGER):
        telemetry.add(*ground.report(keeper, holds=piece))
    others = [it.name for it in FLEET.satellites if it.name not in (CAMERA, MERGER)]
    for holder in others[: FLEET.policy.repair.max_copies + 1]:
        telemetry.add(*ground.report(holder, strays=piece))
    orders = StrayFragments(ground.state, LIVE.job.product, telemetry).orders(LIVE.plan, lambda _: set())
    with promised():
        assert any(isinstance(order, Release) for _, order in orders)
