"""A site whose clock is only a little behind."""

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_clocks import Skewed, stage

__all__ = ["stage"]


@known_issue_with_control(
    "a site knows that it is behind only if most of all the sites are heard to be ahead"
)
def test_a_site_that_is_behind_does_not_trust_its_clock_while_others_are_down(
    stage: Skewed, is_triggered: bool
) -> None:
    sites = stage.world.fleet.sites
    slow, *others = sorted(sites, key=lambda site: site == stage.leader())
    stage.clocks.ahead_s[slow] = -8
    if is_triggered:
        stage.strike("reboot", *others[: len(sites) // 2], for_s=1000)
    stage.run(300)
    membership = stage.world.machines[slow].core.membership
    with promised():
        assert membership.is_behind or not membership.knows_the_time
