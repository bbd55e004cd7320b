"""The turns that plans take once the satellites' hosts have been too slow."""

from types import SimpleNamespace

from overfly.ground.estimation.stores import StoreReports
from overfly.ground.sequencer.booking.throttle import LEAST_BURST, LONGEST_WAIT_S, LOOK_S, Throttle
from overfly.ground.term import Term
from overfly.model.future import spawn
from overfly.model.messaging.messages import Telemetry
from overfly.model.policy import Policy
from overfly.simulation.timeline import Timeline

SATELLITES = 100
POLICY = Policy()


class Fleet:
    """A throttle, and jobs that keep asking it for turns."""

    def __init__(self) -> None:
        self.clock = Timeline()
        fleet = SimpleNamespace(policy=POLICY, satellites=range(SATELLITES))
        self.state = SimpleNamespace(fleet=fleet, term=Term(0), slow_share=0, is_too_slow=False)
        self.state.stores, self.state.wall = StoreReports(), lambda wall_s: 40 * wall_s
        self.host = SimpleNamespace(now=self.clock.now, at=self.clock.at, is_in_cluster=True)
        self.throttle = Throttle(self.host, self.state)
        self.served: list[float | str] = []
        """The deadline of each repair that has had a turn, and "new" for each new job."""

    def play(
        self, for_s: float, *, slow_share: float = 0, new_jobs: int = 0, lagging: int = 0
    ) -> list[float | str]:
        """Have `new_jobs` ask at every look, and return who gets a turn."""
        self.state.slow_share = slow_share
        self.state.is_too_slow = slow_share > POLICY.detection.slow_fleet_share
        self.served = []
        for _ in range(int(for_s / LOOK_S)):
            self.clock.run_until(self.clock.now_s + LOOK_S)
            for number in range(SATELLITES):
                self.state.stores.add(
                    Telemetry(str(number), 0, self.clock.now_s, (), (), lags=number < lagging)
                )
            self.served += (
                "new" for _ in range(new_jobs) if self.throttle.take_for_new_job(0, is_urgent=False)
            )
        return self.served

    def needs_repair(self, due_s: float, *, is_urgent: bool = False) -> None:
        async def ask() -> None:
            while not await self.throttle.take_for_repair(
                str(due_s), due_s, lambda: True, is_urgent=is_urgent
            ):
                pass
            self.served.append(due_s)

        spawn(ask())


def overloaded() -> Fleet:
    fleet = Fleet()
    assert fleet.play(600, slow_share=1, new_jobs=1) == []
    return fleet


def test_a_fleet_that_has_not_been_too_slow_has_no_limit() -> None:
    fleet = Fleet()
    assert len(fleet.play(150, slow_share=0.1, new_jobs=500)) == 5000
    for due_s in range(500):
        fleet.needs_repair(due_s)
    assert len(fleet.served) == 5500


def test_a_fleet_that_is_too_slow_gets_a_trickle_of_repairs_with_the_most_pressing_first() -> None:
    fleet = overloaded()
    for due_s in range(9500, 9000, -1):
        fleet.needs_repair(due_s, is_urgent=due_s == 9400)
    assert len(fleet.served) == LEAST_BURST
    served = fleet.play(3600 + LOOK_S, slow_share=1, new_jobs=10)
    assert served == [9400, *range(9001, 9000 + int(POLICY.throttle.trickle * SATELLITES))]


def test_afterwards_repairs_come_back_at_a_bounded_rate_and_new_jobs_last() -> None:
    fleet = overloaded()
    for due_s in range(9000, 9100):
        fleet.needs_repair(due_s)
    served = fleet.play(1200, new_jobs=100)
    assert 30 <= len(served) <= 45 and "new" not in served
    served = fleet.play(2400, new_jobs=100)
    assert 9099 in served and set(served[served.index("new") :]) == {"new"}


