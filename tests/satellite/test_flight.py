"""A satellite keeps its flight limits by itself, whatever it is commanded to do and whatever it has forgotten.

B is in the Earth's shadow from 673 s to 2,696 s. Its battery has enough for the bus and for one step of 200 s in there,
and not for two.
"""

import math

import pytest
from msgspec.structs import replace

from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import OpCost, Power
from overfly.model.fleets.roster import Fitting, RosterChange, hardware_of
from overfly.model.fleets.variation import Variation
from overfly.model.jobs.plan import Hop, Output, Target, Task, Transfer
from overfly.model.messaging.messages import (
    Command,
    Poll,
)
from overfly.orbits.sky import Sky
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.gauge import MemoryGauge
from tests.dtn.samples import B
from tests.satellite.bench import CONTACTS, FLEET, Bench, FixedContacts
from tests.satellite.test_core import command

SUNRISE_S = 2696
POWER = Power(2000, 100, 40, bus_w=50, capture_w=0, compute_w=360, crosslink_w=0, downlink_w=0)
POWERED = replace(FLEET, power=POWER, ops={"cloud_mask": OpCost(mb_per_s=0.5, output_ratio=0.5)})
ROOMY = replace(POWERED, power=replace(POWER, array_w=280, battery_wh=2000))
AGILE = replace(FLEET, satellite=replace(FLEET.satellite, slew_deg_per_s=2, settle_s=2))
BELOW = 5.7, -99.6
"""Where B is at 115 s. A target one degree further north is about 11° away from there."""


def capture(job: str, at_s: float, north_deg: float = 0, issued_s: float = 0) -> Task:
    target = Target(BELOW[0] + north_deg, BELOW[1], until_s=at_s + 40)
    return Task(Output(job, "cap", 1), "capture", B, at_s, at_s + 15, 100, issued_s, target=target)


def processing(job: str, capture_s: float, step_s: float, issued_s: float = 0) -> Command:
    cap = capture(job, capture_s, issued_s=issued_s)
    mask = Task(Output(job, "mask", 1), "cloud_mask", B, step_s, step_s + 200, 50, issued_s, (cap.output,))
    return command(cap, mask)


def below(sky: Sky, time_s: float) -> tuple[float, float]:
    x, y, z = sky.position_km(B, time_s).tolist()
    return math.degrees(math.atan2(z, math.hypot(x, y))), math.degrees(math.atan2(y, x))


def starts_s(b: Bench, event: str) -> dict[str, float]:
    return {fields["job"]: fields["start"] for _, name, fields in b.events if name == event}


def test_a_capture_waits_until_the_satellite_has_turned_and_settled() -> None:
    b = Bench(fleet=AGILE)
    b.is_told(command(capture("a", 100)))
    b.until(116)
    b.is_told(command(capture("b", 119.5, north_deg=1)))
    b.until(200)
    (turn_deg,) = (fields["turn_deg"] for *_, fields in b.events if "turn_deg" in fields)
    assert 5 < turn_deg < 12
    assert starts_s(b, "captured")["b"] == pytest.approx(115 + 2 + turn_deg / 2, abs=0.1)


def test_a_capture_that_the_turn_would_put_off_too_long_is_dropped() -> None:
    b = Bench(fleet=AGILE)
    b.is_told(command(capture("a", 100)))
    b.until(116)
    b.is_told(command(capture("b", 119.5, north_deg=-6)))
    assert "failure missed_access_window" in b.until(200)
    assert starts_s(b, "captured") == {"a": 100}


def test_a_withdrawn_capture_leaves_a_later_booking_its_time_to_turn() -> None:
    b = Bench(fleet=AGILE)
    b.is_told(command(capture("withdrawn", 100)))
    b.is_told(command(capture("booked later", 117, north_deg=-6, issued_s=5)))
    b.until(200)
    assert starts_s(b, "captured") == {"booked later": 117}


