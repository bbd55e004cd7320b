"""A cluster's bound and throttle, with hosts that lag as a test says and jobs that each take the same time."""

from itertools import count
from types import SimpleNamespace

from overfly.ground.estimation.stores import StoreReports
from overfly.ground.network.stations import Unread
from overfly.ground.records.schema import BOUND
from overfly.ground.sequencer.admission.bound import LOOK_S, Bound
from overfly.ground.sequencer.admission.strain import StrainGauge
from overfly.ground.sequencer.booking.throttle import Throttle
from overfly.ground.term import Term
from overfly.model.future import spawn
from overfly.model.jobs.history import Revision
from overfly.model.messaging.messages import Telemetry
from overfly.model.policy import Policy
from overfly.simulation.timeline import Timeline

SATELLITES, LIFE_S, SPEED = 100, 2400, 40
POLICY = Policy()


class Cluster:
    def __init__(self, *, is_in_cluster: bool = True) -> None:
        self.clock = Timeline()
        self.host = SimpleNamespace(now=self.clock.now, at=self.clock.at, is_in_cluster=is_in_cluster)
        self.shard = SimpleNamespace(behind_wall_s=0)
        self.jobs: dict[str, SimpleNamespace] = {}
        self.records: dict[str, bytes] = {}
        self.served: list[float | str] = []
        """The deadline of each repair that has had a turn, and "new" for each new job."""
        self._keys = map(str, count())
        self.elect()

    def elect(self) -> None:
        """Begin a term, which knows only the jobs and the records."""
        self.state = state = SimpleNamespace(
            fleet=SimpleNamespace(policy=POLICY, satellites=range(SATELLITES)),
            term=Term(self.clock.now_s),
            now_s=self.clock.now_s,
            slow_share=0,
            is_too_slow=False,
            stores=StoreReports(),
            stream_lag_s=0,
            unread=lambda: Unread(0, 0),
            wall=lambda wall_s: SPEED * wall_s,
        )
        self.throttle = Throttle(self.host, state)
        self.bound = Bound(self.host, state, self, self.jobs, StrainGauge(state, [self.shard]), self.throttle)
        self.bound.recover(SimpleNamespace(value=self.records[BOUND]) if self.records else None)
        state.term.keep(self.bound.watch)

    def lose_leader(self, for_s: float) -> None:
        self.state.term.resign()
        self.clock.run_until(self.clock.now_s + for_s)
        self.elect()

    async def write_in_order(self, put: dict[str, bytes], delete: tuple[str, ...]) -> None:
        self.records = {key: value for key, value in (self.records | put).items() if key not in delete}

    def play(
        self,
        for_s: float,
        *,
        new_jobs: int = 0,
        is_urgent: bool = False,
        slow_share: float = 0,
        lagging: int = 0,
        is_behind: bool = False,
        deliveries: int | None = None,
    ) -> list[float | str]:
        """Have `new_jobs` ask after every look, and return who is served. At most `deliveries` end before each."""
        state, self.served, self.shard.behind_wall_s = self.state, [], float(is_behind)
        state.slow_share, state.is_too_slow = slow_share, slow_share > POLICY.detection.slow_fleet_share
        for _ in range(int(for_s / LOOK_S)):
            state.now_s = now_s = self.clock.now_s + LOOK_S
            for number in range(SATELLITES):
                state.stores.add(Telemetry(str(number), 0, now_s, (), (), lags=number < lagging))
            for key in [key for key, job in self.jobs.items() if job.record.expected_s <= now_s][:deliveries]:
                del self.jobs[key]
            self.clock.run_until(now_s)
            self.served += ("new" for _ in range(new_jobs) if self.submit(is_urgent=is_urgent))
        return self.served

    def submit(self, since_s: float = 0, *, is_urgent: bool = False, begins_in_s: float = 0) -> bool:
        if not self.bound.take(since_s, is_urgent=is_urgent, starts_in_s=begins_in_s):
            self.bound.note_turned_away(since_s)
            return False
        key, start_s = next(self._keys), self.clock.now_s + begins_in_s
        plan = SimpleNamespace(uplink_s=start_s * (begins_in_s > 7200))
        first = Revision(1, self.clock.now_s, start_s + LIFE_S, "admitted")
        record = SimpleNamespace(ended=False, start_s=start_s, expected_s=start_s + LIFE_S)
        self.jobs[key] = SimpleNamespace(record=record, live=SimpleNamespace(plan=plan, revisions=[first]))
        self.bound.give_back(key)
        return True

    def repair(self, count: int) -> None:
        """Give so many jobs a new plan for a broken one."""
        for job in list(self.jobs.values())[-count:]:
            job.live.revisions.append(Revision(2, self.clock.now_s, job.record.expected_s, "plan_broken"))

    def needs_repair(self, due_s: float, *, is_urgent: bool = False) -> None:
        async def ask() -> None:
            while not await self.throttle.take_for_repair(
                str(due_s), due_s, lambda: True, is_urgent=is_urgent
            ):
                pass
            self.served.append(due_s)

        spawn(ask())


def overloaded() -> Cluster:
    """Return an idle cluster whose satellites have just been too slow."""
    cluster = Cluster()
    assert cluster.play(600, slow_share=1, new_jobs=1) == []
    return cluster


def busy() -> Cluster:
    """Return a calm cluster that has long had 160 jobs under way."""
    cluster = Cluster()
    assert len(cluster.play(3 * LIFE_S, new_jobs=1)) == 3 * 160
    return cluster
