"""Satellites in a cluster that run late for long, and lose nothing: what they are sent, and what they send."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import pytest

from overfly.dtn.custody import Custody
from overfly.dtn.forwarding import Forwarder
from overfly.satellite.core import SatelliteCore
from overfly.simulation.machine import Machine
from tests.simulation.stage import Stage, chain

LAGS_S = 5400
GAP_S = 120


def count_calls(
    monkeypatch: pytest.MonkeyPatch, kind: type, name: str, key: Callable[..., object]
) -> Counter:
    counts, plain = Counter[object](), getattr(kind, name)

    def counted(*given: Any) -> Any:
        counts[key(*given)] += 1
        return plain(*given)

    monkeypatch.setattr(kind, name, counted)
    return counts


@pytest.mark.parametrize("jobs", [20, 80])
def test_the_messages_of_a_satellite_that_lags_are_bounded_and_no_job_fails(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, jobs: int
) -> None:
    """Every satellite stalls for 100 s of every 120, for an hour and a half."""
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    sent = count_calls(monkeypatch, Forwarder, "send", lambda forwarder, *_: forwarder._host.name)
    obeyed = count_calls(monkeypatch, SatelliteCore, "obey", lambda core, _: core.host.name)
    is_spare = count_calls(monkeypatch, Custody, "_send", lambda _, transit, __: transit.source_route.spare)
    chains = [chain(f"job-{n}", lon=-180 + n * 37 % 120, size_mb=600) for n in range(jobs)]
    stage, rng = Stage(tmp_path, *chains, shape="dense", gap_s=600 / jobs), Random(1)
    stage.run(800)
    for counts in (sent, obeyed, is_spare):
        counts.clear()
    for _ in range(LAGS_S // GAP_S):
        for satellite in stage.world.fleet.satellites:
            stage.world.timeline.after(rng.uniform(0, 20), partial(stage.lag, satellite.name, 100))
        stage.run(GAP_S)
    assert max(sent.values()) <= LAGS_S / GAP_S
    assert max(obeyed.values()) <= LAGS_S / 90
    assert is_spare[True] <= 10 < is_spare[False]
    assert len(stage.all("replanned")) <= jobs
    stage.keeps_every_promise()
    assert len(stage.all("delivered")) == len(stage.all("admitted")) == jobs