def test_a_capture_that_was_told_late_takes_no_turn_from_one_whose_command_is_still_to_come() -> None:
    b = Bench(fleet=AGILE)
    b.until(100)
    b.is_told(command(capture("told late", 80)))
    b.until(110)
    b.is_told(command(capture("on plan", 117, north_deg=-6, issued_s=5)))
    b.until(200)
    assert starts_s(b, "captured") == {"on plan": 117}


def test_a_capture_is_taken_if_the_next_can_start_on_time_though_it_could_not_start_late() -> None:
    """The second target is where the camera points as the first capture ends, and moves away faster than it turns."""
    b = Bench(fleet=replace(FLEET, satellite=replace(FLEET.satellite, slew_deg_per_s=0.1, settle_s=1)))
    sky, second = Sky(FLEET), capture("b", 120, issued_s=5)
    (lat, lon), (next_lat, next_lon) = (below(sky, time_s) for time_s in (115, 120))
    b.is_told(command(replace(capture("a", 100), target=Target(lat, lon, 140))))
    b.is_told(command(replace(second, target=Target(next_lat, next_lon, 160))))
    b.until(200)
    assert starts_s(b, "captured") == {"a": 100, "b": 120}


def test_after_a_restart_it_still_turns_from_its_last_capture() -> None:
    def start_s(north_deg: float) -> float | None:
        b = Bench(fleet=AGILE)
        b.is_told(command(capture("a", 100)))
        b.until(116)
        b = b.restarted(MemoryDisk())
        b.is_told(command(capture("b", 124.5, north_deg, issued_s=117)))
        b.until(200)
        return starts_s(b, "captured").get("b")

    assert start_s(north_deg=0) == 124.5 and start_s(north_deg=-6) is None


def test_without_its_gauge_it_allows_for_the_longest_turn() -> None:
    b = Bench(fleet=AGILE)
    b.until(1000)
    b.gauge = MemoryGauge()
    b = b.restarted(MemoryDisk())
    b.is_told(command(capture("soon", 1030, issued_s=1001)))
    b.is_told(command(capture("later", 1090, issued_s=1001)))
    b.until(1200)
    assert starts_s(b, "captured") == {"later": 1000 + 2 + 180 / 2}


def test_a_step_that_the_battery_cannot_bear_waits_for_the_sun() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("a", 100, 1000))
    b.is_told(processing("b", 200, 1500))
    assert b.until(4000).count("failure battery_low") == 1
    started_s = starts_s(b, "computed")
    assert started_s["a"] == 1000 and SUNRISE_S < started_s["b"] < SUNRISE_S + 300


def test_a_step_that_has_lost_its_slot_leaves_the_energy_to_one_that_has_not() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("on plan", 100, 2000))
    b.is_told(processing("late", 1000, 900))
    b.until(4000)
    started_s = starts_s(b, "computed")
    assert started_s["on plan"] == 2000 and started_s["late"] > SUNRISE_S


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_restart_takes_no_energy_from_a_step_that_was_booked_without_word_of_it(disk: str) -> None:
    b = Bench(fleet=POWERED)
    b.until(1100)
    b = b.restarted(MemoryDisk() if disk == "lost" else None)
    b.is_told(processing("after", 1200, 1300, issued_s=1101))
    assert "failure battery_low" not in b.until(1600)
    assert starts_s(b, "computed") == {"after": 1300}


def test_a_step_that_a_restart_cuts_short_is_still_paid_for() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("before", 100, 800))
    b.until(990)
    b = b.restarted(MemoryDisk())
    b.is_told(processing("after", 1200, 1300, issued_s=1101))
    b.until(4000)
    assert starts_s(b, "computed")["after"] > SUNRISE_S


@pytest.mark.parametrize("restart_s", [1100, 20_000, 48_000])
def test_it_reports_the_same_charge_as_if_it_had_never_restarted(restart_s: float) -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("a", 100, 800))
    b.until(restart_s)
    restarted = b.restarted(MemoryDisk())
    b.is_told()
    assert restarted.charge_wh == pytest.approx(b.charge_wh) and b.charge_wh < POWER.battery_wh


