"""What the ground makes of reports that are lost, repeated or overtaken, and of word from the stations."""

from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.network.messages import Arrival, StationReport
from overfly.model.job import Delivery
from overfly.model.messages import Detour, Holding, Report, Telemetry
from overfly.model.plan import Output

OUTPUT = Output("port-17", "ortho", 1)
PRODUCT = Delivery("ortho", {"cap": 1, "ortho": 1}, sha256="ab", size_mb=500)


def holds(news: JobTelemetry, *pieces: int, at_s: float) -> bool:
    report = Report(
        "port-17", 1, True, (Holding(OUTPUT, pieces),), runs=(), saved=(), dropped=(), detours=(), errors=()
    )
    return news.take(Telemetry("x", 0, at_s, (report,), missed_contacts=()), report)


def landed(
    news: JobTelemetry, station: str, *pieces: int, at_s: float, whole: Delivery | None = None
) -> None:
    news.landed[station] = StationReport(station, "port-17", at_s, (Arrival(OUTPUT, pieces, 2, whole),))


def test_the_latest_report_is_the_whole_truth() -> None:
    news = JobTelemetry()
    assert holds(news, 0, 1, at_s=100)
    assert holds(news, 1, at_s=300)
    assert not holds(news, 0, 1, at_s=200)
    assert news.heard["x"].held == {OUTPUT: {1: 100}}


def test_a_second_detour_replaces_the_first_but_not_its_cause() -> None:
    news = JobTelemetry()
    for holder, silent, at_s in (("x", "dead", 100), ("y", "busy", 200)):
        detour = Detour(OUTPUT, 0, "joiner", 50, at_s, at_s + 300, about=(silent, holder))
        report = Report(
            "port-17", 1, False, held=(), runs=(), saved=(), dropped=(), detours=(detour,), errors=()
        )
        news.take(Telemetry(holder, 0, at_s, (report,), missed_contacts=()), report)
    assert [detour.arrival_s for detour in news.detours.values()] == [500]
    assert "dead" in news.missed


def test_a_product_may_come_down_at_several_stations() -> None:
    news = JobTelemetry()
    landed(news, "troll", 0, at_s=100)
    assert not news.is_all_down(since_s=0)
    landed(news, "dubai", 1, at_s=110)
    assert news.is_all_down(since_s=0)


def test_a_product_counts_only_on_fresh_word_from_two_sites_of_the_same_bytes() -> None:
    news = JobTelemetry()
    landed(news, "troll", 0, 1, at_s=100, whole=PRODUCT)
    landed(news, "dubai", 0, 1, at_s=110, whole=Delivery("ortho", {"cap": 2, "ortho": 2}, "cd", 500))
    assert news.whole_at(2, since_s=0, troubled_s=lambda _: 0) is None
    landed(news, "oregon", 0, 1, at_s=120, whole=PRODUCT)
    assert news.whole_at(2, since_s=0, troubled_s=lambda _: 0) == PRODUCT
    assert news.whole_at(2, since_s=105, troubled_s=lambda _: 0) is None
