"""A batch of patient jobs asks for one place, and a job with an ordinary deadline comes after it."""

from pathlib import Path

from tests.simulation.stage import Stage
from tests.simulation.test_moves import CROWD, GAP_S, tiles

NO_PATIENCE = "patience.deadline_s = 1_000_000"
BATCH = [tiles(f"batch-{i}", deadline_s=12 * 3600) for i in range(CROWD)]


def test_a_batch_leaves_the_next_overflights_to_a_job_that_would_otherwise_be_refused(tmp_path: Path) -> None:
    other = tiles("other", deadline_s=3600)
    greedy = Stage(tmp_path / "greedy", *BATCH, other, shape="dense", gap_s=GAP_S, policy=NO_PATIENCE)
    assert greedy.until("refused")["job"] == "other"
    figures = (
        Stage(tmp_path / "patient", *BATCH, other, shape="dense", gap_s=GAP_S).keeps_every_promise().figures
    )
    assert (figures["delivered"], figures["late"]) == (CROWD + 1, 0)


def test_an_idle_fleet_does_not_make_a_patient_job_wait(tmp_path: Path) -> None:
    greedy = Stage(tmp_path / "greedy", BATCH[0], shape="dense", policy=NO_PATIENCE)
    patient = Stage(tmp_path / "patient", BATCH[0], shape="dense")
    assert patient.until("booked")["expected_s"] == greedy.until("booked")["expected_s"]
