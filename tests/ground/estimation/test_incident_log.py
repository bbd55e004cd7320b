"""Incidents whose evidence comes in an awkward order."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any

from overfly.ground.estimation.incidents import MAX_DOUBT_S, IncidentLog
from overfly.model.events.event import Event
from overfly.model.messaging.messages import MissedContact
from tests.ground.one_job import CAMERA, FLEET, MERGER, OTHER, RELAY, WITNESS, Ground, HandClock


@dataclass
class Logged:
    """A host that keeps its `incident` events."""

    clock: HandClock
    name: str = "leader"
    events: list[dict[str, Any]] = field(default_factory=list)

    def now(self) -> float:
        return self.clock.now_s

    def log(self, logged: Event) -> None:
        event, fields = logged.line()
        self.events += [fields] * (event == "incident")


class Watch(Ground):
    """Passes news to the failure detector and to the incidents, as a leader does."""

    def __init__(self) -> None:
        super().__init__()
        self.host = Logged(self.clock)
        self.incidents = IncidentLog(self.host, self.state)

    def at_tick(self, time_s: float) -> None:
        self.at(time_s)
        self.incidents.tick()

    def hears(self, node: str, boot_s: float = 0) -> None:
        heard_s = self.state.detector.heard_s(node)
        if self.state.detector.hear(node, boot_s, self.clock.now_s):
            self.incidents.review(node, heard_s)

    def misses(self, witness: str, peer: str, at_s: float, **more: Any) -> None:
        self.incidents.missed_contact(witness, miss := MissedContact(peer, at_s, **more))
        for node in self.state.detector.suspect(witness, miss):
            self.incidents.review(node, self.state.detector.heard_s(node))

    def listed(self) -> list[tuple[str, tuple[str, ...], str]]:
        return [(i.kind, i.about, i.state) for i in self.incidents.listed(100).incidents]


def test_an_outage_ends_though_an_earlier_one_of_its_node_was_found_meanwhile() -> None:
    watch = Watch()
    watch.at(1000)
    watch.hears(CAMERA)
    watch.at(3000)
    for witness in (WITNESS, OTHER):
        watch.misses(witness, CAMERA, 3000)
    for witness, at_s in ((RELAY, 500), (MERGER, 560)):
        watch.misses(witness, CAMERA, at_s)
        watch.hears(witness)
    watch.at_tick(3400)
    watch.hears(CAMERA, boot_s=3350)
    watch.at_tick(3400 + MAX_DOUBT_S)
    assert watch.listed() == [("outage", (CAMERA,), "restarted"), ("outage", (CAMERA,), "over")]


def test_the_jobs_that_an_outage_takes_over_are_logged_with_it() -> None:
    """The outage turns out to have begun sooner, which changes neither its state nor its end."""
    watch = Watch()
    watch.at(1000)
    watch.incidents.setback("plan_broken", [CAMERA], "a", 900)
    watch.at_tick(1700)
    for witness in (WITNESS, OTHER):
        watch.misses(witness, CAMERA, 1700)
    watch.at_tick(1701)
    watch.state.detector.down[CAMERA] = 950
    watch.incidents.review(CAMERA)
    watch.at_tick(1702)
    assert watch.listed() == [("outage", (CAMERA,), "open")]
    assert ["a"] in [event["jobs"] for event in watch.host.events if event["kind"] == "outage"]


def test_a_job_keeps_an_incident_though_the_outage_that_explained_its_setback_is_withdrawn() -> None:
    watch = Watch()
    watch.at(1000)
    for witness in (WITNESS, OTHER, RELAY):
        watch.misses(witness, CAMERA, 1000, linked_s=900, is_alone=True)
    for job in "abcdef":
        watch.incidents.setback("plan_broken", [CAMERA, WITNESS], job, 900)
    for peer in FLEET.names[5:8]:
        watch.misses(WITNESS, peer, 1000, linked_s=900, is_alone=True)
    assert [(i.about, i.job_count) for i in watch.incidents.listed(100).incidents] == [((WITNESS,), 6)]


def test_a_flood_of_made_up_misses_is_weighed_only_in_part_and_hides_no_other_witness() -> None:
    watch = Watch()
    watch.at(1e8)
    for number in range(60_000):
        watch.incidents.missed_contact(WITNESS, MissedContact(CAMERA, 1000 * number))
    watch.incidents.missed_contact(OTHER, MissedContact(RELAY, 1e8))
    watch.at_tick(1e8 + MAX_DOUBT_S)
    witnesses = Counter(event["evidence"][0].witness for event in watch.host.events)
    assert witnesses[WITNESS] <= 500 and witnesses[OTHER] == 1


def test_a_setback_is_logged_with_one_unexplained_incident_at_most() -> None:
    watch, nodes = Watch(), [CAMERA, RELAY, MERGER]
    watch.at(1000)
    for node in nodes:
        watch.incidents.setback("plan_broken", [node], f"on {node}", 900)
    watch.at_tick(2000)
    assert len(watch.host.events) == 3

    watch.incidents.setback("plan_broken", nodes, "a", 900)
    watch.at_tick(2030)
    watch.incidents.setback("plan_broken", nodes[::-1], "a", 900)
    for witness in (CAMERA, RELAY):
        watch.misses(witness, OTHER, 2030)
    watch.incidents.setback("plan_broken", [*nodes, OTHER], "b", 900)
    watch.at_tick(2060)
    logged = [(event["kind"], event["jobs"]) for event in watch.host.events[3:]]
    assert logged == [("unexplained", ["a"]), ("outage", ["b"])]


def test_each_piece_of_evidence_is_logged_once_however_many_jobs_follow() -> None:
    watch = Watch()
    watch.at(1000)
    for witness in (WITNESS, OTHER):
        watch.misses(witness, CAMERA, 1000)
    for number in range(100):
        watch.incidents.setback("plan_broken", [CAMERA], f"job {number}", 900)
        watch.at_tick(1001 + number)
    [incident] = watch.incidents.listed(100).incidents
    logged = [failure for event in watch.host.events for failure in event["evidence"]]
    assert (len(watch.host.events), len(incident.evidence)) == (100, 6)
    assert Counter(logged) == Counter(incident.evidence)
