"""After a battery has cut a step short, wider slots are sought only where there is idle time or the job is late."""

import pytest
from msgspec.structs import replace

from overfly.model.plan import PlanRequest
from overfly.planning.slow_steps import with_idle_time_booked
from tests.fleets import small
from tests.planning.bench import HOUR_S, Bench, tiled


@pytest.mark.parametrize(
    ("idle_s", "hours", "is_sought"), [(300, 12, False), (HOUR_S, 12, True), (300, 0.1, True)]
)
def test_wider_slots_are_sought_only_if_the_job_may_afford_them(
    idle_s: int, hours: float, is_sought: bool
) -> None:
    plan = (bench := Bench()).admit(tiled("a", 1))
    plan = replace(plan, delivery_s=plan.tasks[-1].end_s + idle_s)
    progress = replace(bench.after_loss(plan, set(), 0), cut_short_s={"mask0": 100})
    request, searches = PlanRequest(tiled("a", 1, hours=hours), 0, 0, 16 * HOUR_S, progress=progress), []
    with_idle_time_booked(small(), request, plan, lambda wider: searches.append(wider) or plan)
    assert bool(searches) == is_sought
