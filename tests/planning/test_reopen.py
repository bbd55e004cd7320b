"""Reopening cancels only what nothing that goes ahead depends on. `one_job.py` has the plan."""

from types import SimpleNamespace

import numpy as np
import pytest

from overfly.model.jobs.plan import Copy, Progress
from overfly.planning.problem.reopen import reopen
from tests.ground.one_job import CAMERA, CAPTURE, FLEET, MERGER, PLAN


@pytest.mark.parametrize(("told_s", "is_recalled"), [(390, True), (410, False)])
def test_a_transfer_stays_if_it_is_too_late_to_stop_the_step_that_reads_it(
    told_s: int, is_recalled: bool
) -> None:
    commanded_s = np.full(len(FLEET.names), 150)
    commanded_s[FLEET.index[MERGER]] = told_s
    problem = SimpleNamespace(fleet=FLEET, usable=commanded_s > 0, commanded_s=commanded_s, now_s=120)
    copies = Copy(CAPTURE, (0, 1), CAMERA, 115), Copy(CAPTURE, (0, 1), MERGER, 320)
    left = reopen(problem, Progress(PLAN, frozenset({"cap", "change"}), frozenset(), PLAN.transfers, copies))
    assert ("change" in left.sound) == (PLAN.transfers[0] in left.transfers) == (not is_recalled)
