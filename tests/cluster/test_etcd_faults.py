"""Promise 1 at its root: whatever happens to the sites, no acknowledged write is lost or unseen."""

import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from overfly.runtime.etcd.binary import find_etcd
from tests.cluster.etcd_sites import Sites, is_alive, wait_until


@pytest.fixture
def five(tmp_path: Path) -> Iterator[Sites]:
    with Sites(tmp_path, 5) as sites:
        sites.wait_for_writes(sites.names)
        yield sites


def acknowledged_since(sites: Sites, names: str, since_s: float) -> list[object]:
    return [call for call in sites.events(names, "wrote", "read") if call["sent"] > since_s]


def test_two_erased_sites_rejoin_at_once(five: Sites) -> None:
    five.kill("ab")
    five.erase("ab")
    five.wait_for_writes("cde")
    five.start("ab")
    five.check()
    assert not five.events(five.names, "etcd_recovering", "failure")
    five.kill("cd")  # The two that came back now make the majority.
    five.check()


def test_a_site_rejoins_while_another_stays_down_and_a_joiner_has_died(five: Sites) -> None:
    five.kill("ab")
    five.start("a")
    wait_until(
        lambda: any(e["change"] == "add" for e in five.events("cde", "etcd_membership")), "a's new member"
    )
    five.kill("a")
    five.wait_for_writes("cde")
    five.start("b")
    five.check()
    five.kill("c")
    five.check()


def test_a_site_whose_etcd_cannot_start_keeps_no_other_from_rejoining(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As on a disk that has no room for etcd's log."""
    etcd, full, root = tmp_path / "etcd", tmp_path / "full", tmp_path / "sites"
    fails = f'case "$*" in *{root}/a/*) [ -e "{full}" ] && exit 1;; esac'
    etcd.write_text(f'#!/bin/sh\n{fails}\nexec "{find_etcd()}" "$@"\n')
    etcd.chmod(0o755)
    monkeypatch.setattr("tests.cluster.etcd_sites.find_etcd", lambda: etcd)
    root.mkdir()
    with Sites(root, 5) as sites:
        sites.wait_for_writes(sites.names)
        full.touch()
        sites.kill("a")
        sites.start("a")
        wait_until(lambda: sites.events("a", "etcd_join_failed"), "a's failure to join")
        for name in "bc":
            sites.kill(name)
            sites.start(name)
            sites.wait_for_writes("bcde")


def test_all_restart_with_only_one_good_copy_of_the_last_writes(five: Sites) -> None:
    five.back_up("b")
    five.isolate("de")
    five.wait_for_writes("abc", 30)
    five.kill(five.names)
    five.erase("a")
    five.roll_back("b")
    five.isolate("")
    restarted_s = time.monotonic()
    five.start("abde")
    time.sleep(3)
    assert not acknowledged_since(five, "abde", restarted_s)
    five.start("c")
    five.check()
    assert five.events("c", "etcd_recovering")


def test_disks_from_an_earlier_generation_do_not_win(five: Sites) -> None:
    five.back_up("ab")
    for _ in range(2):
        five.kill(five.names)
        five.roll_back("ab")
        five.start(five.names)
        five.check()


def test_a_minority_answers_nothing_and_carries_on_after_the_partition(five: Sites) -> None:
    five.isolate("ab")
    five.wait_for_writes("cde")
    wait_until(lambda: len(five.events("ab", "etcd_not_serving")) >= 2, "the minority to notice")
    cut_s = time.monotonic()
    five.wait_for_writes("cde", 30)
    assert not acknowledged_since(five, "ab", cut_s)
    five.isolate("")
    five.check()
    assert not five.events(five.names, "etcd_idle")


def test_a_site_rejoins_past_a_paused_one_which_then_wakes(five: Sites) -> None:
    five.signal("a", signal.SIGSTOP)
    five.kill("b")
    five.start("b")
    five.wait_for_writes("bcde")
    five.signal("a", signal.SIGCONT)
    five.check()


def test_recovery_waits_for_a_paused_member_and_replaces_it(five: Sites) -> None:
    five.signal("a", signal.SIGSTOP)
    five.wait_for_writes("bcde")
    five.kill("bcd")
    five.erase("bc")
    five.start("bcd")
    time.sleep(3)
    assert not five.events(five.names, "etcd_recovering")
    five.signal("a", signal.SIGCONT)
    five.check()
    assert five.events("a", "etcd_standing_down")


@pytest.mark.parametrize("fault", ["narrow", "filtered"])
def test_a_leader_whose_heartbeats_arrive_but_not_its_appends_gives_way(tmp_path: Path, fault: str) -> None:
    with Sites(tmp_path, 3) as sites:
        sites.wait_for_writes(sites.names)
        leader = sites.leader(sites.names)
        narrow = tmp_path / f"{leader}.{fault}"
        narrow.touch()
        sites.wait_for_writes(sites.names.replace(leader, ""))
        wait_until(lambda: sites.events(sites.names, "narrow_path"), "word of the path")
        narrow.unlink()
        sites.kill(leader)
        sites.start(leader)
        sites.check()
        assert not sites.events(sites.names, "etcd_recovering", "failure")


@pytest.mark.parametrize("count", [1, 2, 3])
def test_a_dead_etcd_is_reported_and_replaced(tmp_path: Path, count: int) -> None:
    with Sites(tmp_path, count) as sites:
        sites.wait_for_writes(sites.names)
        sites.etcds("a")[0].kill()
        sites.check()
        assert [(e["kind"], e["about"]) for e in sites.events(sites.names, "failure")] == [
            ("etcd_died", ["a"])
        ]


def test_losing_every_disk_is_reported_and_the_site_starts_empty_only_once_that_is_accepted(
    tmp_path: Path,
) -> None:
    with Sites(tmp_path, 1) as sites:
        sites.wait_for_writes("a")
        sites.kill("a")
        sites.erase("a")
        struck_s = time.monotonic()
        sites.start("a")
        sites.wait_for_loss(struck_s)
        sites.accept_loss()
        assert [event["kind"] for event in sites.events("a", "failure")] == ["records_lost"]
        with pytest.raises(AssertionError, match="acknowledged writes"):
            sites.check()


def test_etcd_dies_with_its_site(tmp_path: Path) -> None:
    with Sites(tmp_path, 1) as sites:
        sites.wait_for_writes("a")
        (etcd,) = sites.etcds("a")
        site = sites.processes.pop("a")
        site.kill()
        site.wait()
        wait_until(lambda: not is_alive(etcd), "etcd to die")