@pytest.mark.parametrize("gauge", ["kept", "lost"])
@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_what_was_spent_before_a_restart_is_not_spent_again(disk: str, gauge: str) -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("before", 100, 800))
    b.until(1100)
    b.gauge = MemoryGauge() if gauge == "lost" else b.gauge
    b = b.restarted(MemoryDisk() if disk == "lost" else None)
    b.is_told(processing("after", 1200, 1300, issued_s=1101))
    b.is_told(processing("next night", 1250, 7000, issued_s=1101))
    b.until(8000)
    started_s = starts_s(b, "computed")
    assert started_s["after"] > SUNRISE_S and started_s["next night"] == 7000


@pytest.mark.parametrize(("factor", "outcome"), [(1.2, "computed mask"), (2, "failure battery_low")])
def test_a_step_that_runs_long_is_given_up_before_it_reaches_the_reserve(factor: float, outcome: str) -> None:
    b = Bench(fleet=POWERED, variation=Variation(1, step_time=(factor, factor)))
    b.is_told(processing("a", 100, 1000))
    assert outcome in b.until(1300)
    assert "computed mask" not in b.until(SUNRISE_S)


def test_a_slow_step_leaves_the_energy_to_a_later_job() -> None:
    enough_for_two = replace(POWERED, power=replace(POWER, battery_wh=120))
    b = Bench(fleet=enough_for_two, variation=Variation(1, step_time=(1.9, 1.9)))
    b.is_told(processing("slow", 100, 1000))
    b.is_told(processing("later", 200, 2000))
    b.until(2005)
    assert not [f for *_, f in b.events if f.get("kind") == "battery_low" and f["jobs"] == ["later"]]


def with_a_second_step(first: Command, step_s: float, revision: int = 1) -> Command:
    cap, mask = first.tasks
    output, inputs = replace(mask.output, step="next"), (mask.output,)
    second = replace(mask, output=output, inputs=inputs, start_s=step_s, end_s=step_s + 200)
    return replace(first, tasks=(cap, mask, second), revision=revision)


AMPLE = replace(POWERED, power=replace(POWER, battery_wh=300))


@pytest.mark.parametrize(("next_s", "is_finished"), [(1200, True), (1400, False)])
def test_a_slow_step_may_draw_in_the_slot_of_its_job_s_next_step(next_s: float, is_finished: bool) -> None:
    b = Bench(fleet=AMPLE, variation=Variation(1, step_time=(1.9, 1.9)))
    b.is_told(with_a_second_step(processing("a", 100, 1000), next_s))
    assert ("computed mask" in b.until(1390)) == is_finished


@pytest.mark.parametrize(("told_s", "is_finished"), [(1190, False), (1210, True)])
def test_a_slot_that_a_repair_has_moved_before_it_began_gives_a_slow_step_nothing(
    told_s: float, is_finished: bool
) -> None:
    b, first = Bench(fleet=AMPLE, variation=Variation(1, step_time=(1.9, 1.9))), processing("a", 100, 1000)
    b.is_told(with_a_second_step(first, 1200))
    b.until(told_s)
    b.is_told(with_a_second_step(first, 3000, revision=2))
    assert ("computed mask" in b.until(1390)) == is_finished


def test_a_late_step_is_stopped_at_once_if_a_repair_takes_away_the_slot_that_it_counted_on() -> None:
    b, first = Bench(fleet=AMPLE), processing("a", 1000, 820)
    b.is_told(with_a_second_step(first, 1040))
    assert "failure battery_low" not in b.until(1030)
    assert "failure battery_low" in b.is_told(with_a_second_step(first, 3000, revision=2))


