"""The flight limits, each broken as little as possible. Their figures are worked out by hand."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, TARGET_LON, WORKER, Draft, product_sha256

POWER = {"array_w": 1000, "battery_wh": 100, "reserve_wh": 90}
LOADS = dict.fromkeys(("bus_w", "capture_w", "compute_w", "crosslink_w", "downlink_w"), 0)


def with_second_capture(draft: Draft, start_s: float, slew: str) -> None:
    """Have the camera take the same target again, after its first capture has ended at 160 s."""
    draft.fleet = draft.fleet.replace("capture_s = 15", f"capture_s = 15, {slew}")
    draft.output(start_s + 15, CAMERA, "captured", "cap", attempt=2, start=start_s)


def with_power(draft: Draft, **figures: float) -> None:
    draft.fleet += "[power]\n" + "".join(f"{key} = {w}\n" for key, w in (POWER | LOADS | figures).items())


def in_shadow(draft: Draft) -> None:
    """Leave the fleet where it is over the ground, nine months on, when it is midnight at the stations."""
    draft.fleet = draft.fleet.replace("2027-01-04T00:00:00Z", "2027-10-04T06:02:41Z")
    for line in (*draft.events, *draft.history):
        if "sha256" in line:
            line["sha256"] = product_sha256(draft.fleet)  # A product has its date in it.


def test_a_satellite_must_settle_between_two_captures(draft: Draft) -> None:
    with_second_capture(draft, 165, "settle_s = 5")
    draft.passes()
    draft.event("captured", attempt=2)["start"] = 164.9
    draft.breaks(Rule.SLEW, "needs 5.00 s")


def test_a_turn_counts_the_satellites_own_motion(draft: Draft) -> None:
    # Nearly overhead at 550 km, the line of sight to one target swings by 0.73° a second.
    with_second_capture(draft, 170, "slew_deg_per_s = 0.8")
    assert draft.passes().figures["turn_least_spare_s"] == pytest.approx(1, abs=0.2)
    draft.fleet = draft.fleet.replace("slew_deg_per_s = 0.8", "slew_deg_per_s = 0.7")
    draft.breaks(Rule.SLEW, "to turn 7.")


def test_a_turn_is_between_the_targets_of_different_jobs_too(draft: Draft) -> None:
    draft.fleet = draft.fleet.replace("capture_s = 15", "capture_s = 15, slew_deg_per_s = 2")
    steps = [draft.job["steps"][0] | {"lat": 2.0, "lon": TARGET_LON}, *draft.job["steps"][1:]]
    draft.workload.append({"at": 20, "job": {"key": "k", "steps": steps}})
    draft.output(181, CAMERA, "captured", "cap", job="k", start=166)
    verdict = draft.verdict()
    assert "to turn 22." in next(v.message for v in verdict.violations if v.rule is Rule.SLEW)


@pytest.mark.parametrize(
    ("load", "seconds", "satellite"),
    [
        ("bus_w", 500, WORKER),
        ("capture_w", 15, CAMERA),
        ("compute_w", 25, WORKER),
        ("crosslink_w", 2 * 450, WORKER),
        ("downlink_w", 120 + 200, WORKER),
    ],
)
def test_each_load_drains_a_battery_in_the_shadow(
    draft: Draft, load: str, seconds: int, satellite: str
) -> None:
    in_shadow(draft)
    plain, watts = draft.fleet, 10 * 3600 / seconds
    with_power(draft, **{load: 0.99 * watts})
    assert draft.passes().figures["battery_least_spare_wh"] == pytest.approx(0.1)
    draft.fleet = plain
    with_power(draft, **{load: 1.01 * watts})
    draft.breaks(Rule.POWER, f"{satellite} has 89.90 Wh")


@pytest.mark.parametrize("load", ["crosslink_w", "downlink_w"])
def test_a_contact_that_only_one_end_pointed_for_drains_that_end(draft: Draft, load: str) -> None:
    in_shadow(draft)
    with_power(draft, **{load: 36})
    spare_wh = draft.passes().figures["battery_least_spare_wh"]
    peer = (
        CAMERA
        if load == "crosslink_w"
        else next(b for a, b, *_ in draft.contacts if b not in (CAMERA, WORKER, SPARE))
    )
    (draft.folder / "unanswered.csv").write_text(f"a,b,start_s,end_s,mbps\n{WORKER},{peer},0,50,10\n")
    assert draft.passes().figures["battery_least_spare_wh"] == pytest.approx(spare_wh - 0.5)


def test_a_battery_in_the_sun_gains_until_it_is_full_and_no_more(draft: Draft) -> None:
    # The array gives 58 Wh before the step begins, but the battery is full already. The step then takes 3 - 1 kW.
    plain = draft.fleet
    with_power(draft, compute_w=2400)
    assert draft.passes().figures["battery_least_spare_wh"] == pytest.approx(10 - 1400 * 25 / 3600)
    draft.fleet = plain
    with_power(draft, compute_w=3000)
    draft.breaks(Rule.POWER, f"{WORKER} has 86.11 Wh at 235.0 s")


@pytest.mark.parametrize(
    ("satellite", "keys", "rule", "saying"),
    [
        (CAMERA, "camera = false", Rule.CAPTURE, "without a camera"),
        (CAMERA, "capture_s = 20", Rule.CAPTURE, "shorter than 20 s"),
        (CAMERA, "max_off_nadir_deg = 1", Rule.CAPTURE, "off nadir, over 1"),
        (WORKER, "speedup = 0.8", Rule.STEP, "takes 31.2 s"),
        (WORKER, "camera = false\nprocessor = false", Rule.STEP, "has no processor"),
        (WORKER, "terminals = 1", Rule.TERMINALS, "1 terminals of e-000"),
        (WORKER, "storage_mb = 1500", Rule.STORAGE, "over 1500"),
    ],
)
def test_each_satellite_is_held_to_its_own_hardware(
    draft: Draft, satellite: str, keys: str, rule: Rule, saying: str
) -> None:
    plain = draft.fleet + "[overfly]\npiece_mb = 250\n"
    draft.fleet = f'{plain}[[variant]]\nsatellites = ["e-012"]\n{keys}'
    draft.passes()
    draft.fleet = f'{plain}[[variant]]\nsatellites = ["{satellite}"]\n{keys}'
    draft.breaks(rule, saying)


@pytest.mark.parametrize("killed_s", [401, 600])
def test_a_step_drains_a_battery_until_a_kill_ends_it(draft: Draft, killed_s: float) -> None:
    in_shadow(draft)
    with_power(draft, compute_w=360)
    draft.log(400, WORKER, "drawing", job="j", start=400, end=700, is_capture=False)
    draft.fault(killed_s, "reboot", WORKER)
    if killed_s == 401:
        draft.passes()
    else:
        draft.breaks(Rule.POWER, f"{WORKER} has")


@pytest.mark.parametrize("load", ["compute_w", "capture_w"])
def test_work_that_was_abandoned_drains_a_battery_too(draft: Draft, load: str) -> None:
    in_shadow(draft)
    with_power(draft, **{load: 360})
    draft.passes()
    draft.log(200, WORKER, "abandoned", job="j", start=90, end=200, is_capture=load == "capture_w")
    draft.breaks(Rule.POWER, f"{WORKER} has")
