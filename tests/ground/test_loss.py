"""From which era the fleet goes on after an accepted loss, and when only an operator can say."""

import random
import re
from contextlib import suppress

import pytest

from overfly.ground.records.archive import GIVEN_UP, ArchivedJob, Segment, append_segment, note_era
from overfly.ground.records.carrying_over import entries_of, found_again
from overfly.ground.records.loss import Remains, records_after_loss, remains_in
from overfly.ground.records.schema import (
    HEAD,
    JOB,
    LEADER,
    SEGMENT,
    Head,
    decode_record,
    digest_key,
    digests_in,
)
from overfly.model import codec
from overfly.model.errors import Refused
from overfly.model.identity import JobId
from overfly.model.jobs.job import Delivery
from overfly.model.ports import PRODUCTS
from overfly.simulation.disk import MemoryDisk
from tests.fleets import small


def segment(number: int, keys: str) -> Segment:
    """Return a segment with a job for each letter of `keys`."""
    return Segment(
        number, tuple(ArchivedJob(number, found_again(JobId(k, 0), None, 0).record, b"") for k in keys)
    )


def product(era: int, sha256: str = "") -> Delivery:
    return Delivery("cap", {"cap": 1}, sha256 or f"era {era}", 1, era=era)


def disk(*segments: str, era: int = 0, **products: Delivery) -> Remains:
    written = MemoryDisk()
    note_era(written, era)
    for number, keys in enumerate(segments, 1):
        append_segment(written, segment(number, keys))
    for key, delivery in products.items():
        written.put(PRODUCTS, key, codec.encode(delivery), b"")
    return remains_in(written.labels)


def records(*segments: str, era: int = 0) -> dict[str, bytes]:
    digests = {digest_key(number): segment(number, keys).digest() for number, keys in enumerate(segments, 1)}
    return digests | {HEAD: codec.encode(Head(len(segments), era=era)), LEADER: b"oregon"}


def accepted(old: dict[str, bytes], *disks: Remains) -> dict[str, bytes]:
    """Return the records with which the sites x, y and z go on. The first has the records `old`."""
    return records_after_loss(old, "x", dict(zip("xyz", disks, strict=False)), small(), 90, 0)


def refusal(old: dict[str, bytes], *disks: Remains) -> str:
    with pytest.raises(Refused) as refused:
        accepted(old, *disks)
    return str(refused.value)


def sides(old: dict[str, bytes], *disks: Remains) -> set[str]:
    return set(
        re.findall(r"folders of (.*) would displace jobs in those of (.*?), or be", refusal(old, *disks))[0]
    )


def has_archive(new: dict[str, bytes], *segments: str) -> bool:
    digests = {number: segment(number, keys).digest() for number, keys in enumerate(segments, 1)}
    return digests_in(new.items()) == digests and codec.decode(new[HEAD], Head).count == len(segments)


def test_disks_add_what_was_archived_after_the_records_and_what_none_has_is_given_up() -> None:
    old = records("a", "b") | entries_of(found_again(JobId("c", 0), None, 0))
    ahead = disk("a", "b", "c")
    del ahead.segments[2]
    new = accepted(old, disk("a"), ahead, disk())
    assert has_archive(new, "a", "", "c") and new[digest_key(2)] == GIVEN_UP
    assert LEADER not in new and JOB + "c" not in new


def test_a_segment_that_is_still_in_the_records_is_not_given_up() -> None:
    new = accepted(records("a") | {SEGMENT + "1": segment(1, "a").encoded()}, disk(a=product(0)))
    assert has_archive(new, "a") and JOB + "a" not in new


def test_the_new_era_follows_all_that_are_known_and_all_that_may_be_forgotten() -> None:
    assert codec.decode(accepted(records(era=5), disk(), disk(era=8))[HEAD], Head).era == 9
    assert codec.decode(records_after_loss({}, "x", {"x": disk()}, small(), 90, 1e9)[HEAD], Head).era == 1e9


