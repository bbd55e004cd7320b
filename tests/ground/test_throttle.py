"""The turns that repairs take once the satellites' hosts have been too slow."""

from overfly.ground.sequencer.booking.throttle import LEAST_BURST, LONGEST_WAIT_S
from overfly.model.future import spawn
from tests.ground.strained import POLICY, SATELLITES, Cluster, overloaded


def test_repairs_have_no_limit_unless_the_satellites_have_been_strained() -> None:
    cluster = Cluster()
    cluster.play(1200, slow_share=0.1, is_behind=True)
    for due_s in range(500):
        cluster.needs_repair(due_s)
    assert len(cluster.served) == 500


def test_a_fleet_that_is_too_slow_gets_a_trickle_of_repairs_with_the_most_pressing_first() -> None:
    cluster = overloaded()
    for due_s in range(9500, 9000, -1):
        cluster.needs_repair(due_s, is_urgent=due_s == 9400)
    assert len(cluster.served) == LEAST_BURST
    served = cluster.play(3615, slow_share=1, new_jobs=10)
    assert served == [9400, *range(9001, 9000 + int(POLICY.bound.trickle * SATELLITES))]


def test_afterwards_repairs_come_back_at_a_bounded_rate_and_new_jobs_last() -> None:
    cluster = overloaded()
    for due_s in range(9000, 9100):
        cluster.needs_repair(due_s)
    served = cluster.play(1200, new_jobs=100)
    assert 30 <= len(served) <= 45 and "new" not in served
    served = cluster.play(2400, new_jobs=100)
    assert 9099 in served and set(served[served.index("new") :]) == {"new"}


def test_a_turn_that_leads_to_no_plan_is_not_spent() -> None:
    cluster = overloaded()
    for due_s in range(9000, 9000 + LEAST_BURST):
        cluster.needs_repair(due_s)
    cluster.throttle.give_back(is_repair=True)
    cluster.needs_repair(9100)
    cluster.needs_repair(9101)
    assert cluster.served[LEAST_BURST:] == [9100]


def test_a_repair_that_gets_no_turn_is_sent_back_so_that_its_job_is_looked_after() -> None:
    cluster, answers = overloaded(), []

    async def ask(key: str) -> None:
        answers.append(await cluster.throttle.take_for_repair(key, 9000, lambda: True, is_urgent=False))

    for key in [*range(20), *range(LEAST_BURST, 20)]:
        spawn(ask(str(key)))
    assert answers == [True] * LEAST_BURST + [False] * 16
    cluster.play(LONGEST_WAIT_S, slow_share=1)
    assert answers[20:] == [True] + [False] * 15


def test_new_urgent_jobs_take_no_turn_that_a_repair_needs() -> None:
    cluster = overloaded()
    for due_s in range(9000, 9020):
        cluster.needs_repair(due_s)
    served = cluster.served + cluster.play(1200, new_jobs=10, is_urgent=True)
    assert served.index("new") == 20
