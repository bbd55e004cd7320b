"""Checks that what another node has sent can be true of this fleet, before any core sees it.

Decoding checks only types. A name that is no node's, a time that is no number, or a piece that is not among its
output's would raise an exception far from here, and again after each restart if it had been stored.

These checks know nothing of jobs. `ground/jobs/credence.py` holds a report against its job.
"""

import math
from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import astuple

from overfly.model.codec import Extensible, encode_bare
from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.inputs.fields import is_name
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.job_format import MAX_SIZE_MB, MAX_STEPS
from overfly.model.jobs.plan import Output, Route
from overfly.model.messaging.bundles import SEAL_BYTES, Piece, SourceRoute
from overfly.model.messaging.messages import Detour, Holding, MissedContact, Report, Telemetry, Unbacked

AHEAD_S = 3600
"""How far ahead of the receiver's clock something may be said to have happened. Honest clocks differ by far less."""
LONGEST_S = 2.0**31
"""No finite time is further from the epoch than this, which is 68 years."""
LARGEST_COUNT = 2**31
MAX_HOPS = 500
"""No route has more hops, and none avoids more nodes. Honest ones have a few, and relays keep them in memory."""
STOP_BYTES = 250
"""The most that a hop, or a node to avoid, takes in a label."""
_OTHER_BYTES = 1000
"""The most that the rest of a label takes, with any fields that this release does not know."""
_PROOF_BYTES = 2000
"""This is enough for a piece among `LARGEST_COUNT`, of an output among `MAX_STEPS`."""
_PEER_OF = attrgetter("to")


class Implausible(Exception):
    """A message says something that no honest node would. The text says what."""


class UnknownName(Implausible):
    """A message names no known node. A node that lacks the latest version of the fleet cannot tell if that is wrong."""


def require(is_true: object, otherwise: str) -> None:
    if not is_true:
        raise Implausible(otherwise)


def check_nodes(fleet: Fleet, names: Iterable[str], *, or_ground: bool = False) -> None:
    for name in names:
        if name not in fleet.index and not (or_ground and name == GROUND):
            raise UnknownName(f"no node is called {name[:80]!r}")


def check_times(*times_s: float | None, or_never: bool = False) -> None:
    """Check that each time is within reason, or is not given. With `or_never`, it may also be infinite."""
    for time_s in times_s:
        if not (time_s is None or abs(time_s) <= LONGEST_S or (or_never and math.isinf(time_s))):
            raise Implausible("a time is not a number" if math.isnan(time_s) else "a time is out of range")


def check_past(now_s: float, *times_s: float | None) -> None:
    """Check the times of things that are said to have happened."""
    check_times(*times_s)
    require(all(t is None or t <= now_s + AHEAD_S for t in times_s), "it tells of what has not happened yet")


def check_counts(*counts: int) -> None:
    require(all(0 <= count < LARGEST_COUNT for count in counts), "a number is out of range")


def check_output(output: Output) -> None:
    require(is_name(output.job) and is_name(output.step), "a job or a step has no valid name")
    require(0 <= output.attempt < 2**63 and 0 <= output.era < 2**63, "a number is out of range")


def check_holding(holding: Holding) -> None:
    check_output(holding.output)
    check_counts(*holding.pieces)


def check_route(route: Route, avoid: tuple[str, ...]) -> None:
    require(max(len(route), len(avoid)) <= MAX_HOPS, "the route is too long")
    for hop in route:
        if not abs(hop.opens_s) + abs(hop.start_s) + abs(hop.end_s) + abs(hop.booked_until_s) <= LONGEST_S:
            check_times(hop.opens_s, hop.start_s, hop.end_s, hop.booked_until_s)


def check_source_route(fleet: Fleet, source_route: SourceRoute) -> None:
    check_route(source_route.route, source_route.avoid)
    check_times(source_route.needed_s, or_never=True)
    check_times(source_route.issued_s)
    check_counts(source_route.detours)
    require(source_route.route, "the route is empty")
    check_size(source_route, STOP_BYTES * (len(source_route.route) + len(source_route.avoid)))
    check_nodes(fleet, (source_route.origin, source_route.destination, *source_route.avoid), or_ground=True)
    check_nodes(fleet, map(_PEER_OF, source_route.route))


def check_size(label: Extensible, known_bytes: int) -> None:
    """Limit a later release's fields, which a holder keeps unread and does not charge to their sender."""
    require(len(encode_bare(label)) <= known_bytes + _OTHER_BYTES, "its unknown fields are too long")


