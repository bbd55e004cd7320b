"""Logs what sets one job back, at the moment when ground control notices it.

Every entry starts from something that the job has lost: a booked slot, a copy of its data, or time on the ground.
It names the nodes that the lost thing depended on. The ground often cannot tell which of them failed, since a silent
link has two ends, so innocent nodes may stand beside the faulty one. But trouble at a node is never by itself
a reason to name a job, and neither is a missed deadline.
"""

from collections.abc import Collection

from overfly.ground.control.belief import Belief
from overfly.ground.control.news import News
from overfly.ground.control.office import Office
from overfly.ground.records.schema import Live
from overfly.model.job import JobRecord

SLIP_S = 40
"""A shorter delay fits within the margin that every first plan keeps before its deadline."""
SLIP_WALL_S = 0.3
"""Computers and networks on the ground may take this long when nothing is wrong."""
SAFE_MARGIN_S = 300
"""A plan that delivers this long before the deadline meets it, unless something else goes wrong."""


class Setbacks:
    def __init__(self, office: Office, news: News, record: JobRecord) -> None:
        self._office = office
        self._host = office.host
        self._news = news
        self._key = record.key
        self.latest = record.setback
        """The words by which the job's record points to its latest entry."""
        self._logged: set[tuple[int, str, frozenset[str]]] = set()
        self._frozen_s = self._host.frozen_s
        self._down_since_s: float | None = None

    def log(self, kind: str, about: Collection[str], live: Live) -> None:
        """Log an entry, unless the same has been logged of this revision of the plan."""
        entry = live.plan.revision, kind, frozenset(about)
        if entry not in self._logged:
            self._logged.add(entry)
            self._office.logbook.conclude(kind, sorted(about), [self._key])
            nodes = ", ".join(sorted(about)) or "no known node"
            self.latest = f"{kind} about {nodes}, logged by {self._host.name} at {self._host.now():.0f} s"

    def causes(self, belief: Belief, live: Live) -> set[str]:
        """The nodes behind the parts of the plan that have broken, and behind the contacts that pieces have missed."""
        office, missed = self._office, self._news.missed
        since_s = live.chapters[0].at_s
        about = belief.blamed | (missed & office.troubled_since(frozenset(missed), since_s)) or set(missed)
        if any(map(office.fleet.is_station, about)):
            about.add(self._host.name)  # It may be this site that was cut off from that station.
        return about

    def notice_slip(self, belief: Belief, live: Live) -> None:
        """Log a delay that is too short to be worth a repair."""
        if belief.delivery_s > live.plan.delivery_s + SLIP_S and (about := self.causes(belief, live)):
            self.log("plan_slipped", about, live)

    def notice_late_admission(self, record: JobRecord, live: Live) -> None:
        """Log the sites that may have kept the client waiting, if the plan does not make up for that time."""
        if live.held_up_by and live.plan.delivery_s + SAFE_MARGIN_S > record.due_s - live.unseen_s:
            self.log("admission_held_up", live.held_up_by, live)

    def notice_wait_on_ground(self, live: Live, *, is_down: bool) -> None:
        """Log a product that has come down and is kept waiting, by its depots or for want of a leader."""
        office, now_s, planned_s = self._office, self._host.now(), live.plan.delivery_s
        was_frozen, self._frozen_s = self._host.frozen_s > self._frozen_s, self._host.frozen_s
        if not is_down:
            self._down_since_s = None
            return
        if self._down_since_s is None:
            # A leader that was away cannot tell when it came, and goes by the plan.
            was_away = was_frozen or office.since_s > planned_s
            self._down_since_s = planned_s if was_away else now_s
        if now_s > max(self._down_since_s, planned_s) + max(SLIP_S, office.wall(SLIP_WALL_S)):
            stations = frozenset((*self._news.landed, *office.roll.depots(self._key)[:2], self._host.name))
            self.log("delivery_held_up", stations | office.troubled_since(stations, planned_s), live)

    def notice_wait_for_log(self, record: JobRecord, live: Live) -> None:
        """Log the sites that stopped between accepting the product and saying so, since clients had to wait too."""
        office, accepted_s = self._office, record.ended_s or 0
        if self._host.now() > accepted_s + max(SLIP_S, office.wall(SLIP_WALL_S)):
            about = office.troubled_since(frozenset(), accepted_s) | {self._host.name}
            self.log("delivery_held_up", about, live)
