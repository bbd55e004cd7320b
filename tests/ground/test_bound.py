"""How many jobs a cluster has under way once its hosts have been strained."""

import math

import pytest

from overfly.ground.sequencer.admission.bound import LOOK_S
from overfly.ground.sequencer.booking.throttle import LEAST_BURST
from overfly.model.jobs.job import Credit
from tests.ground.strained import LIFE_S, POLICY, SPEED, Cluster, busy, overloaded


def has_no_bound(cluster: Cluster) -> bool:
    return len(cluster.play(LOOK_S, new_jobs=500)) == 500


def test_a_calm_cluster_has_no_bound_whoever_leads() -> None:
    cluster = busy()
    assert len(cluster.play(150, slow_share=0.1, lagging=10, new_jobs=500)) == 5000
    cluster.lose_leader(for_s=5 * SPEED)
    assert has_no_bound(cluster)


def test_a_short_delay_at_a_shard_brings_no_bound() -> None:
    cluster = busy()
    cluster.play(4 * SPEED, is_behind=True)
    assert has_no_bound(cluster)


def test_a_host_that_can_slow_its_clock_has_no_bound() -> None:
    cluster = Cluster(is_in_cluster=False)
    cluster.play(1200, slow_share=1, is_behind=True)
    assert has_no_bound(cluster) and not cluster.records


def test_a_few_slow_hosts_bring_a_bound_if_many_others_lag() -> None:
    assert len(Cluster().play(LOOK_S, slow_share=0.1, new_jobs=500, lagging=50)) <= LEAST_BURST


@pytest.mark.parametrize(
    ("lagging", "repairs", "is_bounded"), [(50, 60, True), (50, 20, False), (30, 160, False)]
)
def test_hosts_that_lag_bring_a_bound_before_any_is_slow_if_many_plans_break(
    lagging: int, repairs: int, is_bounded: bool
) -> None:
    cluster = busy()
    cluster.repair(repairs)
    cluster.play(LOOK_S, lagging=lagging)
    assert has_no_bound(cluster) != is_bounded


def test_the_bound_returns_on_hosts_that_always_lag_once_few_plans_break() -> None:
    cluster = busy()
    for _ in range(8):
        cluster.repair(60)
        cluster.play(300, new_jobs=1, lagging=50)
    assert cluster.bound.most < 140
    cluster.play(3000, new_jobs=1, lagging=50)
    assert cluster.bound.most > 190


def test_a_few_broken_plans_on_an_idle_cluster_that_lags_bring_no_bound() -> None:
    cluster = Cluster()
    cluster.play(LOOK_S, new_jobs=5)
    cluster.repair(5)
    cluster.play(LOOK_S, lagging=100)
    assert has_no_bound(cluster)