def check_piece(piece: Piece) -> None:
    if not (0 <= piece.index < piece.count and 0 <= piece.output_mb <= MAX_SIZE_MB):
        raise Implausible(f"there is no piece {piece.index} of {piece.count} in {piece.output_mb} MB")
    check_output(piece.output)
    check_times(piece.expires_s, or_never=True)
    check_counts(piece.count)
    require(piece.fragments > 0 and piece.count % piece.fragments == 0, "the fragments make no whole pieces")
    require(0 <= piece.output_bytes < 2**63, "a size is out of range")
    require(0 <= piece.crc32c < 2**32, "a number is out of range")
    require(
        piece.proof is None or sum(map(len, astuple(piece.proof)[:6])) <= _PROOF_BYTES, "a proof is too long"
    )
    require(len(piece.seal) <= SEAL_BYTES, "a seal is too long")
    _check_lineage(piece.lineage, piece.output.step)
    require(piece.lineage[piece.output.step] == piece.output.attempt, "the lineage is another attempt's")
    check_size(piece, len(encode_bare((piece.output.job, piece.output.step, piece.lineage))) + _PROOF_BYTES)


def check_delivery(delivery: Delivery) -> None:
    _check_lineage(delivery.attempts, delivery.step)
    require(0 <= delivery.size_mb <= MAX_SIZE_MB, "a size is out of range")
    if delivery.parts is not None:
        require(0 < delivery.parts.count < LARGEST_COUNT, "a number is out of range")


def check_miss(fleet: Fleet, witness: str, miss: MissedContact, now_s: float) -> None:
    check_nodes(fleet, (miss.peer,))
    require(miss.peer != witness, "it has missed a contact with itself")
    check_past(now_s, miss.at_s, miss.linked_s)
    check_times(miss.cut_until_s)
    if fleet.is_station(witness):
        require(not fleet.is_station(miss.peer), "stations have no contacts with each other")
    if not fleet.is_station(miss.peer):
        # The peer gets no work until the contact's end. No station sees a satellite for longer than a day.
        longest_s = 86_400 if fleet.is_station(witness) else fleet.crosslink.max_window_s
        require(miss.cut_until_s <= miss.at_s + longest_s + AHEAD_S, "no contact lasts so long")


def check_unbacked(unbacked: Unbacked | None) -> None:
    if unbacked:
        check_counts(unbacked.pieces)
        check_times(unbacked.for_s)


def check_telemetry(fleet: Fleet, telemetry: Telemetry, now_s: float) -> None:
    check_nodes(fleet, (telemetry.node,))
    check_past(now_s, telemetry.boot_s, telemetry.at_s, telemetry.damaged_s)
    for miss in telemetry.missed_contacts:
        check_miss(fleet, telemetry.node, miss, now_s)
    for report in telemetry.reports:
        _check_report(fleet, report, now_s)
    require(all(map(is_name, telemetry.stored_mb | telemetry.found_mb)), "a job has no valid name")
    _check_amounts(*telemetry.stored_mb.values(), *telemetry.found_mb.values(), *telemetry.coming_mb.values())
    if telemetry.lone:
        require(not fleet.is_station(telemetry.node), "a station borrows no room")
        _check_amounts(telemetry.lone.borrowed_mb, telemetry.lone.wanted_mb)
    check_unbacked(telemetry.unbacked)
    require(abs(telemetry.charge_wh or 0) <= MAX_SIZE_MB, "a charge is out of range")
    require(all(step.op in fleet.ops for step in telemetry.steps), "it has measured an unknown operation")
    _check_amounts(telemetry.lag_s or 0, *(link.rate for link in telemetry.links))
    _check_amounts(*(factor for step in telemetry.steps for factor in (step.time, step.size)))


def _check_report(fleet: Fleet, report: Report, now_s: float) -> None:
    require(is_name(report.job), "a job has no valid name")
    require(0 <= report.revision < 2**63 and 0 <= report.era < 2**63, "a number is out of range")
    for holding in (*report.held, *report.backing, *report.strays, *report.handed_over):
        check_holding(holding)
    for detour in report.detours:
        _check_detour(fleet, detour, now_s)
    check_times(*(run.end_s for run in report.runs))
    check_times(*(run.start_s for run in report.runs if run.start_s is not None))
    check_times(*(run.end_s for run in report.behind), *(s.arrival_s for s in report.sending), or_never=True)
    check_counts(*(sending.piece for sending in report.sending))
    _check_amounts(*report.oversize_mb.values(), *report.cut_short_s.values())
    require(all(0 <= percent <= 100 for _, percent in report.cloudy), "a share of cloud is out of range")


def _check_detour(fleet: Fleet, detour: Detour, now_s: float) -> None:
    check_nodes(fleet, (detour.destination, *detour.about), or_ground=True)
    require(detour.about, "a detour has no holder")
    check_past(now_s, detour.at_s)
    check_times(detour.issued_s, detour.arrival_s, detour.leaves_s)
    check_counts(detour.piece)


def _check_lineage(lineage: dict[str, int], step: str) -> None:
    require(len(lineage) <= MAX_STEPS, "the lineage has more steps than any job")
    require(step in lineage, "the lineage lacks the output's own step")
    require(all(0 <= attempt < 2**63 for attempt in lineage.values()), "a number is out of range")


def _check_amounts(*amounts: float) -> None:
    require(all(0 <= amount <= 1000 * MAX_SIZE_MB for amount in amounts), "an amount is out of range")