@pytest.mark.parametrize("old", [{}, records("a")], ids=["no records", "records"])
@pytest.mark.parametrize("era", [0, 50])
def test_no_disk_of_another_history_is_outvoted_and_none_displaces_the_archive(
    old: dict[str, bytes], era: int
) -> None:
    own, theirs = disk("a"), disk("t", era=era)
    assert sides(old, own, own, theirs) == {"z", "x, y"}
    assert sides(old, own, theirs, theirs) == {"y, z", "x"}
    assert has_archive(accepted(old, own, own, disk()), "a")
    assert has_archive(accepted({}, disk(), disk(), theirs), "t")


def test_a_disk_from_before_a_restore_does_not_displace_the_restored_archive() -> None:
    restored, earlier = disk("ab", era=70), disk("a", "b", era=50)
    assert sides({}, restored, restored, earlier) == {"z", "x, y"}
    assert sides(records("a", "b", era=50), earlier, restored, restored) == {"x", "y, z"}


def test_records_that_know_of_no_later_era_displace_nothing_of_it_and_lose_nothing_to_it() -> None:
    old = records() | entries_of(found_again(JobId("a", 0), product(0), 0))
    assert sides(old, disk(), disk(), disk("b", era=50)) == {"z", "x"}
    assert sides(old, disk(), disk(), disk(a=product(5))) == {"z", "x"}


def test_a_product_from_after_an_unknown_loss_displaces_no_job_of_its_key() -> None:
    for own in (disk("a"), disk(a=product(0))):
        assert sides({}, own, own, disk(a=product(5))) == {"z", "x, y"}


def test_two_products_of_one_id_are_of_two_fleets() -> None:
    assert sides({}, disk(a=product(0, "ours")), disk(a=product(0, "theirs"))) == {"x", "y"}


@pytest.mark.parametrize("eras", [(0, 5), (5, 0)])
def test_of_two_products_of_one_key_on_disks_of_one_era_the_later_job_s_is_found_again(
    eras: tuple[int, int],
) -> None:
    new = accepted({}, *(disk(era=5, a=product(era)) for era in eras))
    assert decode_record(new[JOB + "a"]).delivery == product(5)


def test_an_archived_job_keeps_its_key_against_a_product_that_its_era_has_forgotten() -> None:
    for old in ({}, records("ab", era=50)):
        new = accepted(old, disk("ab", era=50), disk(a=product(5)))
        assert has_archive(new, "ab") and JOB + "a" not in new


def test_a_disk_of_an_earlier_era_adds_only_what_the_later_one_vouches_for() -> None:
    assert has_archive(accepted({}, disk("a"), disk(), disk("a", "b", era=50)), "a", "b")
    assert has_archive(accepted(records("a", "b", era=50), disk("a")), "a", "")
    assert sides(records("a", era=50), disk(), disk("a", "b")) == {"x", "y"}
    assert sides(records("", era=50), disk(), disk("a")) == {"x", "y"}


def test_a_refusal_says_which_side_is_older_and_how_to_bring_its_folders_back() -> None:
    reason = refusal(records("a"), disk("a"), disk("a", "b", era=50), disk("a", "b", era=50))
    assert "the side to move is that of x," in reason and "put them back once the fleet serves" in reason
    assert "Keep the folder that each replaces" in reason
    assert "`/readyz` answers 200 at every site before each" in reason
    assert "the side to move" not in refusal({}, disk("a"), disk(), disk("c"))


@pytest.mark.parametrize("seed", range(10))
def test_a_loss_is_accepted_only_if_every_archived_job_on_every_disk_stays_archived(seed: int) -> None:
    chance, accepts = random.Random(seed), 0

    def draw() -> tuple[list[str], int]:
        segments = [chance.choice((own, own, own, other, "")) for own, other in ("at", "bu", "cv")]
        return segments[: chance.randrange(4)], chance.randrange(3)

    for _ in range(200):
        disks = [disk(*segments, era=era) for segments, era in (draw() for _ in "xyz")]
        segments, era = draw()
        with suppress(Refused):
            new = accepted(records(*segments, era=era) if chance.random() < 0.5 else {}, *disks)
            accepts += 1
            for site in disks:
                assert all(new[digest_key(n)] == its.digest for n, its in site.segments.items() if its.keys)
                assert codec.decode(new[HEAD], Head).era > site.era
    assert accepts
