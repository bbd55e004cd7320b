"""Checks that a node has no contact and holds no data before it has joined the fleet, or after it has retired."""

from overfly.audit.context import Audit
from overfly.audit.holdings import Holding
from overfly.audit.outages import NO_CONTACT
from overfly.audit.verdict import Rule


def check_contacts_in_service(audit: Audit) -> None:
    fleet = audit.fleet
    for contact in audit.record.contacts if fleet.joined or fleet.retired else ():
        for node in (contact.a, contact.b):
            if not (fleet.serves(node, contact.start_s) and fleet.serves(node, contact.end_s)):
                audit.flag(Rule.CONTACT, f"{contact}: {node} is not in the fleet at that time")
            elif node in fleet.joined and contact.added_s is None:
                audit.flag(Rule.CONTACT, f"{contact} needs an `added_s`, since {node} has joined later")


def check_holding_in_service(audit: Audit, job: str, holding: Holding) -> None:
    node, fleet = holding.node, audit.fleet
    if not fleet.serves(node, holding.from_s):
        audit.flag(
            Rule.STORAGE, f"job {job}: {node} stores a piece at {holding.from_s:.1f} s, out of service"
        )
    elif fleet.has_retired(node, min(holding.until_s, audit.record.end_s)) and not was_given_up(audit, node):
        audit.flag(
            Rule.STORAGE, f"job {job}: {node} retires at {fleet.retired[node]:.1f} s, and still has a piece"
        )


def came_back_in_retirement(audit: Audit, holding: Holding) -> bool:
    """Return whether a retired node found the piece as it started on an old disk. No word can reach it any more."""
    node, outages = holding.node, audit.outages
    if not (holding.was_found and audit.fleet.has_retired(node, holding.from_s)):
        return False
    life = outages.life(node, holding.from_s)
    has_just_started = outages.life(node, holding.from_s - audit.tolerance.store_s) < life
    death = outages.death(node, life - 1) if has_just_started else None
    return death is not None and death[1] == "rollback"


def was_given_up(audit: Audit, node: str) -> bool:
    """Return whether an operator gave up a node's data while a fault kept it silent.

    A node that can be reached must be drained.
    """
    words_s = [commit.t for commit in audit.record.commits if node in commit.given_up]
    return any(
        audit.outages.during(node, t - audit.tolerance.act_s, t, NO_CONTACT | {"isolate"}) for t in words_s
    )
