"""What the ground makes of reports that are lost, repeated or overtaken."""

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import Detour, Holding, Report, Telemetry
from tests.ground.one_job import Ground

OUTPUT = Output("port-17", "ortho", 1)


def holds(telemetry: JobTelemetry, *pieces: int, at_s: float) -> bool:
    report = Report(
        "port-17", 1, True, (Holding(OUTPUT, pieces),), runs=(), saved=(), dropped=(), detours=(), errors=()
    )
    return telemetry.add(Telemetry("x", 0, at_s, (report,), missed_contacts=()), report)


def test_the_latest_report_is_the_whole_truth() -> None:
    telemetry = JobTelemetry(Holders(Ground().state))
    assert holds(telemetry, 0, 1, at_s=100)
    assert holds(telemetry, 1, at_s=300)
    assert not holds(telemetry, 0, 1, at_s=200)
    assert telemetry.holders.has_what("x") == {OUTPUT: {1: 100}}


def test_a_second_detour_replaces_the_first_but_not_its_cause() -> None:
    telemetry = JobTelemetry(Holders(Ground().state))
    for holder, silent, at_s in (("x", "dead", 100), ("y", "busy", 200)):
        detour = Detour(OUTPUT, 0, "aggregator", 50, at_s, at_s + 300, about=(silent, holder))
        report = Report(
            "port-17", 1, False, held=(), runs=(), saved=(), dropped=(), detours=(detour,), errors=()
        )
        telemetry.add(Telemetry(holder, 0, at_s, (report,), missed_contacts=()), report)
    assert [detour.arrival_s for detour in telemetry.detours.values()] == [500]
    assert "dead" in telemetry.missed
