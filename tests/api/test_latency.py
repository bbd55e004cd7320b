"""A site splits the latency of the jobs in its records and its archive, by cause and by customer."""

import asyncio
import math
import random
from statistics import fmean
from unittest.mock import AsyncMock, Mock

import httpx
import msgspec
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from starlette.responses import Response

from overfly.api.guards.right_clock import with_right_clock
from overfly.api.monitoring import deliveries
from overfly.api.monitoring.deliveries import Deliveries
from overfly.api.monitoring.latency import MOST_CUSTOMERS, with_latency
from overfly.ground.records.archive import GIVEN_UP, ArchivedJob, Segment
from overfly.ground.records.schema import HEAD, JOB, TOMBSTONE, Head, digest_key, encode
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.jobs.job import JobRecord
from overfly.model.operations.latency import CAUSES, PARTS, LatencyReport
from overfly.model.ports import Entry
from overfly.reports.latency import latency_page
from tests.runtime.memory_records import MemoryRecords

NOW_S = 86_400.0
ODD_NAME = '<img src=x> "a"\\\n'


def ended_jobs(count: int, owners: list[str]) -> list[JobRecord]:
    """A day's jobs, nearly in the order of their ends. A few have failed, and a few have no split."""
    chance, records = random.Random(1), []
    for n in range(count):
        spent_s = {part: chance.expovariate(1 / 300) for part in PARTS}
        ended_s = n / count * (NOW_S - 600) + chance.uniform(0, 600)
        status = "delivered" if n % 17 else "failed"
        record = JobRecord(f"j{n}", status, "", "routine", ended_s - sum(spent_s.values()), 0, 0, ended_s)
        records.append(replace(record, owner=chance.choice(owners), spent_s=spent_s if n % 29 else None))
    return records


