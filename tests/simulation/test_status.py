"""The fleet's status, a dead host's incident, and the logbooks, in a simulated fleet that is spread over hosts."""

from pathlib import Path

import msgspec
import pytest

from overfly.ground.site import SiteCore
from overfly.model.future import spawn
from overfly.model.operations.incident import Incident, Incidents
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.use import Use
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.workloads.faults import Fault
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer


class Cluster:
    """Each station has a host of its name. Every third satellite is on `odd`, and the others are on `even`."""

    def __init__(self, folder: Path) -> None:
        self.stage = Stage(folder, chain(deadline_s=30_000))
        self.stage.until("booked")
        fleet = self.stage.world.fleet
        self.host_of = {it.name: "even" if i % 3 else "odd" for i, it in enumerate(fleet.satellites)}
        self.host_of |= {station.name: station.name for station in fleet.stations}
        self.odd = tuple(node for node, host in self.host_of.items() if host == "odd")
        self.sites: dict[str, SiteCore] = {site: self.stage.world.machines[site].core for site in fleet.sites}
        for core in self.sites.values():
            core.hosts.place(self.host_of, (), "1.0")
        self.asked = next(core for site, core in self.sites.items() if site != self.stage.leader())
        self.boot_s = dict.fromkeys(self.host_of.values(), 0.0)
        """That of each host that lives."""
        self.limit_s = FROZEN_WALL_S * self.asked.host.speed

    def run(self, for_s: float) -> None:
        until_s, callers = self.stage.now_s + for_s, {host: node for node, host in self.host_of.items()}
        while self.stage.now_s < until_s:
            for core in self.sites.values():
                for host, boot_s in self.boot_s.items():
                    core.hosts.hear(callers[host], "1.0", boot_s)
            self.stage.run(min(self.limit_s / 2, for_s))

    def incidents(self, node: str | None = None, limit: int = 500) -> tuple[Incident, ...]:
        body = answer(self.stage, self.asked.operators.incidents(limit, node, None)).body
        return msgspec.json.decode(body, type=Incidents).incidents


def test_a_dead_host_is_one_incident_while_it_is_down_and_afterwards(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    cluster.run(60)
    stage, odd = cluster.stage, cluster.odd
    for node in odd:
        stage.inject(Fault(stage.now_s + 1, "reboot", node, for_s=cluster.limit_s + 2400))
    del cluster.boot_s["odd"]
    cluster.run(cluster.limit_s + 2300)
    assert sum(it.kind == "outage" for it in stage.incidents()) > 3
    (incident,) = (it for it in cluster.incidents() if set(it.about) & set(odd))
    assert (incident.host, incident.state, incident.about) == ("odd", "open", odd)
    assert incident.failures["missed_contact"] > 3 and cluster.incidents(odd[0], limit=1) == (incident,)
    hosts = {host.name: host for host in answer(stage, cluster.asked.status.status()).hosts}
    assert [name for name, host in hosts.items() if host.is_silent] == ["odd"]
    assert 3 < len(hosts["odd"].down) <= len(odd) and hosts["odd"].release == "1.0"

    cluster.run(100)
    cluster.boot_s["odd"] = stage.now_s
    cluster.run(1800)
    (ended,) = (it for it in cluster.incidents() if it.kind.endswith("outage") and set(it.about) & set(odd))
    assert (ended.id, ended.state) == (incident.id, "restarted")


def test_satellites_that_fail_on_a_host_that_lives_have_their_own_incidents(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    for node in cluster.odd:
        cluster.stage.strike("dropout", node)
    cluster.run(cluster.limit_s + 2400)
    assert {it.host for it in cluster.incidents()} == {""} and len(cluster.incidents()) > 3


def test_the_status_adds_up_all_logbooks_and_names_the_sites_that_it_lacks(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    stage, asked = cluster.stage, cluster.asked
    leader = cluster.sites[stage.leader()]
    stage.until("captured")
    leader.sample_use()
    for count, core in enumerate((asked, leader), 1):
        for _ in range(count):
            core.logbook.note_refusal(stage.now_s + count, "cameras", f"said by {core.host.name}")
    status = answer(stage, asked.status.status())
    assert [(it.count, it.reason) for it in status.refusals] == [(3, f"said by {stage.leader()}")]
    assert all(0 < status.use[kind].mean < status.use[kind].busiest for kind in ("processors", "stores"))
    assert status.use["cameras"] == Use(0, 0) and status.binds is None

    stage.strike("dropout", lost := stage.leader())
    stage.run(cluster.limit_s)
    status = answer(stage, asked.status.status())
    assert status.unread_sites == (lost,) and [it.count for it in status.refusals] == [1]
    assert "does not hear it" in next(site.not_ready for site in status.sites if site.name == lost)
    extract = answer(stage, spawn(asked.status.extract(0, stage.now_s, with_outages=False)))
    assert extract.unread_sites == (lost,) and extract.use == {}


@pytest.mark.parametrize("name", ["odd", "host:odd", "s-00[0-3]"])
def test_an_outage_takes_a_host_or_a_pattern(tmp_path: Path, name: str) -> None:
    cluster = Cluster(tmp_path)
    stage, operators = cluster.stage, cluster.asked.operators
    meant = cluster.odd if "odd" in name else ("s-000", "s-001", "s-002", "s-003")
    assert answer(stage, operators.announce(PlannedOutage(name, 10**6, 60))).code == 201
    assert answer(stage, operators.announce(PlannedOutage("nothing*", 10**6, 60))).code == 422
    assert {outage.node for outage in answer(stage, operators.outages()).outages} == set(meant)
    assert answer(stage, operators.withdraw(meant[0], None)).code == 200
    assert [answer(stage, operators.withdraw(name, 10**6)).code for _ in range(2)] == [200, 404]
    assert answer(stage, operators.outages()).outages == ()