def test_the_rate_grows_while_the_hosts_keep_up_and_falls_when_they_do_not() -> None:
    fleet = overloaded()
    first, second, third = (len(fleet.play(2400, new_jobs=100)) for _ in range(3))
    assert first < 110 and 1.8 * first < second < 2.2 * first and 1.8 * second < third
    strained = [len(fleet.play(1200, slow_share=0.1, new_jobs=100, lagging=50)) for _ in range(2)]
    assert strained[1] < 0.8 * strained[0]
    before = len(fleet.play(600, new_jobs=100))
    fleet.play(60, slow_share=1, new_jobs=100)
    assert len(fleet.play(600, new_jobs=100)) < 0.7 * before


def test_the_rate_only_creeps_while_many_satellites_have_overruns() -> None:
    fleet = overloaded()
    first, second = (len(fleet.play(2400, new_jobs=100, lagging=50)) for _ in range(2))
    assert first < second < 1.15 * first


def test_a_few_slow_hosts_bring_a_limit_only_if_many_others_lag() -> None:
    fleet = Fleet()
    assert len(fleet.play(LOOK_S, slow_share=0.1, new_jobs=500, lagging=10)) == 500
    assert len(fleet.play(LOOK_S, slow_share=0.1, new_jobs=500, lagging=50)) == LEAST_BURST


def test_the_new_jobs_that_have_waited_longest_go_first() -> None:
    fleet, admitted = overloaded(), []
    for _ in range(40):
        fleet.play(LOOK_S)
        admitted += (at_s for at_s in [600, 0] * 20 if fleet.throttle.take_for_new_job(at_s, is_urgent=False))
    assert len(admitted) >= 20 and set(admitted[LEAST_BURST:]) == {0}


def test_a_fleet_goes_on_at_the_rate_that_it_has_borne() -> None:
    fleet = Fleet()
    for _ in range(480):
        for _ in fleet.play(LOOK_S, new_jobs=5):
            fleet.throttle.note_admitted()
    fleet.play(60, slow_share=1, new_jobs=5)
    fleet.play(LOOK_S, new_jobs=5)
    assert len(fleet.play(600, new_jobs=5)) == 200


def test_a_host_that_can_slow_its_clock_has_no_limit() -> None:
    fleet = Fleet()
    fleet.host.is_in_cluster = False
    fleet.play(600, slow_share=1, new_jobs=1)
    assert len(fleet.play(LOOK_S, new_jobs=500)) == 500


def test_the_limit_is_lifted_once_nobody_waits() -> None:
    fleet = overloaded()
    fleet.play(POLICY.throttle.lifted_after_s + 2 * LOOK_S)
    assert len(fleet.play(LOOK_S, new_jobs=500)) == 500


def test_a_turn_that_leads_to_no_plan_is_not_spent_and_an_urgent_job_need_not_queue() -> None:
    fleet = overloaded()
    fleet.play(LOOK_S, new_jobs=100)
    fleet.throttle.give_back()
    assert [fleet.throttle.take_for_new_job(0, is_urgent=False) for _ in range(2)] == [True, False]
    assert sum(fleet.throttle.take_for_new_job(0, is_urgent=True) for _ in range(100)) == LEAST_BURST


def test_a_repair_that_gets_no_turn_is_sent_back_so_that_its_job_is_looked_after() -> None:
    fleet, answers = overloaded(), []

    async def ask(key: str) -> None:
        answers.append(await fleet.throttle.take_for_repair(key, 9000, lambda: True, is_urgent=False))

    for key in [*range(20), *range(LEAST_BURST, 20)]:
        spawn(ask(str(key)))
    assert answers == [True] * LEAST_BURST + [False] * 16
    fleet.play(LONGEST_WAIT_S, slow_share=1)
    assert answers[20:] == [True] + [False] * 15


def test_new_urgent_jobs_take_no_turn_that_a_repair_needs() -> None:
    fleet, repaired, admitted = overloaded(), [], 0
    for due_s in range(9000, 9020):
        fleet.needs_repair(due_s)
    repaired += fleet.served
    for _ in range(1200 // LOOK_S):
        repaired += fleet.play(LOOK_S)
        admitted += sum(fleet.throttle.take_for_new_job(0, is_urgent=True) for _ in range(10))
        assert not admitted or len(repaired) == 20
    assert admitted
