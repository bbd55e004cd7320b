"""What a site keeps of previews is bounded."""

from overfly.ground.previews.shelf import PreviewShelf
from overfly.model.jobs.plan import Output
from overfly.model.messaging.previews import Picture, Preview

PICTURE = Picture((0, 0, 1, 1), 100, 100, bytes(30_000))


def preview(job: str, step: str = "cap", attempt: int = 1) -> Preview:
    return Preview(Output(job, step, attempt), 0, PICTURE)


def test_the_oldest_previews_make_room_even_within_one_job() -> None:
    shelf = PreviewShelf(100_000)
    for job, step in ("a1", "b1", "b2", "b3", "b4"):
        assert shelf.add(preview(job, step)) and shelf.size_bytes <= 100_000
    (job,) = shelf.jobs
    assert [info.step for info in shelf.listed(job)] == ["2", "3", "4"]
    assert len(shelf.remove(job)) == 3 and shelf.size_bytes == 0


def test_only_the_latest_attempt_of_a_step_is_kept() -> None:
    shelf = PreviewShelf()
    assert [shelf.add(preview("a", attempt=attempt)) for attempt in (1, 3, 2, 3)] == [
        True,
        True,
        False,
        False,
    ]
    (job,) = shelf.jobs
    assert [info.attempt for info in shelf.listed(job)] == [3] and shelf.size_bytes < 2 * len(PICTURE.pixels)
