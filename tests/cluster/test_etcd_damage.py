"""Promise 1 on damaged disks: no answer changes, nothing spreads, and a damaged site heals by itself."""

import os
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from tests.cluster.etcd_sites import Sites, wait_until

JOBS = 50
SNAPSHOT_SENT_AFTER = 6100
"""etcd sends its database to a member that lacks this many entries: a snapshot's 1,000, and 5,000 more."""


def make_the_log_long(sites: Sites, names: str) -> None:
    for _ in range(10):
        since_s = time.monotonic()
        wait_until(
            lambda s=since_s: len(sites.events(names, "wrote", since_s=s)) > SNAPSHOT_SENT_AFTER / 10,
            "writes",
        )


def busy_sites(root: Path, count: int, writers: int) -> Iterator[Sites]:
    """With jobs that were delivered so long ago that etcd has since made a snapshot."""
    with Sites(root, count, value_bytes=10, write_gap_s=0.005, writers=writers, jobs=JOBS) as sites:
        try:
            wait_until(
                lambda: all(list(root.glob(f"{name}/member-*/member/snap/*.snap")) for name in sites.names),
                "snapshots",
            )
        except AssertionError as error:
            error.add_note(sites.account())
            raise
        yield sites


@pytest.fixture
def five(tmp_path: Path) -> Iterator[Sites]:
    yield from busy_sites(tmp_path, 5, writers=2)


@pytest.fixture
def three(tmp_path: Path) -> Iterator[Sites]:
    yield from busy_sites(tmp_path, 3, writers=10)


def files(sites: Sites, name: str, pattern: str = "*") -> list[Path]:
    found = (Path(folder, file) for folder, _, names in os.walk(sites.root / name) for file in names)
    return [path for path in found if path.match(pattern)]


def miswrite(sites: Sites, name: str, right: bytes, wrong: bytes, pattern: str = "*") -> int:
    """In place, wherever the site's files have those bytes. Returns how many places that was."""
    struck = 0
    for path in files(sites, name, pattern):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            content, at = file.read(), -1
            while (at := content.find(right, at + 1)) >= 0:
                struck += bool(os.pwrite(file.fileno(), wrong, at))
    return struck


def assert_all_is_well(sites: Sites) -> None:
    sites.check()
    for name in sites.processes:
        jobs = {key: value for key, (_, value) in sites.records(name).items() if key.startswith("job/")}
        assert jobs == {f"job/port-{i}": "delivered" for i in range(JOBS)}


def alarmed(sites: Sites) -> str:
    alarms = [event for event in sites.events(sites.names, "failure") if event["kind"] == "damaged"]
    assert all(alarm["jobs"] == [] and alarm["reason"] for alarm in alarms)
    return "".join(sorted({site for alarm in alarms for site in alarm["about"]}))


def wait_for_checkpoints(sites: Sites, names: str) -> None:
    for name in names:
        wait_until(
            lambda name=name: any(b"job/" in path.read_bytes() for path in files(sites, name, "checkpoint")),
            "a checkpoint",
        )


def wait_for_a_new_checkpoint(sites: Sites, name: str) -> None:
    """The site verifies this one before it writes the next, so damage that is done now cannot go unseen."""

    def written() -> set[int]:
        return {path.stat().st_mtime_ns for path in files(sites, name, "checkpoint")}

    before = written()
    wait_until(lambda: written() - before, "a new checkpoint")


@pytest.mark.parametrize(("right", "wrong"), [(b"job/port-17", b"job/qort-17"), (b"delivered", b"deliveree")])
def test_the_newest_copies_are_damaged_and_all_restart_together(
    five: Sites, right: bytes, wrong: bytes
) -> None:
    five.isolate("de")
    five.wait_for_writes("abc")
    five.kill(five.names)
    five.isolate("")
    for name in "ab":
        assert miswrite(five, name, right, wrong)
    miswrite(five, "c", right, wrong, "db")  # Whoever wins has it wrong in etcd's database, if it is there.
    five.start(five.names)
    assert_all_is_well(five)
    assert alarmed(five) == "ab"
    assert five.events("c", "etcd_recovering")
    wait_until(
        lambda: all((five.root / name / "damaged").is_dir() for name in "ab"), "the damage to be set aside"
    )


def test_a_running_site_is_damaged_and_all_restart_in_turn(three: Sites) -> None:
    """The damaged site goes last, so that the others catch up from it. Their own copies then stand alone."""
    make_the_log_long(three, "abc")
    wait_for_a_new_checkpoint(three, "c")
    assert miswrite(three, "c", b"job/port-17", b"job/qort-17")
    for name in "abc":
        three.kill(name)
        three.start(name)
        assert_all_is_well(three)
    assert alarmed(three) == "c"
    three.kill("abc")
    three.erase("c")
    three.start("abc")
    assert_all_is_well(three)


def test_running_sites_find_damage_that_nothing_has_read(five: Sites) -> None:
    wait_for_checkpoints(five, "a")
    assert miswrite(five, "a", b"delivered", b"deliveree", "checkpoint")
    for path in files(five, "b", "*.wal"):
        path.unlink()
    wait_until(lambda: alarmed(five) == "ab" and (five.root / "b/damaged").is_dir(), "both to notice")
    five.kill(five.names)
    five.erase("cde")  # Only what the two have mended is left.
    struck_s = time.monotonic()
    five.start(five.names)
    assert five.wait_for_loss(struck_s) == list("cde")
    five.accept_loss()
    assert [five.records(name)["job/port-17"][1] for name in "ab"] == ["delivered", "delivered"]