class Site(MemoryRecords):
    """It has archived all but the last eighth of its jobs. The first job of each segment has a tombstone."""

    def __init__(self, records: list[JobRecord], per_segment: int = 8) -> None:
        super().__init__()
        self.segments: dict[int, bytes] = {}
        self.head, old = Head(), records[: len(records) * 7 // 8]
        for at in range(0, len(old), per_segment):
            self.archive(old[at : at + per_segment])
            self.archive([replace(old[at], removed="deleted")])
        for record in records[len(old) :]:
            self.put(JOB + record.key, encode(record))
        for record in records[-2:]:
            self.put(TOMBSTONE + record.key, encode(replace(record, removed="deleted")))
        self.deliveries = Deliveries(self, lambda _, name: self.segments.get(int(name)))

    def archive(self, records: list[JobRecord]) -> None:
        self.head = replace(self.head, count=self.head.count + 1)
        segment = Segment(
            self.head.count, tuple(ArchivedJob(self.head.count, r, bytes(4000)) for r in records)
        )
        self.segments[segment.number] = segment.encoded()
        self.put(digest_key(segment.number), segment.digest())
        self.put(HEAD, encode(self.head))

    def put(self, key: str, value: bytes) -> None:
        self.entries[key] = Entry(key, value, 1)

    def changed(self, prefix: str, _since: int):
        return self._soon([entry for key, entry in self.entries.items() if key.startswith(prefix)])

    def ask(self, path: str, who: Principal = FIRST_OPERATOR) -> httpx.Response:
        app = with_latency(Response(status_code=404), self.deliveries, lambda: NOW_S)
        transport = httpx.ASGITransport(lambda scope, *rest: app(scope | {"holder": who}, *rest))
        return asyncio.run(httpx.AsyncClient(transport=transport, base_url="http://site").get(path))

    def report(self, query: str = "", who: Principal = FIRST_OPERATOR) -> LatencyReport:
        return msgspec.json.decode(self.ask(f"/v1/latency?{query}", who).content, type=LatencyReport)


def test_any_span_counts_each_job_that_was_delivered_in_it_once() -> None:
    records, chance = ended_jobs(400, ["ann", "team:maps", ""]), random.Random(2)
    site = Site(records)
    for _ in range(30):
        span_s, until_s = chance.uniform(1, NOW_S / 2), chance.uniform(0, 1.2 * NOW_S)
        report = site.report(f"span_s={span_s}&until_s={until_s}")
        within = [r for r in records if r.status == "delivered" and until_s - span_s <= r.ended_s < until_s]
        within.sort(key=lambda record: record.start_s - record.ended_s)
        assert report.customers.keys() == {record.owner for record in within}
        for owner, latency in ((None, report.overall), *report.customers.items()):
            own = [record for record in within if owner in (None, record.owner)]
            for split, jobs in ((latency.all, own), (latency.slowest, own[: math.ceil(len(own) / 10)])):
                assert split.jobs == len(jobs)
                assert split.wait_s == pytest.approx(fmean([r.ended_s - r.start_s for r in jobs] or [0]))
                assert sum(split.spent_s.values()) == pytest.approx(split.wait_s)
                queue_s = sum(record.spent_s["queue"] for record in jobs if record.spent_s)
                assert split.spent_s["queue"] * split.jobs == pytest.approx(queue_s)


def test_an_analyst_sees_only_their_team_and_no_metrics() -> None:
    site, ann = Site(ended_jobs(100, ["ann", "team:maps"])), Principal("ann", "analyst", team="maps")
    own = site.report(who=ann)
    assert own.customers == {"team:maps": own.overall} == {"team:maps": site.report().customers["team:maps"]}
    assert "No job was delivered" in latency_page(site.report(who=Principal("new", "analyst")), "then to now")
    assert site.ask("/metrics/latency", ann).status_code == 403


def test_the_metrics_name_few_customers_and_names_stay_text() -> None:
    site = Site(ended_jobs(1000, [ODD_NAME] * 50 + [f"c{n}" for n in range(200)]))
    families = text_string_to_metric_families(site.ask(f"/metrics/latency?span_s={NOW_S}").text)
    samples, report = [sample for family in families for sample in family.samples], site.report()
    assert len(samples) == (1 + MOST_CUSTOMERS) * 2 * (1 + len(CAUSES))
    labels = {"customer": ODD_NAME, "jobs": "slowest", "cause": "work"}
    assert [s.value for s in samples if s.labels == labels] == [
        report.customers[ODD_NAME].slowest.spent_s["work"]
    ]
    page = latency_page(report, "then to now")
    assert "&lt;img" in page and "<img" not in page


def test_a_site_without_the_right_segment_says_so_unless_its_loss_was_accepted() -> None:
    site = Site(records := ended_jobs(100, ["ann"]))
    site.segments[1] = site.segments[3]
    assert site.ask("/v1/latency").status_code == 503
    site.put(digest_key(1), GIVEN_UP)
    assert site.report().overall.all.jobs == sum(record.status == "delivered" for record in records[8:])


def test_expired_jobs_are_left_out() -> None:
    site = Site(ended_jobs(100, ["ann"]))
    afternoon = site.report(f"span_s={NOW_S / 2}")
    site.put(HEAD, encode(replace(site.head, horizon=replace(site.head.horizon, jobs_s=NOW_S / 2))))
    assert site.report() == afternoon


@pytest.mark.parametrize(
    "query", ["span_s=0", "span_s=nan", "until_s=nan", "until_s=1e99", "owner=a", "span_s=1e6"]
)
def test_a_bad_span_is_refused_by_name(query: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(deliveries, "MOST_SEGMENTS", 5)
    answer = Site(ended_jobs(100, ["ann"])).ask(f"/v1/latency?{query}")
    assert answer.status_code == 422 and query.partition("=")[0] in answer.json()["reason"]


def test_a_site_that_doubts_its_clock_tells_no_latency() -> None:
    site = with_right_clock(Response(), Mock(has_just_woken=False, knows_the_time=False))
    app = with_latency(site, Mock(report=AsyncMock(return_value={})), lambda: NOW_S)
    transport = httpx.ASGITransport(lambda scope, *rest: app(scope | {"holder": Mock()}, *rest))
    client = httpx.AsyncClient(transport=transport, base_url="http://site")
    assert asyncio.run(client.get("/v1/latency")).status_code == 503
