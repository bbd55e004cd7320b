"""Each alert fires for the fault that it is for, and none on a fleet without faults.

Simulated sites are scraped once a minute. `promtool` then runs the shipped rules on those very samples.
"""

import json
import math
import re
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import pytest
from prometheus_client.parser import text_string_to_metric_families

from overfly.api.monitoring.metrics import Metrics
from overfly.dtn.rations import Rations
from overfly.model.events.fleet import IncidentChanged
from overfly.model.messaging.real_sizes import product_bytes
from overfly.model.ports import Room
from overfly.simulation.machine import Machine
from tests.fleets import EXAMPLES
from tests.pieces import cut
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service
from tests.simulation.test_trail import BO, depose
from tests.swarm.removing import OBJECT_STORE, with_settings

ROOT = EXAMPLES.parent
RULES = ROOT / "deploy" / "alerts.yaml"
ALERTS = re.findall(r"- alert: Overfly(\w+)", RULES.read_text())
WATCHED = {"up", *re.findall(r"overfly_\w+", RULES.read_text())}
PANELS = json.loads((ROOT / "deploy" / "grafana.json").read_text())["panels"]
QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]
CROWD = [chain(f"j{i}", lon=-140 + 45 * i) for i in range(8)]


@pytest.fixture(autouse=True)
def disk(monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    """The sites' disk, which is half full whatever this machine's is."""
    usage = SimpleNamespace(total=1000, free=500)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    return usage


class Prometheus:
    def __init__(self, stage: Stage, folder: Path) -> None:
        self._stage, self._folder, self._minutes = stage, folder, 0
        self._series: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)

    def watch(self, minutes: int) -> None:
        for _ in range(minutes):
            self._stage.run(60)
            for site in self._stage.world.fleet.sites:
                machine = self._stage.world.machines[site]
                self._series["up", site][self._minutes] = float(machine.running)
                text = Metrics(machine.core, self._folder).text().decode() if machine.running else ""
                watched = (line.split() for line in text.splitlines() if line[0] != "#" and "{" not in line)
                for name, value in watched:
                    self._series[name, site][self._minutes] = float(value)
            self._minutes += 1

    def most(self, metric: str) -> float:
        return max(
            max(values.values()) for (name, _), values in self._series.items() if name == f"overfly_{metric}"
        )

    def has_fired(self, *alerts: str) -> None:
        """Check that these alerts have fired at some time, and no others. This ends a test that lacks `promtool`."""
        if not shutil.which("promtool"):
            pytest.skip("the metrics are right, but promtool is not installed to run the rules on them")
        series = [
            {
                "series": f'{name}{{job="overfly",instance="{site}"}}',
                "values": " ".join(
                    f"{values[m]:.3f}" if m in values else "stale" for m in range(self._minutes)
                ),
            }
            for (name, site), values in self._series.items()
            if name in WATCHED
        ]
        fired = {
            "expr": 'group by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1y]))',
            "eval_time": f"{self._minutes - 1}m",
            "exp_samples": [{"labels": f'{{alertname="Overfly{alert}"}}', "value": 1} for alert in alerts],
        }
        queries = [{"expr": query.replace("$fleet", "none"), "eval_time": "0m"} for query in QUERIES]
        case = {"interval": "1m", "input_series": series, "promql_expr_test": [fired, *queries]}
        (path := self._folder / "rules.json").write_text(
            json.dumps({"rule_files": [str(RULES)], "tests": [case]})
        )
        done = subprocess.run(
            ["promtool", "test", "rules", path], capture_output=True, text=True, check=False
        )
        assert done.returncode == 0, done.stdout + done.stderr


def test_no_alert_fires_on_a_fleet_that_works_and_then_falls_silent_for_want_of_jobs(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, chain("later", not_before_s=30_000), gap_s=120)
    (prometheus := Prometheus(stage, tmp_path)).watch(240)
    assert len(stage.all("delivered")) == len(CROWD) and prometheus.most("telemetry_age_seconds") > 3600
    assert prometheus.most("jobs_late") == prometheus.most("jobs_set_back") == 0
    assert prometheus.most("products_short_of_a_copy") == prometheus.most("lone_pieces") == 0
    prometheus.has_fired()


def test_a_fleet_whose_satellites_have_all_stopped_pages(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD)
    stage.until("booked")
    stage.run(30)
    stage.strike("pause", *(satellite.name for satellite in stage.world.fleet.satellites), for_s=30_000)
    (prometheus := Prometheus(stage, tmp_path)).watch(80)
    assert prometheus.most("telemetry_overdue_seconds") > 1200
    prometheus.watch(130)
    assert prometheus.most("jobs_late") == prometheus.most("jobs_set_back") == len(CROWD)
    prometheus.has_fired("TelemetryOverdue", "ManyNodesDown", "JobsLate", "JobsSetBack")


