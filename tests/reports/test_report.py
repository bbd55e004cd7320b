import re

import numpy as np
import pytest
from matplotlib.figure import Figure
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.model.errors import InputError
from overfly.reports.from_record import explain_record
from overfly.reports.measures import measure
from overfly.reports.plots import PLOTS
from tests.audit.records import CAMERA, WORKER, Draft

STEP_S, SATELLITES, STORE_MB = 300, 24, 8000


def test_use_is_what_was_carried_computed_and_held(tmp_path):
    run = measure(Draft(tmp_path).write(), "ring")
    assert list(run.edges_s) == [0, 300, 600, 900]
    assert run.use.crosslinks[0] == pytest.approx(1000 / (2 * 250 * 2 * 25))
    assert run.use.passes[1] == pytest.approx(600 / (200 * 50))
    assert run.use.processors[0] == pytest.approx(25 / STEP_S / SATELLITES)
    # The worker stored the capture in two halves, and released it as one.
    held_mb_s = [500 * 115 + 500 * 95 + 600 * 65, 1600 * 40, 0]
    assert run.use.mean_store[0] * SATELLITES * STORE_MB * STEP_S == pytest.approx(held_mb_s[0] + 1000 * 140)
    assert run.use.fullest_store * STORE_MB * STEP_S == pytest.approx(held_mb_s)


def test_an_erased_disk_holds_nothing(tmp_path):
    draft = Draft(tmp_path)
    draft.drop("released", node=CAMERA)
    draft.fault(450, "dropout", CAMERA)
    run = measure(draft.write(), "ring")
    assert run.use.fullest_store[1:] * STORE_MB * STEP_S == pytest.approx([1000 * 150, 0])
    assert list(run.nodes_down) == [0, 0.5, 1]


def test_a_refused_job_is_not_plotted_as_one_that_kept_its_first_plan(tmp_path):
    run, axes = measure(Draft(tmp_path).write(), "ring"), Figure().subplots()
    jobs = run.jobs._replace(wait_s=np.array([600, np.inf]), replanned=np.array([False, False]))
    next(plot for plot in PLOTS if "repair" in plot.title).draw(axes, [run._replace(jobs=jobs)])
    assert axes.lines[-1].get_xydata().tolist() == [[10, 1]]


def test_a_page_compares_runs_escapes_their_words_and_loads_nothing(tmp_path):
    folders = [tmp_path / name for name in ("calm", "<rough>", "idle")]
    for folder in folders:
        folder.mkdir()
    calm, rough, idle = map(Draft, folders)
    rough.postpone(300, 600)
    rough.fault(250, "blackout", WORKER, for_s=600)
    idle.workload, idle.history, idle.events = [], [], []
    command = [
        "report",
        *(str(draft.write()) for draft in (calm, rough, idle)),
        "-o",
        str(tmp_path / "r.html"),
    ]
    assert CliRunner().invoke(app, command, catch_exceptions=False).exit_code == 0
    page = (tmp_path / "r.html").read_text()
    assert "<th>Latency, p95</th><td>5.2 min</td><td>15.2 min</td><td>no jobs</td>" in page
    assert "<th>blackout</th><td>0</td><td>1</td>" in page
    assert page.count("<svg") == len(PLOTS)
    assert "<rough>" not in page
    assert not re.search(r'src=|href="[^#]|url\([^#]|<script', page)


@pytest.mark.parametrize("command", ["report", "explain"])
def test_a_record_that_names_an_unknown_step_is_refused_with_a_reason(tmp_path, command):
    draft = Draft(tmp_path)
    draft.output(240, WORKER, "computed", "ghost", start=236, inputs={"cap": 1})
    draft.stored(240, WORKER, "ghost")
    with pytest.raises(InputError, match=r"job j: .* step 'ghost'.*overfly check"):
        measure(draft.write(), "ring") if command == "report" else explain_record(draft.write(), "j")