def test_a_cut_log_and_a_bad_generation_and_ruined_etcd_files_lose_nothing(five: Sites) -> None:
    five.kill(five.names)
    five.start(five.names)
    five.wait_for_writes(five.names, 30)
    five.kill(five.names)
    for path in files(five, "a", "*.wal"):
        os.truncate(path, 3000)
    (five.root / "b/generation").write_text("9" * 30)
    for name in five.names:
        for path in (*files(five, name, "db"), *files(five, name, "*.snap")):
            path.write_bytes(os.urandom(10_000))
    five.start(five.names)
    assert_all_is_well(five)
    assert alarmed(five) == "ab"


def test_a_site_that_is_far_behind_does_not_catch_a_damaged_leaders_database(three: Sites) -> None:
    three.isolate("a")
    make_the_log_long(three, "bc")
    leader = three.leader("bc")
    three.isolate("")
    wait_until(lambda: three.events("a", "etcd_standing_down"), "a to refuse the leader's database")
    assert "too far behind" in three.events("a", "etcd_standing_down")[0]["reason"]
    since_s, struck = time.monotonic(), []

    def is_over() -> bool:
        """The damage is repeated, since etcd soon drops old commits. Now and then it kills the leader itself."""
        struck.append(miswrite(three, leader, b"\x0a\x03log\x10", b"\xff" * 6, "db"))
        return bool(
            three.events(leader, "etcd_handing_over", since_s=since_s)
            or any(event["kind"] == "etcd_died" for event in three.events(leader, "failure", since_s=since_s))
            or three.events("a", "wrote", since_s=since_s)
        )

    wait_until(is_over, "another member to lead")
    assert any(struck)
    assert_all_is_well(three)
    kept = {idle["index"] for idle in three.events("a", "etcd_idle")}
    assert min(kept) > 0  # It had its own copy all along.


def spoil(sites: Sites, name: str, how: str) -> None:
    if how == "erased":
        sites.erase(name)
    elif how == "flipped":
        assert miswrite(sites, name, b"job/port-17", b"job/qort-17", "*.wal")
        # A site that was slow to start has joined anew, and so has the job in a checkpoint too.
        miswrite(sites, name, b"job/port-17", b"job/qort-17", "checkpoint")
    for path in files(sites, name, "*.wal"):
        if how == "log erased":
            shutil.rmtree(path.parent, ignore_errors=True)
        elif how == "log blank":
            size = path.stat().st_size
            os.truncate(path, 0)
            os.truncate(path, size)


@pytest.mark.parametrize(
    "harm",
    [("erased",) * 3, ("log erased", "log blank", "flipped"), ("flipped",) * 5],
    ids=["three erased", "three damaged", "five flipped"],
)
def test_past_the_limit_nothing_is_answered_until_the_loss_is_accepted(
    tmp_path: Path, harm: tuple[str, ...]
) -> None:
    with Sites(tmp_path, 5, write_gap_s=0.2, jobs=JOBS) as five:
        five.wait_for_writes(five.names, 2)
        five.isolate("de")
        five.wait_for_writes("abc", 3)
        five.kill(five.names)
        five.isolate("")
        for name, how in zip(five.names, harm, strict=False):
            spoil(five, name, how)
        for _ in range(2):  # A restart does not make the sites forget.
            five.kill(list(five.processes))
            struck_s = time.monotonic()
            five.start(five.names)
            assert five.wait_for_loss(struck_s) == list(five.names[: len(harm)])
        highest = max(call["revision"] for call in five.events(five.names, "wrote"))
        five.accept_loss()
        assert all(call["revision"] > highest for call in five.events("a", "wrote", since_s=struck_s))
        assert ("job/port-17" in five.records("a")) == (len(harm) == 3)

        # The damage is repaired and no longer counts, so two more disks may go.
        five.kill(five.names)
        five.erase("de")
        five.start(five.names)
        five.wait_for_writes(five.names, 2)


@pytest.mark.parametrize("when", ["for one scrub", "until all stand down", "at a start"])
def test_read_errors_at_every_site_cost_only_time(tmp_path: Path, when: str) -> None:
    with Sites(tmp_path, 3, write_gap_s=0.2, jobs=JOBS) as three:
        three.wait_for_writes(three.names, 2)
        if when == "at a start":
            three.kill(three.names)
        (tmp_path / "unreadable").touch()
        if when == "at a start":
            three.start(three.names)
        wait_until(lambda: alarmed(three) == three.names, "the read errors to be noticed")
        if when != "for one scrub":
            wait_until(lambda: "records_lost" in str(three.events("a", "failure")), "the sites to wait")
        (tmp_path / "unreadable").unlink()
        assert_all_is_well(three)


def test_a_lone_site_with_no_good_copy_answers_nothing_rather_than_start_empty(tmp_path: Path) -> None:
    with Sites(tmp_path, 1, jobs=JOBS) as sites:
        sites.wait_for_writes("a")
        sites.kill("a")
        for path in files(sites, "a", "checkpoint"):
            path.unlink()
        sites.start("a")
        wait_until(lambda: sites.events("a", "etcd_idle"), "a to look at its disk")
        time.sleep(2)
        assert alarmed(sites) == "a"
        assert not sites.events("a", "etcd_recovering")
