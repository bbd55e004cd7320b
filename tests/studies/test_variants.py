"""From a study's settings to the inputs of its runs. Nothing runs here."""

import json
import shutil

import numpy as np
import pytest

from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.variation import Variation
from overfly.orbits.ephemeris import Propagator
from overfly.studies.inputs import resample
from overfly.studies.store import RunStore
from overfly.studies.study import read_study
from overfly.studies.variants import make_variants
from overfly.studies.version import code_version
from overfly.workloads.faults import read_faults, read_variation
from overfly.workloads.generate import make_workload
from overfly.workloads.workload import read_workload, write_workload
from tests.fleets import EXAMPLES, SMALL

KIRUNA = '{ name = "kiruna", lat = 67.86, lon = 20.96, antennas = 2 }'


def variants(**settings):
    return make_variants(read_study(None, {"fleet": SMALL, "jobs_per_day": 240, "hours": 1} | settings))


def fleet_with(folder, *changes):
    return load_fleet(variants(variants={"it": list(changes)})[1].run(1).write(folder).fleet_path)


def test_a_change_reaches_any_key_and_leaves_the_rest(tmp_path):
    before = load_fleet(SMALL)
    fleet = fleet_with(
        tmp_path,
        "crosslink.terminals=3",
        "op.*.mb_per_s *= 1.5",
        "shell.b.satellites *= 2",
        "station.*.antennas += 1",
        "station.oregon.antennas = 7",
        "station.1.lat -= 0.23",
        "overfly.piece_mb = 100",
        "policy.admission.margin_share = 0.2",
    )
    assert fleet.crosslink.terminals == 3
    assert [op.mb_per_s for op in fleet.ops.values()] == [1.5 * op.mb_per_s for op in before.ops.values()]
    assert len(fleet.satellites) == 60
    assert [station.antennas for station in fleet.stations] == [3, 7, 3, 3, 3, 3]
    assert fleet.stations[0].lat == 78
    assert (fleet.settings.piece_mb, fleet.policy.admission.margin_share) == (100, 0.2)
    assert (fleet.satellite, fleet.ground_link, fleet.epoch) == (
        before.satellite,
        before.ground_link,
        before.epoch,
    )


def test_a_fleet_is_given_processors_on_the_ground(tmp_path):
    changes = "ground.speedup = 4", "ground.backhaul_mbps = 250", "station.oregon.processors = 3"
    oregon = fleet_with(tmp_path, *changes).capabilities["oregon"]
    assert (oregon.processors, oregon.line_mbps, oregon.operations["mosaic"].mb_per_s) == (3, 250, 200)
    assert len(make_variants(read_study(EXAMPLES / "kestrel-ground-study.toml", {"hours": 0.1}))) == 5


def test_stations_are_added_and_removed(tmp_path):
    fleet = fleet_with(tmp_path, f"station += {KIRUNA}", "station -= punta-arenas, oregon")
    assert [s.name for s in fleet.stations] == ["svalbard", "puertollano", "singapore", "mingenew", "kiruna"]


def test_a_named_variant_is_compared_with_the_baseline_at_its_own_point_of_the_grid():
    made = variants(vary=["load = 1, 2"], variants={"third": "crosslink.terminals = 3"})
    assert [(v.label, v.compared_with, v.inputs.jobs) for v in made] == [
        ("load = 1", None, 10),
        ("third, load = 1", "load = 1", 10),
        ("load = 2", "load = 1", 20),
        ("third, load = 2", "load = 2", 20),
    ]


def test_a_grid_without_the_unchanged_fleet_gets_it_as_its_baseline():
    made = variants(vary=["crosslink.terminals = 3, 4", "churn = 0, 0.1"])
    assert [v.compared_with for v in made] == [None, *["baseline"] * 4]


