"""Works out for how long after its end a partition left ground control without a leader."""

from overfly.audit.context import Audit
from overfly.audit.outages import Outage


def led_again_s(audit: Audit, partition: Outage) -> float:
    """Return when the leader that `partition` deposed had a successor, if that was after its end. Else return its end.

    It must have cut the leader off from most sites. The next election must come within the time for a recovery, and
    before any other fault of that leader.
    """
    elections, sites = audit.record.elections, audit.fleet.sites
    leader = next((one.node for one in reversed(elections) if one.t <= partition.begin_s), None)
    elected_s = next((one.t for one in elections if one.t > partition.begin_s), partition.end_s)
    if leader is None or not partition.end_s < elected_s <= partition.end_s + audit.tolerance.recovery_s:
        return partition.end_s
    on_its_side = sum((site in partition.nodes) == (leader in partition.nodes) for site in sites)
    faults = audit.outages.causes([leader], elected_s)
    is_the_cause = 2 * on_its_side <= len(sites) and all(one.begin_s <= partition.end_s for _, one in faults)
    return elected_s if is_the_cause else partition.end_s
