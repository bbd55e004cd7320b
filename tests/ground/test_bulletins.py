"""Word of other holders, as a shard gathers it for each satellite."""

from overfly.ground.shard.bulletins import GATHER_S, LOSS_GAP_S, SIGHTING_GAP_S, Bulletins
from overfly.model.messaging.messages import Bulletin, NoteSightings, Sighting, SuspectCopies
from overfly.simulation.timeline import Timeline


def gathering() -> tuple[Timeline, Bulletins, list[tuple[float, str, Bulletin]]]:
    clock, sent = Timeline(), []
    return clock, Bulletins(clock, lambda _, to, bulletin: sent.append((clock.now(), to, bulletin))), sent


def test_one_message_tells_a_satellite_of_the_losses_of_all_its_jobs() -> None:
    clock, bulletins, sent = gathering()
    words = tuple(SuspectCopies({"lost": 5}, f"job {number}") for number in range(100))
    for word in words:
        for satellite in "ab":
            bulletins.add(word.job, satellite, word)
    clock.run_until(clock.now_s + 3600)
    assert sent == [(GATHER_S, satellite, Bulletin(words, ())) for satellite in "ab"]


def test_a_satellite_gets_so_many_messages_however_many_jobs_have_word_for_it() -> None:
    clock, bulletins, sent = gathering()
    for second in range(3600):
        bulletins.add(f"job {second}", "a", SuspectCopies({"lost": second}, f"job {second}"))
        for satellite in "ab":
            bulletins.add(f"job {second}", satellite, NoteSightings((Sighting("other", second, ()),)))
        clock.run_until(clock.now_s + 1)
    clock.run_until(clock.now_s + 3600)
    for satellite, gap_s, losses in (("a", LOSS_GAP_S, 3600), ("b", SIGHTING_GAP_S, 0)):
        own = [bulletin for _, to, bulletin in sent if to == satellite]
        assert len(own) <= 3600 / gap_s + 1
        assert (sum(len(it.losses) for it in own), sum(len(it.sightings) for it in own)) == (losses, 3600)


def test_word_of_a_loss_does_not_wait_for_sightings_and_replaces_no_other_loss() -> None:
    clock, bulletins, sent = gathering()
    for _ in range(2):
        bulletins.add("job", "a", NoteSightings((Sighting("other", 0, ()),)))
        clock.run_until(clock.now_s + 10)
    for node in ("x", "y"):
        bulletins.add("job", "a", SuspectCopies({node: 20}, "job"))
    clock.run_until(clock.now_s + 3600)
    assert [(at_s, bulletin.losses) for at_s, _, bulletin in sent] == [
        (GATHER_S, ()),
        (20 + GATHER_S, (SuspectCopies({"x": 20, "y": 20}, "job"),)),
    ]
