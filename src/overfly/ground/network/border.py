"""Decides whether a station takes in a message from another: who may say what, and what can be true at all.

The sender is whom its certificate names, and what it may send follows from its place in the fleet file.

- A message that names its sender must name the real one.
- A control site may send anything. Any other station may send only the kinds that are listed here, so a new kind is
  for control sites alone until it is listed.
- An answer counts only from the station that was asked. `StationCore.awaits` says who that was.
"""

from overfly.ground.network import messages as msg
from overfly.model.codec import UnknownKind
from overfly.model.fleets.fleet import Fleet
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inputs.fields import is_name
from overfly.model.messaging import vetting
from overfly.model.messaging.messages import Holding
from overfly.model.messaging.vetting import Implausible, require

_FROM_ANY_STATION = (
    msg.Heartbeat,
    msg.Downlinked,
    msg.KeepPreview,
    msg.StationTelemetry,
    msg.MissedPass,
    msg.Alarm,
    msg.StationReport,
    msg.Forward,
    msg.Offer,
    msg.OfferLone,
    msg.FetchLone,
    msg.Keeping,
    msg.ReplicateProduct,
    msg.AskBudgets,
    msg.AskRemoved,
    msg.AskTurn,
    msg.TurnAnswer,
    msg.SlotLost,
    msg.LinePiece,
    msg.LineSignal,
    msg.Reply,
)


def vetted(fleet: Fleet, sender: str, encoded: bytes, now_s: float) -> msg.Message:
    """Decode a message from `sender`. Raise `Implausible` if it may not send that, or if it cannot be true.

    A message of a later release's kind raises `UnknownKind`.
    """
    try:
        message: msg.Message = msg.decode(encoded)
    except UnknownKind:
        raise
    except UNDECODABLE:
        raise Implausible("its message cannot be read") from None
    require(_stated_sender(message, sender) == sender, "it writes in another's name")
    if sender not in fleet.sites:
        require(fleet.is_station(sender) and not fleet.has_retired(sender, now_s), "it is not in the fleet")
        _check_rights(message, sender)
        _check_content(fleet, sender, message, now_s)
    return message


def _stated_sender(message: msg.Message, otherwise: str) -> str:
    if isinstance(message, msg.Request):
        return message.caller
    if isinstance(message, msg.StationTelemetry):
        return message.telemetry.node
    return getattr(message, "station", otherwise)


def _check_rights(message: msg.Message, sender: str) -> None:
    if not isinstance(message, _FROM_ANY_STATION):
        raise Implausible(f"only a control site may send {type(message).__name__}")
    match message:
        case msg.Heartbeat():
            leads = message.term or message.claim or message.heard_claim or message.down or message.suspicions
            require(not leads, "only a control site may lead")
        case msg.Alarm():
            is_own = (message.kind, message.about, message.jobs) == ("damaged", [sender], [])
            require(is_own, "it may raise an alarm only about its own disk")
        case msg.StationReport():
            confirms = any(arrival.whole for arrival in message.arrivals)
            require(not confirms, "only a control site may confirm a product")


def _check_content(fleet: Fleet, sender: str, message: msg.Message, now_s: float) -> None:
    match message:
        case msg.Heartbeat():
            vetting.check_times(message.boot_s)
            vetting.check_times(message.linked_s, or_never=True)
            vetting.check_unbacked(message.unbacked)
        case msg.StationTelemetry():
            vetting.check_telemetry(fleet, message.telemetry, now_s)
        case msg.MissedPass():
            vetting.check_miss(fleet, sender, message.missed_contact, now_s)
        case msg.Alarm():
            vetting.check_past(now_s, message.at_s)
        case msg.StationReport():
            _check_report(message, now_s)
        case msg.Forward():
            vetting.check_piece(message.piece)
        case msg.LinePiece():
            vetting.check_piece(message.piece)
            vetting.check_source_route(fleet, message.source_route)
        case msg.Offer() | msg.OfferLone() | msg.FetchLone():
            vetting.check_holding(Holding(message.output, message.pieces))
        case msg.Keeping():
            vetting.check_holding(Holding(message.output, message.pieces))
            vetting.check_past(now_s, message.at_s)
        case msg.ReplicateProduct():
            require(is_name(message.key), "a job has no valid name")
            vetting.check_delivery(message.delivery)
        case msg.AskRemoved():
            require(len(message.jobs) <= msg.MAX_ASKED, "it asks about too many jobs")
            require(all(is_name(job.key) for job in message.jobs), "a job has no valid name")
        case msg.AskTurn():
            _check_turn(message, now_s)
        case msg.TurnAnswer():
            vetting.check_past(now_s, message.until_s)
            require(message.taken_for is None, "only a control site may keep a product's copy")
        case msg.SlotLost():
            require(is_name(message.job), "a job has no valid name")
            vetting.check_times(message.start_s)
        case msg.Reply():
            vetting.check_times(message.answer.queued_s)


def _check_report(report: msg.StationReport, now_s: float) -> None:
    require(is_name(report.job), "a job has no valid name")
    vetting.check_past(now_s, report.at_s)
    vetting.check_times(report.repeat_wall_s)
    for holding in (*report.spares, *(Holding(a.output, a.pieces) for a in report.arrivals)):
        vetting.check_holding(holding)
    for arrival in report.arrivals:
        vetting.check_counts(arrival.count)


def _check_turn(asked: msg.AskTurn, now_s: float) -> None:
    vetting.check_past(now_s, asked.start_s)
    require(0 <= asked.duration_s <= msg.TURN_S, "no turn lasts so long")
    require(0 <= asked.later_s <= vetting.LONGEST_S, "a time is out of range")
    if asked.slot:
        vetting.check_times(asked.slot.start_s, asked.slot.end_s, asked.slot.issued_s)
    require(asked.replaces is None, "only a control site may replace a product's copy")
    if asked.oversize:
        vetting.check_output(asked.oversize)
