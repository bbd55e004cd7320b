"""Works out whom a partition cut off from the leader, and for how long after its end no site led."""

from overfly.audit.context import Audit
from overfly.audit.outages import Outage


def cut_off_unlisted(audit: Audit, partition: Outage, by_s: float) -> frozenset[str]:
    """Return the stations that `partition` does not list, if it had cut them off from a leader by `by_s`."""
    elections, until_s = audit.record.elections, min(partition.end_s, by_s)
    leaders = [one.node for one in elections if one.t <= partition.begin_s][-1:]
    leaders += (one.node for one in elections if partition.begin_s < one.t <= until_s)
    return frozenset(
        station
        for leader in leaders
        for station in audit.stations.difference(partition.nodes)
        if partition.blocks(leader, station) or partition.blocks(station, leader)
    )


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