@pytest.mark.parametrize(
    ("settings", "said"),
    [
        ({"vary": ["crosslink.terminal = 3"]}, "did you mean 'terminals'"),
        ({"vary": ["crosslink.terminal *= 2"]}, "did you mean `terminals`"),
        ({"vary": ["op.cloudmask.mb_per_s = 3"]}, "did you mean `cloud_mask`"),
        ({"vary": ["station.oregan.antennas = 3"]}, "did you mean `oregon`"),
        ({"vary": ["crosslink.terminals = 2, -1"]}, "`crosslink.terminals = -1`"),
        ({"vary": ["crosslink.terminals *= 1.25"]}, "whole number"),
        ({"vary": ["crosslink.terminals.more = 1"]}, "single value"),
        ({"vary": ["crosslink *= 2"]}, "needs a number"),
        ({"vary": ["crosslink.terminals"]}, "not a change"),
        ({"vary": ["churn = 5%"]}, "cannot be read"),
        ({"vary": ["churn = 5"]}, "0.05 is 5%"),
        ({"vary": ["load = 0"]}, "above 0"),
        ({"vary": ["load = 2, 2"]}, "repeats"),
        ({"variants": {"x": "load = 1, 2"}}, "move it to `vary`"),
        ({"variants": {"x": 'station += { name = "kiruna" }'}}, "variant `x`.*`lat` is missing"),
        (
            {"variants": {"x": "op = { mosaic = { mb_per_s = 1, output_ratio = 1 } }"}},
            "do not suit this fleet",
        ),
        ({"variants": {"baseline": "load = 2"}}, "another"),
        ({"quick": True, "vary": ["churn = 0, 0.05"]}, "has no faults"),
        ({"quick": True, "check": True}, "no record"),
        (
            {"faults": EXAMPLES / "faults/leader-killed.jsonl", "base": ["station -= svalbard"]},
            "not in the fleet",
        ),
        ({"seed": 3}, "did you mean `seeds`"),
        ({"seeds": 0}, "`seeds`"),
        ({"workload": "absent.jsonl"}, "absent.jsonl"),
    ],
)
def test_a_mistake_is_named_before_anything_runs(settings, said):
    with pytest.raises(InputError, match=said):
        variants(**settings)


def test_the_example_asks_about_three_changes_to_kestrel(tmp_path):
    study = read_study(EXAMPLES / "kestrel-study.toml", {"hours": 0.1})
    fleets = [load_fleet(v.run(1).write(tmp_path / v.name).fleet_path) for v in make_variants(study)]
    assert [(f.crosslink.terminals, len(f.stations), f.ops["mosaic"].mb_per_s) for f in fleets] == [
        (2, 14, 50),
        (3, 14, 50),
        (2, 18, 50),
        (2, 14, 100),
    ]


def test_variants_meet_the_same_jobs_and_faults_with_one_seed_and_others_with_another(tmp_path):
    baseline, third = variants(variants={"third": "crosslink.terminals = 3"}, churn=0.2)

    def traffic(variant, seed):
        scenario = variant.run(seed).write(tmp_path / f"{variant.name}-{seed}")
        return read_workload(scenario.workload_path), read_faults(scenario.faults_path, load_fleet(SMALL))

    assert traffic(baseline, 1) == traffic(third, 1)
    assert all(a != b for a, b in zip(traffic(baseline, 1), traffic(baseline, 2), strict=True))


def test_each_seed_has_its_own_variation_beside_its_churn(tmp_path):
    (baseline,) = variants(churn=0.2, variation={"step_time": [0.9, 1.3]})
    faults_path = baseline.run(2).write(tmp_path).faults_path
    assert read_variation(faults_path) == Variation(2, step_time=(0.9, 1.3))
    assert read_faults(faults_path, load_fleet(SMALL))
    with pytest.raises(InputError, match="`link_rate` must be"):
        variants(variation={"link_rate": [1, 2]})


