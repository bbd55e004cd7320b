"""From figures to what the reader is told. The figures are made up, so that the right answers are known."""

import math
import random

import pytest

from overfly.studies import search
from overfly.studies.child import Failure
from overfly.studies.figures import Figures
from overfly.studies.intervals import estimate, t_critical
from overfly.studies.output import write_results
from overfly.studies.results import Results
from overfly.studies.runner import Run, Series
from overfly.studies.study import read_study
from overfly.studies.table import as_text
from overfly.studies.variants import make_variants
from overfly.workloads.workload import read_workload
from tests.fleets import SMALL


def figures(minutes, violations=None):
    wait_s = None if minutes == math.inf else 60 * minutes
    waits = dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"), wait_s)
    return Figures(jobs=10, delivered=10, refused=0, violations=violations, **waits)


def results(baseline, faster, **settings):
    """Each seed has a latency in minutes, or an outcome."""
    settings |= {
        "fleet": SMALL,
        "hours": 0.1,
        "seeds": len(baseline),
        "variants": {"<faster>": "op.*.mb_per_s *= 2"},
    }
    study = read_study(None, settings)
    variants, series = make_variants(study), []
    for variant, outcomes in zip(variants, (baseline, faster), strict=True):
        for seed, given in enumerate(outcomes):
            outcome = given if isinstance(given, Figures | Failure) else figures(given)
            series.append(Series(variant, seed, {0: Run(f"run{len(series)}", variant.run(seed), outcome)}))
    return Results(study, variants, series)


def p95(found):
    return found.summary[found.summary.metric == "wait_p95_min"].to_dict("records")


@pytest.mark.parametrize(
    ("degrees", "t"), [(1, 12.706), (2, 4.303), (3, 3.182), (4, 2.776), (9, 2.262), (120, 1.980)]
)
def test_t_is_as_in_the_tables(degrees, t):
    assert t_critical(degrees) == pytest.approx(t, abs=5e-4)


def test_an_interval_holds_the_true_mean_19_times_in_20():
    rng = random.Random(1)
    intervals = [estimate([rng.gauss(60, 8) for _ in range(4)]) for _ in range(4000)]
    assert sum(low < 60 < high for _, low, high in intervals) / 4000 == pytest.approx(0.95, abs=0.01)


def test_pairing_shows_a_small_gain_among_maps_that_differ_widely():
    baseline, faster = p95(results([60, 90, 75, 100, 70], [58, 87, 73, 97, 67.5]))
    assert baseline["low"] < faster["mean"] < baseline["high"]
    assert (faster["change"], faster["change_high"]) == pytest.approx((-2.5, -1.879), abs=1e-3)
    assert (faster["lower"], faster["higher"]) == (5, 0)


def test_an_infinite_seed_is_not_left_out(tmp_path):
    found = results([60, 70, 80], [50, math.inf, 55])
    faster = p95(found)[1]
    assert (faster["mean"], faster["infinite"], faster["lower"], faster["higher"]) == (math.inf, 1, 2, 1)
    assert all(math.isnan(faster[name]) for name in ("low", "high", "change", "change_low"))
    assert "infinite in 1, median 55.0" in as_text(found)
    assert "median -10.0" in as_text(found)
    write_results(found, tmp_path, "csv")
    page = (tmp_path / "study.html").read_text()
    assert "infinite in 1 of 3" in page
    assert "only 3 seeds" in page
    assert "<faster>" not in page


def test_there_is_no_interval_from_one_seed_or_from_seeds_that_agree():
    one, alike = results([60], [50]), results([60, 60], [50, 50])
    assert all(math.isnan(row["low"]) and math.isnan(row["change_low"]) for row in p95(one) + p95(alike))
    assert "One seed gives no confidence interval" in as_text(one)
    assert "all seeds alike" in as_text(alike)


def test_a_bad_run_is_reported_with_the_files_that_make_it_again(tmp_path):
    found = results([60, 70, 80], [figures(50, ["promise-5.late: job j"]), Failure("it crashed"), 65])
    broke, crashed = write_results(found, tmp_path, "csv")
    assert "seed 0 broke a promise: promise-5.late" in broke
    assert "seed 1 did not finish: it crashed" in crashed
    assert read_workload(tmp_path / "problems/run4/workload.jsonl")
    assert f"--workload {tmp_path}/problems/run4/workload.jsonl" in crashed
    assert (p95(found)[1]["pairs"], p95(found)[1]["change"]) == (2, -12.5)
    assert "may flatter" in as_text(found)


@pytest.mark.parametrize("capacity", [0.01, 0.07, 0.5, 0.99, 1, 1.3, 7.9, 100])
def test_the_search_ends_beside_the_true_capacity(capacity):
    tried = {}
    while (rung := search.next_rung(tried)) is not None:
        assert rung not in tried
        tried[rung] = search.load_at(rung) <= capacity
    ladder = range(search.LOWEST, search.HIGHEST + 1)
    best = max((rung for rung in ladder if search.load_at(rung) <= capacity), default=None)
    assert max((rung for rung, met in tried.items() if met), default=None) == best
    assert len(tried) <= 9
