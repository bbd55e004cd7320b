"""How much room one plan has booked on each satellite. This reads the plan alone, and needs no ledger."""

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Plan
from overfly.resources.ledger import reserved_mb


def booked_room_mb(plan: Plan, fleet: Fleet) -> dict[str, int]:
    """A plan reserves more than its outputs' declared sizes, if such outputs have turned out larger before."""
    reserved = reserved_mb(fleet, plan.reservations)
    return {node: max(mb, int(reserved.get(node, 0))) for node, mb in plan.room_mb(fleet).items()}
