"""A shard that is behind its stream has only an old word that its site leads, and must have the time to catch up."""

from overfly.ground.jobs import events
from overfly.ground.jobs.controller import JobController
from overfly.model.messaging.messages import Holding
from overfly.model.timeouts import BEAT_WALL_S, SILENT_WALL_S, STUCK_WALL_S
from tests.ground.jobs.test_work import calls
from tests.ground.jobs.transcript import Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, RELAY


class Behind(Transcript):
    is_behind = False

    def at(self, time_s: float) -> None:
        super().at(time_s)
        self.state.term.confirmed_s -= self.is_behind * self.state.wall(2 * SILENT_WALL_S)

    def falls_behind(self, time_s: float) -> "Behind":
        self.start()
        self.is_behind = True
        self.at(time_s)
        return self


def waiting_for_a_review() -> Behind:
    job = Behind().falls_behind(90)
    assert "plan plan_broken" not in job.loses(CAMERA)
    return job


def test_a_job_that_waits_for_a_review_is_not_evaluated_at_every_heartbeat() -> None:
    job, beats = waiting_for_a_review(), round(4 * STUCK_WALL_S / BEAT_WALL_S)
    assert calls(JobController, "_evaluate", lambda: [job.timer_fires() for _ in range(beats)]) == 4


def test_it_is_reviewed_within_a_heartbeat_once_its_shard_has_caught_up() -> None:
    job = waiting_for_a_review()
    job.timer_fires()
    job.is_behind, since_s = False, job.clock.now_s
    assert "plan plan_broken" in job.timer_fires()
    assert job.clock.now_s == since_s + job.state.wall(BEAT_WALL_S)


def test_reports_share_one_evaluation_which_sees_what_they_say() -> None:
    job = Behind().falls_behind(230)
    job.hears(CAMERA, holds=(Holding(CAPTURE, (0, 1)),))
    said = []
    for step in range(1, 10):
        job.at(230 + step / 10)
        said += job.hears(CAMERA, holds=(Holding(CAPTURE, (0,)),))
    assert [words.split()[0] for words in said] == ["timer"]
    job.is_behind = False
    assert "loss to relay" in job.timer_fires()


def queued_with_a_loss_put_off() -> Behind:
    job = Behind().start()
    job.at(230)
    job.hears(CAMERA, holds=(Holding(CAPTURE, (0, 1)),))
    assert "plan plan_broken" in job.loses(MERGER)
    job.is_behind = True
    job.at(245)
    assert [words.split()[0] for words in job.hears(CAMERA, holds=(Holding(CAPTURE, (0,)),))] == ["timer"]
    job.is_behind = False
    return job


def test_so_do_those_of_a_job_that_waits_for_a_plan() -> None:
    assert "loss to relay" in queued_with_a_loss_put_off().timer_fires()


def test_its_timer_lapses_once_the_plan_has_come() -> None:
    job = queued_with_a_loss_put_off()
    assert "save revision 2" in job.planned(recapture(2, 600))
    assert job.timer_fires() == []


def test_word_of_a_lost_holder_is_not_put_off() -> None:
    job = Behind().falls_behind(230)
    job.hears(RELAY, holds=(Holding(CAPTURE, (0, 1)),))
    assert "loss to relay" in job.loses(CAMERA)


def test_nor_is_a_cancellation() -> None:
    assert "save cancelled" in waiting_for_a_review().on(events.CancelRequested())
