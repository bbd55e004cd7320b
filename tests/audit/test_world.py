"""Each of the world's rules, broken as little as possible, and kept to the edge of its tolerance."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft


@pytest.mark.parametrize(
    ("contact", "saying"),
    [
        (["e-005", "e-007", 50, 500, 10, 0], "beyond 3000"),
        (["e-005", "e-006", 50, 500, 210, 0], "210 Mbps"),
        (["e-005", "e-006", 50, 500, 5, 0], "5 Mbps"),
        (["e-005", "e-006", 50, 150, 200, 0], "must last"),
        (["e-005", "e-006", 50, 700, 200, 0], "must last"),
        (["e-001", "beta", 100, 330, 400, 0], "sinks to"),
        (["e-001", "beta", 100, 200, 401, 0], "over 400"),
        (["beta", "e-001", 100, 200, 400, 0], "must be a satellite"),
    ],
)
def test_a_contact_that_the_world_does_not_offer(draft: Draft, contact: list[object], saying: str) -> None:
    draft.contacts.append(contact)
    draft.breaks(Rule.CONTACT, saying)


def test_a_line_of_sight_through_the_air(draft: Draft) -> None:
    draft.fleet = draft.fleet.replace("min_grazing_km = 80", "min_grazing_km = 500")
    draft.breaks(Rule.CONTACT, "grazes")


def test_a_terminal_needs_time_to_repoint(draft: Draft) -> None:
    draft.contacts.append([WORKER, CAMERA, 509, 700, 200, 0])
    draft.passes()
    draft.contacts[-1][2] = 505
    draft.breaks(Rule.TERMINALS, "2 terminals of e-000")


@pytest.mark.parametrize(("contact", "node"), [([CAMERA, "alpha"], "alpha"), ([WORKER, "beta"], WORKER)])
def test_one_pass_at_a_time_per_antenna(draft: Draft, contact: list[object], node: str) -> None:
    draft.contacts.append([*contact, 100, 200, 400, 0])
    draft.breaks(Rule.TERMINALS, f"antennas of {node}")


def test_word_of_an_added_pass_needs_an_earlier_contact(draft: Draft) -> None:
    draft.contacts[3].append(201)
    draft.passes()
    draft.contacts[3][-1] = 210
    draft.breaks(Rule.CONTACT, "brings e-000 word that left the ground after 202.0 s")


def test_an_added_pass_cannot_carry_the_word_of_itself(draft: Draft) -> None:
    draft.contacts[2].append(0)
    draft.breaks(Rule.CONTACT, "no chain of earlier contacts")


def test_word_of_an_added_pass_may_come_by_a_crosslink(draft: Draft) -> None:
    draft.contacts.append([CAMERA, "beta", 100, 200, 400, 0, 85])
    draft.passes()
    draft.contacts[-1][2] = 75
    draft.breaks(Rule.CONTACT, "brings e-001 word")


def test_an_added_pass_needs_time_to_repoint_like_any_other(draft: Draft) -> None:
    draft.contacts.append([WORKER, "beta", 230, 270, 400, 0, 100])
    draft.passes()
    draft.contacts[-1][2] = 225
    draft.breaks(Rule.TERMINALS, "antennas of e-000")


def test_a_command_cannot_outrun_the_contacts(draft: Draft) -> None:
    draft.event("ordered", node=CAMERA)["t"] = 70
    draft.breaks(Rule.ORDER, "no chain of contacts")


def test_a_command_cannot_use_a_pass_that_ended_before_it_was_booked(draft: Draft) -> None:
    draft.contacts[2][3] = 90
    draft.event("ordered", node=CAMERA)["t"] = draft.event("ordered", node=WORKER)["t"] = 120
    draft.passes()
    draft.event("booked")["t"] = 100
    draft.breaks(Rule.ORDER, "left the ground after 92.0 s")


def test_a_command_needs_a_plan(draft: Draft) -> None:
    draft.drop("booked")
    draft.breaks(Rule.ORDER, "before any `booked`")


def test_a_capture_before_its_command(draft: Draft) -> None:
    draft.event("ordered", node=CAMERA)["t"] = 150
    draft.breaks(Rule.CAPTURE, "before a command")


def test_a_capture_before_the_job_starts(draft: Draft) -> None:
    draft.job["not_before_s"] = 140
    draft.summary |= dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"), 175)
    draft.breaks(Rule.CAPTURE, "before its job")


@pytest.mark.parametrize(("change", "saying"), [({"lat": 5}, "off nadir"), ({"lon": 100.5}, "far side")])
def test_a_capture_out_of_sight(draft: Draft, change: dict[str, float], saying: str) -> None:
    draft.job["steps"][0] |= change
    draft.breaks(Rule.CAPTURE, saying, also=(Rule.PRODUCT_BYTES,))


def test_a_capture_by_another_satellite_than_the_one_that_it_names(draft: Draft) -> None:
    draft.job["steps"][0]["satellite"] = CAMERA
    draft.passes()
    draft.job["steps"][0]["satellite"] = WORKER
    draft.breaks(Rule.CAPTURE, f"was to be taken by {WORKER}")


def test_a_capture_in_the_dark(draft: Draft) -> None:
    draft.job["steps"][0]["min_sun_elevation_deg"] = -12
    draft.passes()
    draft.job["steps"][0]["min_sun_elevation_deg"] = 0
    draft.breaks(Rule.CAPTURE, "the Sun at")


def test_a_capture_cut_short(draft: Draft) -> None:
    draft.event("captured")["t"] = 158.5
    draft.passes()
    draft.event("captured")["t"] = 157
    draft.breaks(Rule.CAPTURE, "shorter than 15 s")


def test_two_captures_at_once(draft: Draft) -> None:
    draft.output(170, CAMERA, "captured", "cap", attempt=2, start=155)
    draft.breaks(Rule.CAPTURE, "overlaps")


def test_a_pause_spoils_a_capture(draft: Draft) -> None:
    draft.fault(150, "pause", CAMERA, 4)
    draft.breaks(Rule.CAPTURE, "spoiled by the pause")


def test_a_step_that_is_too_quick(draft: Draft) -> None:
    draft.event("computed")["start"] = 213
    draft.breaks(Rule.STEP, "takes 25.0 s")


def test_a_pause_suspends_a_step(draft: Draft) -> None:
    draft.fault(215, "pause", WORKER, 10)
    draft.breaks(Rule.STEP, "ran for 15.0")
    draft.event("computed")["t"] = draft.event("stored", step="mask")["t"] = 245
    draft.passes()


def test_two_steps_at_once(draft: Draft) -> None:
    draft.output(250, WORKER, "computed", "mask", attempt=2, start=225, inputs={"cap": 1})
    draft.breaks(Rule.STEP, "overlaps")


def test_an_attempt_used_twice(draft: Draft) -> None:
    draft.output(275, WORKER, "computed", "mask", start=250, inputs={"cap": 1})
    draft.breaks(Rule.STEP, "repeats the attempt")


def test_a_step_on_half_its_input(draft: Draft) -> None:
    draft.event("computed")["start"] = 190
    draft.breaks(Rule.STEP, "MB 500.00 to 1000.00 is not in its store")


def test_data_from_nowhere(draft: Draft) -> None:
    draft.stored(250, SPARE, "mask")
    draft.piece(340, SPARE, "released", "mask")
    draft.breaks(Rule.STEP, "not made there")


def test_a_piece_larger_than_its_output(draft: Draft) -> None:
    draft.event("stored", step="mask")["size_mb"] = 601
    draft.breaks(Rule.EVENTS, "outside the output's 600.00 MB")


def test_a_store_that_overflows(draft: Draft) -> None:
    draft.fleet = draft.fleet.replace("storage_mb = 8000", "storage_mb = 1600")
    draft.stored(250, WORKER, "cap", CAMERA, size_mb=300)  # Storing twice counts once.
    draft.passes()
    draft.fleet = draft.fleet.replace("storage_mb = 1600", "storage_mb = 1599")
    draft.breaks(Rule.STORAGE, "e-000 holds 1600.0 MB at 235.0 s")


def test_a_piece_with_no_contact(draft: Draft) -> None:
    draft.contacts[0][3] = 195
    draft.passes()
    draft.contacts[0][3] = 190
    draft.breaks(Rule.CROSSING, "no contact")


def test_a_faster_run_is_allowed_longer_to_store(draft: Draft) -> None:
    draft.contacts[0][3] = 190
    draft.summary["speed"] = 120
    draft.passes()
    draft.summary["simulated"] = True
    draft.breaks(Rule.CROSSING, "no contact")


def test_a_piece_from_a_node_that_never_had_it(draft: Draft) -> None:
    draft.event("stored", node=WORKER, offset_mb=500)["from"] = SPARE
    draft.breaks(Rule.CROSSING, "had not held it")


def test_a_piece_faster_than_its_pass(draft: Draft) -> None:
    draft.event("stored", node="alpha")["t"] = 309
    draft.breaks(Rule.VOLUME, "600.0 MB by then at 50 MB/s")


def test_a_piece_that_leaves_before_it_is_there(draft: Draft) -> None:
    draft.event("stored", node=WORKER)["t"] = 162
    draft.breaks(Rule.VOLUME, "too soon")


def test_a_paused_sender_has_no_airtime(draft: Draft) -> None:
    """The product needs 12 s of the pass that opens at 300 s."""
    draft.fault(302, "pause", WORKER, 8)
    draft.passes()
    draft.fault(311, "pause", WORKER, 6)
    draft.breaks(Rule.VOLUME, "200.0 MB too much")


def test_an_idle_start_of_the_contact_does_not_hide_a_pause(draft: Draft) -> None:
    """The crosslink opens at 50 s, but the capture, which needs 40 s of it, is there only at 160 s."""
    draft.fault(184, "pause", CAMERA, 20)
    draft.breaks(Rule.VOLUME, "25.0 MB too much")


def test_control_traffic_counts(draft: Draft) -> None:
    draft.contacts[3][5] = 9700
    draft.breaks(Rule.VOLUME, "9700.0 MB besides")


def test_a_piece_through_a_blackout(draft: Draft) -> None:
    draft.fault(188, "blackout", CAMERA, 100)
    draft.breaks(Rule.OUTAGE, "during the blackout of e-001")


def test_a_piece_through_an_isolation(draft: Draft) -> None:
    draft.fault(100, "isolate", "beta", 300, nodes=["beta"])
    draft.breaks(Rule.OUTAGE, "across the isolate of beta")


def test_a_piece_may_cross_a_partial_cut_only_in_a_direction_that_is_open(draft: Draft) -> None:
    draft.fault(100, "isolate", "beta", 300, nodes=["beta"])
    draft.event("fault", phase="begin")["links"] = [["beta", "alpha"]]
    draft.passes()
    draft.event("fault", phase="begin")["links"] = [["alpha", "beta"]]
    draft.breaks(Rule.OUTAGE, "across the isolate of beta")


def test_two_partitions_that_are_just_alike_both_end(draft: Draft) -> None:
    for _ in range(2):
        draft.fault(10, "isolate", "beta", 20, nodes=["beta"])
    draft.passes()


def test_a_miss_that_spares_a_contact(draft: Draft) -> None:
    draft.fault(20, "miss", CAMERA)
    draft.breaks(Rule.OUTAGE, "in spite of the miss")


def test_a_miss_that_leaves_the_contact_alive(draft: Draft) -> None:
    draft.strike(20, "miss", CAMERA, 161)
    draft.breaks(Rule.OUTAGE, "went on carrying")


def test_a_piece_that_is_stored_long_after_the_pause_that_it_waited_out(draft: Draft) -> None:
    """Its sender had it when the pause began, but not for the last minute before it was stored."""
    draft.stored(321, "gamma", "mask", "alpha")
    draft.stored(322, "alpha", "cap", WORKER, size_mb=10)
    draft.piece(341, "alpha", "released", "cap", size_mb=10)
    draft.fault(330, "pause", "gamma", 200)
    draft.stored(540, "gamma", "cap", "alpha", size_mb=10)
    draft.passes()
    draft.events[-1]["t"] = 545
    draft.breaks(Rule.CROSSING, "had not held it since 341")


def test_a_frozen_node_that_acts(draft: Draft) -> None:
    draft.fault(330, "pause", CAMERA, 50)
    draft.breaks(Rule.OUTAGE, "logs `released` at 340.0 s")


def test_an_erased_disk_that_remembers(draft: Draft) -> None:
    draft.fault(450, "dropout", "beta", 50)
    draft.piece(501, "beta", "kept", "mask")
    draft.breaks(Rule.OUTAGE, "disk erased")


def test_a_miss_that_a_replaced_host_plays_again_leaves_the_first_one_ended(draft: Draft) -> None:
    draft.strike(5, "miss", CAMERA, 6)
    for at_s, phase in ((90_000, "begin"), (90_020, "end")):
        draft.log(at_s, CAMERA, "fault", phase=phase, at=5, kind="miss")
    # No contact is held against the first miss. A merged record has no faults.jsonl to hold the second against.
    draft.breaks(Rule.FAULTS, "(90000.0 to 90020.0 s) is not in faults.jsonl")


@pytest.mark.parametrize("node", [CAMERA, SPARE, "beta"])
def test_a_piece_that_is_kept_before_it_was_made(draft: Draft, node: str) -> None:
    draft.fault(20, "reboot", node, 1)
    draft.piece(22, node, "kept", "cap")
    draft.piece(345, node, "released", "cap")
    draft.breaks(Rule.CROSSING, "cannot have got there")


def test_a_piece_that_a_station_keeps_before_any_pass_of_its_holders(draft: Draft) -> None:
    draft.fault(170, "reboot", "beta", 1)
    draft.piece(172, "beta", "kept", "cap")
    draft.breaks(Rule.CROSSING, "cannot have got there")


def test_a_node_that_was_killed_as_it_wrote_a_piece_may_keep_it(draft: Draft) -> None:
    draft.drop("stored", node="beta")
    draft.fault(2000, "reboot", "beta", 1)
    draft.piece(2002, "beta", "kept", "mask")
    assert not [v for v in draft.verdict().violations if "cannot have got there" in v.message]