def test_an_old_gauge_allows_for_a_withdrawn_slot_in_which_a_slow_step_still_draws(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    b, first = Bench(fleet=AMPLE, variation=Variation(1, step_time=(3, 3))), processing("a", 100, 1000)
    b.is_told(with_a_second_step(first, 1200))
    b.until(1205)
    b.is_told(with_a_second_step(first, 3000, revision=2))
    b.until(1220)
    old = b.gauge.read()
    b.until(1600)
    b.is_told()
    monkeypatch.setattr(FixedContacts, "of", lambda _, __, from_s, until_s: CONTACTS * (from_s > 1600))
    b.gauge.record(replace(old, may_be_old=True))
    assert b.restarted().charge_wh <= b.charge_wh


def test_a_slow_step_may_take_what_no_plan_could_book_of_a_large_battery() -> None:
    b = Bench(fleet=ROOMY, variation=Variation(1, step_time=(3, 3)))
    b.is_told(processing("a", 100, 1000))
    assert "computed mask" in b.until(1700)


def test_an_old_gauge_allows_for_all_that_a_slow_step_may_take_of_a_large_battery(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    b = Bench(fleet=ROOMY, variation=Variation(1, step_time=(3, 3)))
    b.is_told(processing("a", 100, 1000))
    b.until(900)
    old = b.gauge.read()
    b.until(1700)
    b.is_told()
    monkeypatch.setattr(FixedContacts, "of", lambda _, __, from_s, until_s: CONTACTS * (from_s > 1700))
    b.gauge.record(replace(old, may_be_old=True))
    assert b.restarted().charge_wh <= b.charge_wh


def test_many_steps_that_are_each_a_little_slow_leave_the_energy_to_a_later_job() -> None:
    brief = {"cloud_mask": OpCost(mb_per_s=2.5, output_ratio=0.5)}
    enough_for_all = replace(POWERED, ops=brief, power=replace(POWER, battery_wh=120))
    b = Bench(fleet=enough_for_all, variation=Variation(1, step_time=(1.7, 1.7)))
    for number in range(10):
        cap, step = processing(f"j{number}", 100 + 20 * number, 1000 + 100 * number).tasks
        b.is_told(command(replace(cap, size_mb=50), replace(step, end_s=step.start_s + 20, size_mb=25)))
    b.is_told(processing("later", 400, 2200))
    b.until(SUNRISE_S)
    assert not [f for *_, f in b.events if f.get("kind") == "battery_low" and f["jobs"] == ["later"]]


def test_a_slow_step_that_is_cut_short_is_named_and_reported_with_how_long_it_ran() -> None:
    b = Bench(fleet=POWERED, variation=Variation(1, step_time=(2, 2)))
    b.is_told(processing("a", 100, 1000))
    assert b.until(1300).count("failure slow_step") == 1
    assert 200 < b.reports[-1].cut_short_s["mask"] < 260


@pytest.mark.parametrize(("frozen_s", "is_finished"), [(50, True), (500, False)])
def test_a_step_is_paid_for_while_it_is_suspended(frozen_s: float, is_finished: bool) -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("a", 100, 1000))
    b.until(1190)
    b.is_frozen_for(frozen_s)
    b.until(SUNRISE_S)
    assert bool(starts_s(b, "computed")) == is_finished


@pytest.mark.parametrize(("downlink_w", "is_pointed"), [(1, True), (30, False)])
def test_it_points_for_a_booked_pass_only_if_it_can_pay(downlink_w: float, is_pointed: bool) -> None:
    # The bench's standing pass never ends, so it is paid for besides.
    b, pointed = Bench(fleet=replace(POWERED, power=replace(POWER, downlink_w=downlink_w))), list[Contact]()
    b.point = pointed.append
    cap, hop = capture("a", 100), Hop("dubai", 800, 801, 2000, booked_until_s=2400)
    b.is_told(command(cap, transfers=(Transfer(cap.output, (0,), B, (hop,), 2400, 0),)))
    b.until(799)
    assert bool(pointed) == is_pointed


def test_work_that_is_on_plan_may_put_off_a_refill_for_longer_than_any_other() -> None:
    # With this array, the battery needs between four and six hours to make up for one step in the shadow.
    weak = replace(POWERED, power=replace(POWER, array_w=87, battery_wh=1000))

    def is_run(step_s: float) -> bool:
        b = Bench(fleet=weak)
        b.is_told(processing("a", 1000, step_s))
        b.until(SUNRISE_S)
        return bool(starts_s(b, "computed"))

    assert is_run(step_s=1020) and not is_run(step_s=900) and not is_run(step_s=990)


def test_a_step_that_runs_out_of_its_slot_is_reported_with_all_that_it_will_take() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("late", 1000, 990))
    b.until(1014)
    before_wh = b.charge_wh
    b.until(1020)
    assert b.charge_wh < before_wh - 200 * POWER.compute_w / 3600


