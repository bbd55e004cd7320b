"""Telemetry as it passes through the sequencer, which weighs what a node says of itself but reads no report."""

from msgspec.structs import replace

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.messages import Telemetry
from overfly.model.messaging.vetting import check_telemetry, require


class Divided(Extensible, frozen=True, array_like=True):
    """One message of telemetry that has been vetted."""

    telemetry: Telemetry
    """It comes without its reports."""
    reports: tuple[tuple[str, bytes], ...]
    """Each job's key, and the bytes for its shard: see `with_one_report`."""

    @classmethod
    def of(cls, whole: Telemetry) -> "Divided":
        node, boot_s, at_s = whole.node, whole.boot_s, whole.at_s
        reports = (
            (report.job, codec.encode_bare(Telemetry(node, boot_s, at_s, (report,), (), lags=whole.lags)))
            for report in whole.reports
        )
        return cls(replace(whole, reports=()), tuple(reports))


def check_downlinked(fleet: Fleet, telemetry: Telemetry, now_s: float) -> None:
    """Raise `Implausible` unless a satellite's telemetry can be true."""
    require(not fleet.has_retired(telemetry.node, now_s), "it has retired")
    check_telemetry(fleet, telemetry, now_s)


def with_one_report(encoded: bytes) -> Telemetry:
    """Decode a report, which comes with its sender's name, its times and whether it lags, and with nothing else."""
    return codec.decode_bare(encoded, Telemetry)
