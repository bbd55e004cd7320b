"""Tells until when a job's product may be on the ground unheard of. A job that fails is never delivered.

The deadline here is the latest of the job's own and its readers'.
A station that is silent cannot be told from one that is gone for good, and every job must end. So each wait has a
bound. A station that comes back after that keeps the product for an operator.

| what is known | the job is not given up until |
|---|---|
| the leader is new, or has been out of touch | it has listened to the stations: see `FleetState.informed_s` |
| the product was whole on the ground | `absent_station_s` after that |
| it may have been made, and any station is silent | `grace_s` after the deadline, as for any job |

Those waits can begin again and again, and a station can report a product that never gets to two sites. So all of them
end `grace_s` after the deadline, but for the `listen_wall_s` in which a product that has just turned up is collected.
Only if no leader had heard the stations by then does the job get more time, counted from the first *hearing* after it
(`sequencer/hearings.py`): `absent_station_s` for silent stations, and `grace_s` for a product that is reported. Those
make up for an outage of ground control, so they count from its end if that was earlier. Any hearing has at least
`listen_wall_s`, unless there have been `max_hearings` already.
"""

import math

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.job import JobRecord


class Landings:
    """Where one job's product may have landed."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry, self._policy = state, telemetry, state.fleet.policy.repair
        self._awaited: set[str] = set()
        """The silent stations that may have had the product when that was last asked."""
        self._on_ground_s = self._returned_s = -math.inf

    def note_on_ground(self) -> None:
        """Note that the stations have the whole product just now."""
        self._on_ground_s = self._state.now_s

    def over_s(self, record: JobRecord) -> float:
        """Return when the job's grace ends."""
        return self._telemetry.need.wanted_until_s(record) + self._policy.grace_s

    def sure_s(self, record: JobRecord, live: LiveJob) -> float:
        """Return from when a product that no station reports is taken not to be on the ground."""
        state, policy = self._state, self._policy
        before, self._awaited = self._awaited, self._silent_holders(record, live)
        if before - self._awaited:  # A station's heartbeat comes before its report.
            self._returned_s = state.now_s
        seen_s = max(
            self._on_ground_s + policy.absent_station_s, self._returned_s + state.wall(policy.listen_wall_s)
        )
        return max(
            min(state.informed_s, self._latest_s(record, policy.absent_station_s)),
            min(seen_s, self.last_s(record)),
            self.over_s(record) if self._awaited else -math.inf,
        )

    def last_s(self, record: JobRecord) -> float:
        """Return when the job is given up even if stations report its product."""
        policy = self._policy
        collected_s = self.over_s(record) + self._state.wall(policy.listen_wall_s)
        return max(collected_s, self._latest_s(record, policy.grace_s))

    def keepers(self) -> list[str]:
        """Return the stations that have reported some of the product, or were silent and may have it."""
        return sorted(self._awaited | self._telemetry.holders.product_keepers())

    def _latest_s(self, record: JobRecord, wait_s: float) -> float:
        """Return the end of the job's grace or, if no leader had listened by then, of the time that one needs.

        That is `wait_s` after ground control was back, and at least enough to listen.
        """
        state, policy = self._state, self._policy
        over_s, listen_s = self.over_s(record), state.wall(policy.listen_wall_s)
        late_s = {at_s for at_s in (*state.term.hearings_s, state.hearing_s) if at_s + listen_s > over_s}
        if not 0 < len(late_s) <= policy.max_hearings:
            return over_s
        back_s = max(state.membership.served_since_s, state.term.resumed_s)
        return max(min(*late_s, back_s) + wait_s, max(late_s) + listen_s)

    def _silent_holders(self, record: JobRecord, live: LiveJob) -> set[str]:
        """Return the silent stations that may have the product.

        A detour can end at any station, whatever the plan says. And a station keeps what it has passed on to the sites.
        """
        silent = self._state.unreachable_stations()
        if silent and self._may_be_made(record, live, silent):
            return silent
        holders = silent & self._telemetry.holders.product_keepers()
        return holders | silent.intersection(self._state.fleet.sites) if holders else holders

    def _may_be_made(self, record: JobRecord, live: LiveJob, silent: set[str]) -> bool:
        """Return whether the product has been made, or may have been without this leader's hearing of it."""
        if record.status == "downlinking":
            return True
        tasks, cloudy = live.plan.tasks, self._telemetry.cloudy
        if any(task.output in cloudy and task.output.step not in live.settled for task in tasks):
            return False
        return self._state.term.listening_s > record.submitted_s or tasks[-1].node in silent
