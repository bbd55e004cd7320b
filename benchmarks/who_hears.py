"""Counts, in a simulation, how much of the fleet's traffic reaches the leader.

python -m benchmarks.who_hears FLEET WORKLOAD --faults FAULTS
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from overfly.dtn.agent import Agent
from overfly.ground.jobs.controller import Case
from overfly.ground.network.messages import Message, StationReport
from overfly.ground.site import SiteCore
from overfly.model.bundles import Bundle
from overfly.model.messages import Report, Telemetry
from overfly.simulation.run import simulate
from overfly.traffic.scenario import Scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--faults", type=Path)
    args = parser.parse_args()
    crossings: dict[str, Counter[str]] = defaultdict(Counter)
    at_leader: Counter[str] = Counter()
    leaders: Counter[str] = Counter()
    said: dict[tuple[str, str], object] = {}
    receive, handle, reported = Agent.receive, SiteCore.handle, Case.reported

    def count_news(kind: str, node: str, job: str, state: object) -> None:
        at_leader[f"{kind} that says nothing new"] += said.get((node, job)) == state
        said[node, job] = state

    def count_bundle(agent: Agent, peer: str, bundle: Bundle) -> None:
        crossings[type(bundle).__name__][agent.host.name] += 1
        receive(agent, peer, bundle)

    def count_note(site: SiteCore, note: Message) -> None:
        if site.leads:
            leaders[site.host.name] += 1
            at_leader[type(note).__name__] += 1
            if isinstance(note, StationReport):
                count_news("Landed", note.station, note.job, note.arrivals)
        handle(site, note)

    def count_report(case: Case, telemetry: Telemetry, report: Report) -> None:
        at_leader["Report"] += 1
        count_news("Report", telemetry.node, report.job, report)
        reported(case, telemetry, report)

    with (
        TemporaryDirectory() as out,
        patch.object(Agent, "receive", count_bundle),
        patch.object(SiteCore, "heed", count_note),
        patch.object(Case, "reported", count_report),
    ):
        jobs = simulate(Scenario(args.fleet, args.workload, args.faults, Path(out) / "record"), 0).jobs
    leader = leaders.most_common(1)[0][0]
    print(
        f"{jobs} jobs. Bundles received over contacts: in all, by the leader's station, by the busiest node"
    )
    for kind, by_node in sorted(crossings.items()):
        total, (busiest, most) = by_node.total(), by_node.most_common(1)[0]
        print(f"{kind:16}{total:10}{by_node[leader] / total:8.2%}{most / total:8.2%} {busiest}")
    print("At the leader: in all, and for each job")
    for kind, count in sorted(at_leader.items()):
        print(f"{kind:32}{count:10}{count / jobs:8.1f}")


if __name__ == "__main__":
    main()
