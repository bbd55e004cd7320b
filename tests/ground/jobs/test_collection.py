"""The phases of a delivery, while the product is on the ground and no site gains a piece of it."""

from msgspec.structs import replace

from overfly.ground.jobs.actions import Action
from overfly.ground.jobs.collection import SLOT_WAIT_S, STRANDED_S, TRANSITIONS, Change, Collection, Phase
from overfly.ground.network.messages import Arrival, StationReport
from overfly.model.jobs.plan import Plan
from tests.ground.jobs.transcript import Transcript
from tests.ground.one_job import FLEET, JOB, LEADER, PLAN, PRODUCT, SITE, STATION

PLAIN = next(station.name for station in FLEET.stations if not station.control)


class Landed:
    """A product of two pieces, which a plain station has from 1,000 s on."""

    def __init__(self, plan: Plan = PLAN) -> None:
        self.job, self.plan, self.actions = Transcript(), plan, list[Action]()
        self.telemetry = self.job.controller.telemetry
        self.collection = Collection(JOB, self.job.state, self.telemetry, self.actions)
        self.has(PLAIN, 0, 1)
        assert self.collection.phase is Phase.AWAY and self.after(0) is Phase.GAINING

    def has(self, station: str, *pieces: int) -> None:
        self.collection.add(
            StationReport(station, "a", self.job.state.now_s, (Arrival(PRODUCT, pieces, 2, None),))
        )

    def after(self, seconds: float) -> Phase:
        self.job.at(1000 + seconds)
        self.actions.clear()
        self.collection.pursue(self.plan)
        return self.collection.phase

    def sites_named(self) -> set[str]:
        return {site for action in self.actions for site in action.message.sites}


def test_every_phase_is_reached_and_ends_with_a_gain_or_a_loss() -> None:
    assert {phase for changes in TRANSITIONS.values() for phase in changes.values()} == set(Phase)
    for phase in set(Phase) - {Phase.AWAY}:
        assert (TRANSITIONS[phase][Change.GAINED], TRANSITIONS[phase][Change.LOST]) == (
            Phase.GAINING,
            Phase.AWAY,
        )


def test_the_longer_no_site_gains_a_piece_the_less_its_station_is_trusted() -> None:
    product = Landed()
    wall = product.job.state.wall
    assert product.after(wall(4)) is Phase.GAINING and LEADER not in product.sites_named()
    assert product.after(wall(6)) is Phase.STUCK and LEADER in product.sites_named()
    assert not product.telemetry.unable
    assert product.after(wall(21)) is Phase.UNREAD and product.telemetry.unable == {PLAIN}
    assert not product.telemetry.holders.stranded
    assert product.after(STRANDED_S + 1) is Phase.STRANDED and product.telemetry.holders.stranded == {PLAIN}


def test_the_wait_begins_again_with_a_gain_and_with_a_new_landing() -> None:
    product = Landed()
    product.has(SITE, 0)
    assert product.after(STRANDED_S) is Phase.GAINING
    product.collection.leave_off()
    assert product.after(3 * STRANDED_S) is Phase.GAINING
    assert not product.telemetry.unable and not product.telemetry.holders.stranded


def test_slots_on_the_lines_are_waited_for_unless_they_are_a_repair_s() -> None:
    first = replace(PLAN, sites=(SITE, STATION), delivery_s=1000 + 2 * STRANDED_S)
    on_plan, repaired = Landed(first), Landed(replace(first, is_repaired=True))
    assert on_plan.after(SLOT_WAIT_S) is repaired.after(SLOT_WAIT_S) is Phase.GAINING
    assert on_plan.after(STRANDED_S + 1) is Phase.UNREAD
    assert repaired.after(STRANDED_S + 1) is Phase.STRANDED