@pytest.mark.parametrize("trouble", [{"slow_share": 1}, {"is_behind": True}])
def test_after_a_trouble_the_hosts_get_little_more_than_they_have_borne(trouble: dict) -> None:
    cluster = busy()
    cluster.play(600, **trouble)
    for _ in range(LIFE_S // LOOK_S):
        cluster.play(LOOK_S, new_jobs=20, lagging=30)
        assert len(cluster.jobs) < 1.4 * 160
    assert len(cluster.jobs) > 160


def test_jobs_do_not_pile_up_on_a_shard_that_stops_delivering_beyond_some_number() -> None:
    cluster, counts, admitted = busy(), [], 0
    for look in range(looks := 12 * LIFE_S // LOOK_S):
        is_behind = len(cluster.jobs) > 200
        deliveries = int(look % 4 == 0) if is_behind else None
        admitted += len(cluster.play(LOOK_S, new_jobs=3, is_behind=is_behind, deliveries=deliveries))
        counts.append(len(cluster.jobs))
    assert max(counts) <= POLICY.bound.borne_share * 200 and admitted > looks / 2


def test_ground_control_that_is_behind_but_delivers_keeps_its_rate() -> None:
    cluster = busy()
    cluster.play(3 * LIFE_S, new_jobs=2, is_behind=True)
    assert 160 < len(cluster.play(LIFE_S, new_jobs=2, is_behind=True)) < 2 * 160


def test_a_batch_that_the_hosts_turn_out_to_bear_does_not_keep_others_out_until_it_has_drained() -> None:
    cluster = Cluster()
    cluster.play(600, new_jobs=25)
    cluster.play(300, is_behind=True)
    assert cluster.bound.most < 600
    cluster.play(LIFE_S - 900 + 120, new_jobs=1)
    assert cluster.bound.most > 800


def test_the_bound_grows_while_the_hosts_keep_up_and_is_halved_if_they_are_too_slow_again() -> None:
    cluster, counts = overloaded(), []
    for _ in range(3):
        cluster.play(LIFE_S, new_jobs=10)
        counts.append(len(cluster.jobs))
    assert counts[0] < 85 and 1.8 * counts[0] < counts[1] < 2.2 * counts[0] and 1.8 * counts[1] < counts[2]
    cluster.play(60, slow_share=1)
    assert cluster.bound.most < 0.6 * counts[2]


def test_the_bound_only_creeps_while_many_satellites_have_overruns() -> None:
    cluster = overloaded()
    _, first, second = (len(cluster.play(LIFE_S, new_jobs=10, lagging=50)) for _ in range(3))
    assert first < second < 1.15 * first


def test_a_strain_that_never_ends_leaves_room_for_a_few_jobs() -> None:
    cluster = busy()
    cluster.play(8 * LIFE_S, new_jobs=1, slow_share=0.1, lagging=50)
    assert 10 <= len(cluster.play(LIFE_S, new_jobs=1, slow_share=0.1, lagging=50)) < 20


def test_a_cluster_that_has_drained_fills_at_little_over_the_rate_that_it_has_borne() -> None:
    cluster = busy()
    cluster.play(LIFE_S, slow_share=1)
    assert not cluster.jobs
    assert 1.2 * 40 < len(cluster.play(LIFE_S / 4, new_jobs=100)) < 1.5 * 40


def test_the_bound_sinks_while_satellites_lag_and_repairs_take_every_turn_and_then_returns() -> None:
    cluster = overloaded()
    for due_s in range(9000, 9500):
        cluster.needs_repair(due_s)
    first, second = (len(cluster.play(1200, lagging=50)) for _ in range(2))
    assert second < 0.8 * first
    assert len(cluster.play(3 * 1200, lagging=30)) > 2.5 * first


def test_a_new_leader_keeps_the_bound_and_the_turns_of_repairs() -> None:
    cluster = busy()
    cluster.play(600, slow_share=1)
    most = cluster.bound.most
    cluster.lose_leader(for_s=60)
    assert cluster.bound.most == most
    assert 0 < len(cluster.play(120, new_jobs=500)) < 15
    for due_s in range(9000, 9100):
        cluster.needs_repair(due_s)
    assert 0 < len(cluster.play(120)) < 15


def test_a_busy_cluster_that_has_long_had_no_leader_begins_with_a_bound_and_an_idle_one_does_not() -> None:
    for cluster, is_bounded in ((busy(), True), (Cluster(), False)):
        cluster.play(600)
        cluster.lose_leader(for_s=1200)
        assert has_no_bound(cluster) != is_bounded


def test_the_bound_is_lifted_once_nobody_waits_and_no_later_leader_finds_it() -> None:
    cluster = overloaded()
    cluster.play(POLICY.bound.lifted_after_s + 2 * LOOK_S)
    cluster.lose_leader(for_s=3600)
    assert has_no_bound(cluster)


def test_the_leader_that_lifts_the_bound_takes_any_number_of_jobs() -> None:
    cluster = overloaded()
    cluster.play(POLICY.bound.lifted_after_s + 2 * LOOK_S)
    assert has_no_bound(cluster)


def test_the_turn_of_a_new_job_that_is_refused_is_not_spent() -> None:
    cluster = overloaded()
    cluster.play(LOOK_S)
    assert cluster.bound.take(0, is_urgent=False, starts_in_s=0)
    cluster.bound.give_back("refused")
    assert sum(cluster.submit() for _ in range(100)) == LEAST_BURST


def test_jobs_for_a_later_day_take_no_room() -> None:
    cluster = overloaded()
    cluster.play(LOOK_S)
    assert all(cluster.submit(begins_in_s=86400) for _ in range(1000))
    assert len(cluster.play(LOOK_S, new_jobs=100)) >= LEAST_BURST


def test_the_jobs_that_have_waited_longest_go_first() -> None:
    cluster, admitted = overloaded(), []
    for _ in range(40):
        cluster.play(LOOK_S)
        admitted += (since_s for since_s in [600, 0] * 20 if cluster.submit(since_s))
    assert len(admitted) >= 20 and set(admitted[LEAST_BURST:]) == {0}


def test_a_few_urgent_jobs_may_exceed_the_bound() -> None:
    cluster = overloaded()
    cluster.play(LOOK_S, new_jobs=100)
    assert sum(cluster.submit(is_urgent=True) for _ in range(100)) == LEAST_BURST


def test_the_sites_get_credits_only_for_the_room_that_there_is() -> None:
    plenty = Credit(50)
    assert Cluster().bound.within(plenty, is_urgent=False) == plenty
    cluster = overloaded()
    assert cluster.bound.within(plenty, is_urgent=True).tries == 0
    cluster.play(LOOK_S)
    assert cluster.bound.within(plenty, is_urgent=False).tries == LEAST_BURST
    cluster.play(LOOK_S, new_jobs=100)
    routine, urgent = (cluster.bound.within(plenty, is_urgent=is_urgent) for is_urgent in (False, True))
    assert (routine.tries, urgent.tries) == (0, LEAST_BURST)
    assert math.isclose(routine.senior_wall_s, cluster.clock.now_s / SPEED)


def test_jobs_that_wait_for_their_start_leave_room_for_others() -> None:
    cluster = Cluster()
    assert all(cluster.submit(begins_in_s=7000) for _ in range(200))
    cluster.play(120, slow_share=1)
    assert len(cluster.play(900, new_jobs=1)) >= 20


def test_jobs_that_start_within_hours_take_turns_since_their_commands_leave() -> None:
    cluster = overloaded()
    cluster.play(LOOK_S)
    assert sum(cluster.submit(begins_in_s=7000) for _ in range(100)) == LEAST_BURST


def test_a_job_for_a_later_day_needs_no_room() -> None:
    cluster = overloaded()
    cluster.play(LOOK_S, new_jobs=100)
    assert not cluster.submit()
    assert cluster.submit(begins_in_s=86400)


def test_after_an_outage_the_bound_is_not_below_what_is_under_way() -> None:
    cluster = Cluster()
    cluster.play(LOOK_S, new_jobs=200)
    cluster.play(300)
    cluster.lose_leader(for_s=1020)
    assert 200 <= cluster.bound.most < 250
    assert cluster.submit(is_urgent=True)
    assert cluster.play(300, new_jobs=1)


def test_after_an_outage_without_strain_a_batch_fills_the_bound_at_once() -> None:
    cluster = busy()
    cluster.lose_leader(for_s=LIFE_S)
    assert 160 < len(cluster.play(LOOK_S, new_jobs=500)) < 1.4 * 160


def test_turns_begin_if_hosts_are_strained_after_an_outage() -> None:
    cluster = busy()
    cluster.lose_leader(for_s=LIFE_S)
    cluster.play(600, is_behind=True)
    assert 0 < len(cluster.play(LOOK_S, new_jobs=500)) < 15


@pytest.mark.parametrize("lagging", [0, 30])
def test_turns_end_once_hosts_have_long_kept_up_and_the_bound_is_far_from_full(lagging: int) -> None:
    cluster = overloaded()
    for _ in range(POLICY.bound.lifted_after_s // 300 + 1):
        cluster.play(300, new_jobs=1, lagging=lagging)
        cluster.jobs.clear()
    admitted = len(cluster.play(LOOK_S, new_jobs=500, lagging=lagging))
    assert admitted <= LEAST_BURST if lagging else 40 < admitted < 100


def test_urgent_jobs_get_in_on_hosts_that_keep_up_with_more_than_their_bound() -> None:
    cluster = Cluster()
    cluster.play(LOOK_S, new_jobs=200)
    cluster.play(120, slow_share=1)
    cluster.play(LOOK_S)
    assert cluster.bound.most < 100 and not cluster.submit()
    assert 0 < sum(cluster.submit(is_urgent=True) for _ in range(100)) <= 2 * LEAST_BURST
