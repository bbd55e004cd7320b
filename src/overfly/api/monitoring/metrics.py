"""A control site's Prometheus metrics.

Counters count the site's own events, so most of them rise only at the leader: sum them over the sites. Gauges about
the fleet are read when they are scraped, and are 0 at a site that is not the leader.
"""

import asyncio
import shutil
import time
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from overfly.ground.products.scrubber import RepairProgress
from overfly.ground.site import SiteCore
from overfly.model.operations.logbook import SeenOutage
from overfly.model.operations.status import USE_SPAN_S
from overfly.model.timeouts import SAMPLE_WALL_S

_LATENCIES_S = [60 * minutes for minutes in (10, 20, 30, 40, 50, 60, 75, 90, 110, 140, 180, 240, 360, 720)]
_PAUSES_S = (0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5)


class _Figures(Collector):
    """The declared and the observed figures of ops and links, which only the leader has."""

    def __init__(self, site: SiteCore) -> None:
        self._site = site

    def collect(self) -> Iterator[GaugeMetricFamily]:
        measured = [figure for figure in self._site.performance if figure.samples]
        for name, field, words in (
            ("declared", "declared", "A figure of the fleet file, once it has been measured."),
            ("observed", "observed", "The value of that figure that would have been right on average."),
            ("spread", "spread", "The standard deviation of its measurements, as a share of their mean."),
            ("drifted", "has_drifted", "1 while the observed value is far from the declared one."),
        ):
            gauge = GaugeMetricFamily(f"overfly_figure_{name}", words, labels=["key"])
            for figure in measured:
                gauge.add_metric([figure.key], getattr(figure, field))
            yield gauge


class _Vitals(Collector):
    """What the alert rules in `deploy/alerts.yaml` need: the leader's vitals, and this site's disk."""

    def __init__(self, site: SiteCore, folder: Path) -> None:
        self._site, self._folder = site, folder

    def collect(self) -> Iterator[GaugeMetricFamily]:
        vitals = self._site.vitals
        gauges = [
            ("telemetry_age_seconds", "Mission time since any satellite was heard.", vitals.telemetry_age_s),
            (
                "telemetry_overdue_seconds",
                "For how much of that time a satellite should have reported a step.",
                vitals.telemetry_overdue_s,
            ),
            (
                "jobs_late",
                "Jobs under way that miss their deadline, by now or by their plan.",
                vitals.jobs_late,
            ),
            ("jobs_set_back", "Jobs under way that a failure has set back.", vitals.jobs_set_back),
            ("lone_pieces", "Pieces whose holders have found no node for a second copy.", vitals.lone_pieces),
            (
                "lone_piece_age_seconds",
                "For how long the oldest of those had sought one, when its holder last reported.",
                vitals.lone_age_s,
            ),
            ("backup_age_seconds", "Mission time since the last backup, or since 0.", vitals.backup_age_s),
            ("elements_age_seconds", "The age of the oldest elements in use.", vitals.elements_age_s),
            (
                "satellites_decayed",
                "Satellites that by their elements have come down.",
                vitals.satellites_decayed,
            ),
            (
                "satellites_behind",
                "Satellites that have not confirmed the latest orbits.",
                vitals.satellites_behind,
            ),
            (
                "disks_full",
                "Control sites whose full disks have stopped admission.",
                len(self._site.full_disks()),
            ),
            ("admission_paused", "1 while an operator has paused admission.", vitals.is_paused),
        ]
        try:
            disk = shutil.disk_usage(self._folder)
        except OSError:
            pass  # A disk that has gone is no reason to withhold the rest.
        else:
            gauges.append(("disk_free_bytes", "The free space on this site's disk.", disk.free))
            gauges.append(("disk_size_bytes", "The size of this site's disk.", disk.total))
        return (GaugeMetricFamily(f"overfly_{name}", words, value) for name, words, value in gauges)


class _Use(Collector):
    """The use of each kind of resource in the last hour, as far as this site has led in it."""

    def __init__(self, site: SiteCore) -> None:
        self._site = site

    def collect(self) -> Iterator[GaugeMetricFamily]:
        now_s = self._site.host.now()
        hour = self._site.logbook.extract(now_s - USE_SPAN_S, now_s)
        use = hour.use if self._site.leads else {}
        for name, words, values in (
            ("use", "The share that was reserved in the last hour.", [it.mean for it in use.values()]),
            ("use_busiest", "The same for the busiest tenth.", [it.busiest for it in use.values()]),
            (
                "binds",
                "1 for the kind that has bound for longest in that hour.",
                [it == hour.binds for it in use],
            ),
        ):
            gauge = GaugeMetricFamily(f"overfly_resource_{name}", words, labels=["kind"])
            for kind, value in zip(use, values, strict=True):
                gauge.add_metric([kind], value)
            yield gauge


class _ShardsCpu(Collector):
    def __init__(self, cpu_s: Callable[[], float]) -> None:
        self._cpu_s = cpu_s

    def collect(self) -> Iterator[CounterMetricFamily]:
        yield CounterMetricFamily(
            "overfly_shard_cpu_seconds", "Processor time of this site's shards.", self._cpu_s()
        )


