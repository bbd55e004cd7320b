"""Which jobs seek an exchange, and which may make way."""

from msgspec.structs import replace

from overfly.model.jobs.plan import Plan
from overfly.model.policy import Policy
from overfly.orbits.light import allowed_spans
from overfly.planning.standings import Standing, keeps_time_to_retake, movable
from tests.fleets import small
from tests.ground.one_job import PLAN
from tests.planning.bench import HOUR_S, tiled

POLICY = Policy()


def standing(key: str, priority: str, minutes: float, hours: float = 3) -> Standing:
    job = replace(tiled(key, 1, hours=hours), priority=priority)
    return Standing(job, replace(PLAN, job=key, delivery_s=60 * minutes), 0, hours * HOUR_S)


def test_only_routine_jobs_with_more_than_their_margin_to_spare_may_make_way() -> None:
    jobs = (
        standing("early", "routine", 60),
        standing("tight", "routine", 170),
        standing("urgent", "urgent", 60),
    )
    assert movable(jobs, POLICY).slack_s == {"early": 2 * HOUR_S - POLICY.moves.margin_s}


def test_only_an_urgent_job_that_is_slow_for_its_deadline_and_not_nearly_done_seeks_an_exchange() -> None:
    assert standing("slow", "urgent", 60).is_urgent_and_slow(POLICY, 0)
    assert standing("alert", "urgent", 25, hours=1).is_urgent_and_slow(POLICY, 0)
    assert not standing("quick", "urgent", 25).is_urgent_and_slow(POLICY, 0)
    assert not standing("nearly done", "urgent", 60).is_urgent_and_slow(POLICY, 55 * 60)
    assert not standing("routine", "routine", 60).is_urgent_and_slow(POLICY, 0)


def test_no_capture_is_put_off_into_its_last_hour_of_daylight() -> None:
    fleet, job = small(), tiled("a", 1, hours=12)
    capture = replace(job.steps[0], min_sun_elevation_deg=10)
    by_day = replace(job, steps=(capture, *job.steps[1:]))
    dusk_s = allowed_spans(capture, fleet.epoch, 0, 72 * HOUR_S)[1, 1]

    def hours_before_dusk(hours: float) -> Plan:
        task = next(task for task in PLAN.tasks if task.target)
        task = replace(task, output=replace(task.output, step=capture.id), start_s=dusk_s - hours * HOUR_S)
        return replace(PLAN, tasks=(task,))

    assert keeps_time_to_retake(fleet, by_day, hours_before_dusk(3), hours_before_dusk(1.1))
    assert not keeps_time_to_retake(fleet, by_day, hours_before_dusk(3), hours_before_dusk(0.9))
    assert keeps_time_to_retake(fleet, by_day, hours_before_dusk(0.5), hours_before_dusk(0.9))
    assert keeps_time_to_retake(fleet, job, hours_before_dusk(3), hours_before_dusk(0.9))


def test_a_very_slow_urgent_job_has_no_time_to_choose_who_makes_way() -> None:
    assert standing("slow", "urgent", 45).has_time_to_choose(POLICY)
    assert not standing("very slow", "urgent", 60).has_time_to_choose(POLICY)
    assert not standing("alert", "urgent", 30, hours=1).has_time_to_choose(POLICY)