def test_a_step_far_from_its_slot_leaves_the_energy_to_one_that_is_not_yet_commanded() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("late", 1000, 700))
    b.until(1500)
    b.is_told(processing("booked meanwhile", 1600, 2000))
    b.until(4000)
    started_s = starts_s(b, "computed")
    assert started_s["booked meanwhile"] == 2000 and started_s["late"] > SUNRISE_S


def test_a_gauge_that_may_be_old_allows_for_all_that_could_have_run_since() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(processing("before", 100, 800))
    b.until(790)
    old = b.gauge.read()
    b.until(1100)
    b.gauge.record(replace(old, may_be_old=True))
    b = b.restarted()
    b.is_told(processing("after", 1200, 1300, issued_s=1101))
    b.until(4000)
    assert starts_s(b, "computed")["after"] > SUNRISE_S


def test_a_restart_of_its_host_is_blamed_for_a_low_battery_only_until_that_has_been_full() -> None:
    b = Bench(fleet=POWERED)
    b.until(1100)
    b.gauge = MemoryGauge()
    b = b.restarted()
    b.until(1150)
    b = b.restarted()
    for job, step_s in ("tonight", 1300), ("next night", 7000), ("too much", 7300):
        b.is_told(processing(job, 1000 + step_s / 6, step_s, issued_s=1151))
    b.until(8000)
    details = {f["jobs"][0]: f["detail"] for *_, f in b.events if f.get("kind") == "battery_low"}
    assert "lost its gauge at 1100 s" in details["tonight"] and details["too much"] == ""


def test_a_step_that_is_cut_short_says_why_its_satellite_is_unsure_of_its_charge() -> None:
    b = Bench(MemoryDisk(), 700, POWERED, variation=Variation(1, step_time=(2, 2)))
    b.is_told(processing("a", 750, 1000, issued_s=701))
    b.until(1300)
    ((cut_s, detail),) = ((t, f["detail"]) for t, _, f in b.events if f.get("kind") == "battery_low")
    assert cut_s > 1200 and "lost its gauge at 700 s" in detail


def test_a_satellite_without_a_gauge_allows_that_this_is_its_first_start() -> None:
    """It cannot tell that from a host that has lost its folder."""
    b = Bench(MemoryDisk(), 1100, POWERED)
    b.is_told(processing("a", 1200, 1300, issued_s=1101))
    b.until(1400)
    (detail,) = (f["detail"] for *_, f in b.events if f.get("kind") == "battery_low")
    assert "at 1100 s, or first started then" in detail