class Metrics:
    """The metrics of the control site `site`, whose data is in `folder`."""

    def __init__(self, site: SiteCore, folder: Path, shards_cpu_s: Callable[[], float] = float) -> None:
        self._site, self._registry = site, CollectorRegistry()
        ProcessCollector(registry=self._registry)
        self._registry.register(_Figures(site))
        self._registry.register(_Vitals(site, folder))
        self._registry.register(_Use(site))
        self._registry.register(_ShardsCpu(shards_cpu_s))
        own: dict[str, Any] = {"namespace": "overfly", "registry": self._registry}
        self._admitted = Counter("admissions", "Jobs admitted.", ["priority"], **own)
        self._refused = Counter("refusals", "Submissions refused for want of a plan.", ["priority"], **own)
        self._causes = Counter("refusal_causes", "The same refusals, by their cause.", ["cause"], **own)
        self._ended = Counter("jobs_ended", "Jobs that have ended.", ["status"], **own)
        self._repairs = Counter("repairs", "Plans changed after admission, other than by a move.", **own)
        self._moves = Counter("moves", "Plans changed in an exchange of slots.", **own)
        self._failures = Counter("failures", "Failures that this site noticed.", ["kind"], **own)
        self._incidents = Counter("incidents", "Incidents that this site has opened.", ["kind"], **own)
        self._elections = Counter("elections", "Terms that this site has begun.", **own)
        self._shards_lost = Counter("shards_lost", "Shards that have died or were frozen.", **own)
        self._latencies = Histogram(
            "wait_seconds", "Start to delivery, in mission time.", ["priority"], buckets=_LATENCIES_S, **own
        )
        self._plans = Histogram(
            "plan_seconds", "A worker's time for one plan.", ["kind"], buckets=_PAUSES_S, **own
        )
        self._lag = Histogram(
            "loop_lag_seconds", "How late the site's timers fire.", buckets=_PAUSES_S, **own
        )
        for priority in ("routine", "urgent"):
            for metric in (self._admitted, self._refused, self._latencies):
                metric.labels(priority)
        for status in ("delivered", "failed", "cancelled"):
            self._ended.labels(status)

        for name, words, read in (
            ("leader", "1 if this site leads.", lambda: site.leads),
            ("leader_known", "1 if this site hears a leader.", lambda: site.serving),
            (
                "products_missing",
                "Delivered, but on no disk within reach.",
                lambda: len(site.scrubber.missing),
            ),
            (
                "products_short_of_a_copy",
                "Products that this site has found to lack a copy, and could not mend.",
                lambda: len(site.scrubber.short_of_a_copy),
            ),
            (
                "has_share",
                "1 if this site holds its whole share of the archive and of the products.",
                lambda: site.scrubber.has_share,
            ),
            (
                "store_failing",
                "1 while this site cannot upload to the object store, read from it or delete from it.",
                lambda: bool(site.uploader and site.uploader.trouble),
            ),
            ("mission_time_seconds", "The mission clock.", site.host.now),
            ("speed", "Mission seconds per second.", lambda: site.host.speed),
            (
                "jobs_under_way",
                "Jobs that are admitted and not yet closed.",
                lambda: len(site.jobs()) if site.leads else 0,
            ),
            (
                "damage_reports",
                "Damaged disks that any node has reported in this term.",
                lambda: site.damage_reports,
            ),
            (
                "nodes",
                "The satellites and stations of the fleet.",
                lambda: len(site.fleet.names) - len(site.fleet.retired),
            ),
            (
                "hosts_silent",
                "Hosts from which the leader hears nothing.",
                lambda: sum(it.until_s is None for it in site.hosts.silences()) if site.leads else 0,
            ),
            ("nodes_down", "Nodes that the leader takes to be down.", lambda: site.nodes_down),
        ):
            Gauge(name, words, **own).set_function(read)
        repair = Gauge(
            "repair_progress", "How far this site has come in getting its share.", ["count"], **own
        )
        for count in RepairProgress.__struct_fields__:
            repair.labels(count).set_function(partial(_progress, site, count))

    def note(self, event: str, fields: Mapping[str, Any]) -> None:
        match event:
            case "admitted":
                self._admitted.labels(fields["priority"]).inc()
            case "refused":
                self._refused.labels(fields["priority"]).inc()
                self._causes.labels(fields["cause"]).inc()
                self._site.logbook.note_refusal(self._site.host.now(), fields["cause"], fields["reason"])
            case "delivered":
                self._ended.labels(event).inc()
                self._latencies.labels(fields["priority"]).observe(fields["wait_s"])
            case "failed" | "cancelled":
                self._ended.labels(event).inc()
            case "planned":
                self._plans.labels("repair" if fields["repair"] else "first").observe(fields["ms"] / 1000)
            case "replanned":
                (self._moves if fields["cause"] == "moved" else self._repairs).inc()
            case "failure":
                self._failures.labels(fields["kind"]).inc()
            case "incident":
                self._note_incident(fields)
            case "elected":
                self._elections.inc()
            case "shard_lost":
                self._shards_lost.inc()

    def _note_incident(self, fields: Mapping[str, Any]) -> None:
        if fields["is_new"]:
            self._incidents.labels(fields["kind"]).inc()
        if fields["kind"] == "outage":
            times = fields["since_s"], fields["until_s"], self._site.host.now()
            self._site.logbook.note_outage(
                SeenOutage(fields["id"], fields["about"][0], fields["state"], *times)
            )

    async def watch_lag(self) -> None:
        while True:
            due_s = time.monotonic() + SAMPLE_WALL_S
            await asyncio.sleep(SAMPLE_WALL_S)
            self._lag.observe(max(0.0, time.monotonic() - due_s))

    def text(self) -> bytes:
        return generate_latest(self._registry)


def _progress(site: SiteCore, count: str) -> float:
    return float(getattr(site.scrubber.progress(), count))
