"""Records that lie about shared exposures."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, Draft
from tests.audit.test_flight import in_shadow, with_power


def with_rider(draft: Draft, camera: str, north_deg: float = 0.05) -> dict[str, object]:
    """Have job j's exposure yield a capture for job k too, which is returned. It lies 5.5 km to the north."""
    draft.fleet = draft.fleet.replace("capture_s = 15", f"capture_s = 15, {camera}")
    capture, *rest = draft.job["steps"]
    steps = [capture | {"lat": capture["lat"] + north_deg}, *rest]
    draft.workload.append({"at": 20, "job": {"key": "k", "steps": steps}})
    draft.call(20, "submit", 201, key="k", status="accepted")
    draft.event("captured")["aim"] = [capture["lat"], capture["lon"]]
    draft.events += [
        draft.event(*kind[:1], **kind[1]) | {"job": "k"}
        for kind in (("booked", {}), ("ordered", {"node": CAMERA}), ("captured", {}))
    ]
    return draft.events[-1]


def complaints(draft: Draft) -> str:
    """Job k is never delivered, so only the rules for cameras count."""
    return " ".join(
        v.message for v in draft.verdict().violations if v.rule in (Rule.CAPTURE, Rule.SLEW, Rule.POWER)
    )


def test_an_exposure_takes_the_camera_its_turn_and_its_energy_once(draft: Draft) -> None:
    in_shadow(draft)
    rider = with_rider(draft, "frame_km = 32, settle_s = 5")
    with_power(draft, capture_w=0.99 * 10 * 3600 / 15)
    assert not complaints(draft)
    del rider["aim"]
    assert all(words in complaints(draft) for words in ("overlaps", "and settle", "under its reserve"))


@pytest.mark.parametrize(
    ("lie", "words"),
    [
        ({"aim": [0.01, 0.0]}, "has another aim"),
        ({"start": 144.9}, "overlaps"),
        ({"job": "j", "attempt": 2}, "second capture of one exposure"),
    ],
)
def test_an_exposure_has_one_aim_one_start_and_one_capture_for_each_job(
    draft: Draft, lie: dict[str, object], words: str
) -> None:
    with_rider(draft, "frame_km = 41").update(lie)
    assert words in complaints(draft)


@pytest.mark.parametrize(("frame_km", "north_deg"), [(31.7, 0.05), (20.7, 0.0001)])
def test_a_target_lies_within_the_frame(draft: Draft, frame_km: float, north_deg: float) -> None:
    with_rider(draft, f"frame_km = {frame_km}", north_deg)
    assert "from its aim" in complaints(draft)


def test_a_capture_that_shares_still_needs_its_own_command(draft: Draft) -> None:
    with_rider(draft, "frame_km = 41")
    draft.drop("ordered", job="k")
    assert "before a command" in complaints(draft)


def test_a_turn_is_to_the_aim_and_not_to_the_target(draft: Draft) -> None:
    rider = with_rider(draft, "frame_km = 500, slew_deg_per_s = 2", north_deg=0)
    rider.update(start=166, t=181)
    assert not complaints(draft)
    rider["aim"] = [2.0, draft.job["steps"][0]["lon"]]
    assert "to turn 22." in complaints(draft)