@pytest.mark.parametrize("step_s", [800, 1000, 700])
def test_an_old_gauge_of_a_satellite_out_of_touch_allows_for_all_that_it_was_commanded(
    step_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The step waits or runs when the gauge is read, and is slow enough to take the whole margin."""
    ample = replace(POWERED, power=replace(POWER, battery_wh=300))
    b = Bench(fleet=ample, variation=Variation(1, step_time=(2, 2)))
    b.is_told(processing("before", 100, step_s))
    b.until(790)
    old = b.gauge.read()
    b.until(1600)
    b.is_told()
    monkeypatch.setattr(FixedContacts, "of", lambda _, __, from_s, until_s: CONTACTS * (from_s > 1600))
    b.gauge.record(replace(old, may_be_old=True))
    assert b.charge_wh - 64 * POWER.compute_w / 3600 < b.restarted().charge_wh <= b.charge_wh


@pytest.mark.parametrize("told_s", [1010, 1500, SUNRISE_S + 100])
@pytest.mark.parametrize("gauge", ["old", "lost"])
def test_its_own_report_is_as_good_as_a_gauge_of_that_age_and_no_better(gauge: str, told_s: float) -> None:
    """A step runs from the report until the restart, and another may run before the report is brought back."""
    b = Bench(fleet=ROOMY)
    b.is_told(processing("before", 100, 790))
    old = replace(b.gauge.read(), may_be_old=True)
    b.until(780)
    b.is_told()
    report = b.now() - 1, b.charge_wh
    b.until(1000)
    sure = b.restarted(MemoryDisk())
    b.gauge = MemoryGauge()
    if gauge == "old":
        b.gauge.record(old)
    unsure = b.restarted(MemoryDisk())
    for each in (sure, unsure):
        each.is_told(processing("after", 1100, 1200, issued_s=1000))
        each.until(told_s)
        each.is_told(Poll((report,)))
    assert sure.charge_wh - 2 * 60 * POWER.compute_w / 3600 < unsure.charge_wh <= sure.charge_wh


def test_a_step_that_the_battery_refuses_outside_its_slot_is_reported_as_needing_a_new_one() -> None:
    b = Bench(fleet=POWERED)
    b.is_told(replace(processing("late", 1000, 700), allowance_s=1800))
    b.until(1200)
    assert [run.end_s for run in b.reports[-1].behind] == [math.inf]


def test_the_log_shows_for_how_long_a_step_that_is_cut_short_has_drawn_energy() -> None:
    b = Bench(fleet=POWERED, variation=Variation(1, step_time=(2, 2)))
    b.is_told(processing("a", 100, 1000))
    b.until(1300)
    (paid,) = (fields for _, name, fields in b.events if name == "abandoned")
    assert 200 < paid["end"] - paid["start"] < 260 and not paid["is_capture"]


def test_the_record_shows_a_capture_without_output_and_the_beginning_of_every_task() -> None:
    b = Bench(fleet=POWERED)
    too_large = replace(capture("a", 100), size_mb=2 * POWERED.satellite.storage_mb)
    b.is_told(command(too_large))
    b.until(200)
    assert not starts_s(b, "captured")
    assert starts_s(b, "drawing") == starts_s(b, "abandoned") == {"a": 100}


def given_a_slew_limit_at(from_s: float) -> Bench:
    """Return a satellite that turns in no time until `from_s`, and then as slowly as `AGILE` does."""
    keys = hardware_of(AGILE)[B]
    almanac = Almanac()
    almanac.hear([FleetVersion.of(2, 0, from_s, (), nodes=RosterChange(fittings=(Fitting((B,), keys),)))])
    return type("Refitted", (Bench,), {"true_orbits": almanac})()


@pytest.mark.parametrize("from_s", [110, 117], ids=["during the capture", "after the capture"])
@pytest.mark.parametrize(("north_deg", "is_taken"), [(0, True), (-6, False)])
def test_under_its_first_slew_limit_it_turns_from_the_capture_before(
    from_s: float, north_deg: float, is_taken: bool
) -> None:
    b = given_a_slew_limit_at(from_s)
    b.is_told(command(capture("a", 100)))
    b.until(116)
    b.is_told(command(capture("b", 124.5, north_deg, issued_s=116)))
    b.until(200)
    assert starts_s(b, "captured") == {"a": 100} | ({"b": 124.5} if is_taken else {})


@pytest.mark.parametrize(("frame_km", "is_taken"), [(60, True), (30, False)])
def test_a_ride_is_captured_only_within_the_frame_that_the_camera_has_by_then(
    frame_km: float, is_taken: bool
) -> None:
    fitting = Fitting((B,), hardware_of(AGILE)[B] | {"frame_km": frame_km})
    (almanac := Almanac()).hear([FleetVersion.of(2, 0, 50, (), nodes=RosterChange(fittings=(fitting,)))])
    b, ride = type("Refitted", (Bench,), {"true_orbits": almanac})(), capture("b", 100, 0.1)
    b.is_told(command(capture("a", 100)))
    b.is_told(command(replace(ride, target=replace(ride.target, shared_aim=BELOW))))
    b.until(200)
    assert starts_s(b, "captured") == {"a": 100} | ({"b": 100} if is_taken else {})
