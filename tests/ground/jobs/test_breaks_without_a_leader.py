"""A plan that breaks while no site leads is set back by the sites' faults too. `one_job.py` has the plan."""

import pytest

from overfly.ground.jobs.actions import LogFailure
from overfly.ground.jobs.events import NodeChanged
from tests.ground.jobs.transcript import Transcript
from tests.ground.one_job import MERGER, PLAN, SITE


@pytest.mark.parametrize("was_away", [True, False])
def test_a_leader_that_was_away_when_the_product_was_due_names_the_faulty_site(was_away: bool) -> None:
    job = Transcript().start()
    job.goes_down(MERGER)
    job.state.membership.first_tries.trouble(SITE, back_s := PLAN.delivery_s + 3000)
    job.state.term.since_s = back_s if was_away else 0
    job.at(back_s + 1000)
    job.on(NodeChanged(MERGER))
    [failure] = [action.failure for action in job.actions if isinstance(action, LogFailure)]
    assert MERGER in failure.about and (SITE in failure.about) == was_away