def test_losing_both_sites_of_a_product_pages_and_so_does_losing_the_majority(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    stage.run(600)
    sites = stage.world.fleet.sites
    holders = [site for site in sites if stage.world.machines[site].core.products.shelf.has("a")]
    stage.strike("reboot", *holders, for_s=30_000)
    (prometheus := Prometheus(stage, tmp_path)).watch(60)
    assert prometheus.most("products_short_of_a_copy") == prometheus.most("products_missing") == 1
    stage.strike("reboot", stage.leader(), for_s=30_000)
    prometheus.watch(15)
    prometheus.has_fired("SiteDown", "ProductsShortOfACopy", "ProductsMissing", "NoLeader")


@pytest.mark.parametrize(
    ("holder", "shape"), [("s-000", "dense"), ("oregon", "dense"), ("oregon", "ground-slow-lines")]
)
def test_pieces_that_no_other_node_takes_raise_an_alert_until_one_does(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, holder: str, shape: str
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=86_400), shape=shape)
    stage.until("booked")
    core = stage.world.machines[holder].core
    for piece, data in cut(stage.plan("a").tasks[0].output, b"123", 3, 30, {"cap": 1}, 2e5):
        core.store.take(piece, data, "s-001")
    with monkeypatch.context() as all_disks_are_full:
        all_disks_are_full.setattr(Rations, "allows", lambda *_: False)
        core.send_spares(core.store.holdings("a"))
        (prometheus := Prometheus(stage, tmp_path)).watch(110)
    assert prometheus.most("lone_pieces") == 3 and prometheus.most("lone_piece_age_seconds") > 3600
    stage.run(3600)
    vitals = stage.world.machines[stage.leader()].core.vitals
    assert vitals.lone_pieces == vitals.lone_age_s == 0
    prometheus.has_fired("LonePieces")


def test_what_an_operator_has_neglected_raises_alerts(tmp_path: Path, disk: SimpleNamespace) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    assert answer(stage, service(stage).note_backup(backed_up_s := stage.now_s, BO)).code == 200
    assert answer(stage, service(stage).set_pause("lunch", BO)).code == 200
    depose(stage)
    stage.run(25 * 3600)
    disk.free = 50
    (prometheus := Prometheus(stage, tmp_path)).watch(70)
    assert prometheus.most("backup_age_seconds") == pytest.approx(stage.now_s - backed_up_s)
    prometheus.has_fired("BackupOld", "AdmissionPaused", "DiskFilling")


def test_a_filling_disk_stops_admission_with_an_alert_until_it_has_room_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=3600))
    stage.until("booked")
    first, *filling = stage.world.fleet.sites
    size_bytes = product_bytes(stage.world.fleet.settings, stage.plan("a").tasks[-1].size_mb)
    spare_bytes = dict.fromkeys(filling, 1.5 * size_bytes)
    monkeypatch.setattr(
        Machine, "room", lambda it: Room(math.inf, math.inf, spare_bytes.get(it.name, math.inf))
    )
    stage.run(120)
    refusal = stage.ask(first, "submit", "b", chain("b"))
    assert (refusal.code, refusal.limit) == (
        409,
        "disk",
    ) and f"disk of {', '.join(filling)} has no room" in refusal.reason
    (prometheus := Prometheus(stage, tmp_path)).watch(10)
    assert answer(stage, service(stage).admission()).full_disks == tuple(filling)
    spare_bytes[filling[0]] *= 2
    stage.run(120)
    assert answer(stage, service(stage).admission()).full_disks == ()
    assert stage.ask(first, "submit", "b", chain("b")).code == 201
    spare_bytes |= dict.fromkeys(filling, 0)
    stage.until("delivered", job="a")
    prometheus.has_fired("DiskFull")


def test_an_object_store_that_fails_raises_an_alert(tmp_path: Path) -> None:
    with with_settings(OBJECT_STORE):
        stage = Stage(tmp_path, chain())
    stage.world.bucket.is_down = True
    stage.until("store_failing")
    (prometheus := Prometheus(stage, tmp_path)).watch(10)
    assert prometheus.most("store_failing") == 1
    prometheus.has_fired("StoreFailing")


def test_rules_and_panels_use_real_metrics_and_each_alert_says_what_to_do(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    metrics = Metrics(stage.world.machines[stage.leader()].core, tmp_path)
    metrics.note(*IncidentChanged("id", "outage", ["a"], "open", 0, None, {}, [], 0, [], is_new=True).line())
    stage.world.machines[stage.leader()].core.sample_use()
    served = {
        s.name for family in text_string_to_metric_families(metrics.text().decode()) for s in family.samples
    }
    assert WATCHED - {"up"} | set(re.findall(r"overfly_\w+", " ".join(QUERIES))) <= served
    assert re.findall(r"^### Overfly(\w+)", (ROOT / "docs" / "alerts.md").read_text(), re.M) == ALERTS