def test_an_element_file_travels_with_the_run(tmp_path):
    orbit = {
        "EPOCH": "2027-01-04T00:00:00",
        "MEAN_MOTION": 15,
        "ECCENTRICITY": 0,
        "INCLINATION": 97,
        "BSTAR": 0,
    }
    orbit |= {"RA_OF_ASC_NODE": 0, "ARG_OF_PERICENTER": 0, "MEAN_ANOMALY": 0, "NORAD_CAT_ID": 7}
    home = tmp_path / "home"
    (home / "orbits").mkdir(parents=True)
    (home / "orbits/omm.json").write_text(json.dumps([orbit]))
    text = SMALL.read_text()
    shells = text[text.index("shell = [") : text.index("station = [")]
    (home / "fleet.toml").write_text(text.replace(shells, 'elements = "orbits/omm.json"\n'))
    inputs = variants(fleet=home / "fleet.toml")[0].run(1)
    shutil.rmtree(home)
    assert [s.name for s in load_fleet(inputs.write(tmp_path / "away").fleet_path).satellites] == ["7"]


def test_a_run_is_keyed_by_all_that_it_depends_on_and_by_nothing_else(tmp_path):
    day = tmp_path / "day.jsonl"

    def key(seed=1, code=None, **settings):
        return RunStore(tmp_path, code_version() | (code or {})).key(variants(**settings)[-1].run(seed))

    keys = [key(), key(seed=2), key(code={"numpy": "1"}), key(churn=0.1), key(quick=True), key(check=True)]
    keys += [key(hours=2, jobs_per_day=120), key(vary=["load = 2"]), key(generate={"max_tiles": 2})]
    keys.append(key(variants={"a": "crosslink.terminals = 3"}))
    for seed in (1, 2):
        write_workload(day, make_workload(seed, 10, 1))
        keys.append(key(workload=day))
    assert len(set(keys)) == len(keys)
    assert key(fleet=shutil.copy(SMALL, tmp_path), seeds=9, title="Another") == key()
    assert key(vary=["crosslink.terminals += 1"]) == key(variants={"a": "crosslink.terminals = 3"})


def test_a_heavier_workload_has_every_job_of_a_lighter_one():
    day = make_workload(1, 40, 2)
    light, same, heavy, heavier = (resample(day, lines, 2, seed=3) for lines in (20, 40, 70, 100))
    assert same == day
    assert all(
        line in more for less, more in ((light, same), (same, heavy), (heavy, heavier)) for line in less
    )
    assert len({line.job["key"] for line in heavier}) == 100
    assert all(0 <= line.at_s <= 7200 for line in heavier)


def test_seeds_vary_where_the_satellites_are_and_variants_share_that(tmp_path):
    write_workload(tmp_path / "day.jsonl", make_workload(1, 10, 1))
    baseline, third = variants(workload=tmp_path / "day.jsonl", variants={"third": "crosslink.terminals = 3"})

    def positions_km(fleet):
        return Propagator(fleet, fleet.satellites).positions_km(np.zeros(1))[0]

    def of(variant, seed):
        return positions_km(load_fleet(variant.run(seed).write(tmp_path / "run").fleet_path))

    assert (of(baseline, 1) == positions_km(load_fleet(SMALL))).all()
    assert (of(baseline, 2) == of(third, 2)).all()
    by_seed = [of(baseline, seed) for seed in range(1, 6)]
    assert np.std([km[0] for km in by_seed], axis=0).min() > 1000
    assert np.std([np.linalg.norm(km[0] - km[20]) for km in by_seed]) > 1000, "the shells keep their phase"


def test_a_satellite_meets_the_same_faults_in_fleets_of_any_size(tmp_path):
    def faults(*changes):
        variant = variants(variants={"it": list(changes)}, churn=0.1, hours=24)[1]
        scenario = variant.run(2).write(tmp_path)
        return read_faults(scenario.faults_path, load_fleet(scenario.fleet_path))

    usual, larger = faults("load = 1"), faults("shell.a.satellites *= 10")
    assert usual == [fault for fault in larger if fault.node in load_fleet(SMALL).index]
    assert faults("shell -= a") == [fault for fault in usual if fault.node.startswith("b")]
    assert sum(fault.at < 24 * 3600 for fault in larger) == pytest.approx(0.1 * 220 * 24, rel=0.15)

    calmer = {(fault.node, fault.for_s) for fault in faults("churn = 0.05") if fault.at < 12 * 3600}
    assert calmer < {(fault.node, fault.for_s) for fault in usual}
