"""The calls with which other systems read and follow the nodes' schedules, and deny passes."""

import time
from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from overfly.client.bodies import body_of
from overfly.client.connection import Connection, query_string
from overfly.model.operations.schedule import DEFAULT_HOURS, Activity, DeniedPass, ScheduleChange, Schedules
from overfly.model.timeouts import SILENT_WALL_S


class ScheduleCalls(Connection):
    def schedules(self, *nodes: str, hours: float = DEFAULT_HOURS, since: str | None = None) -> Schedules:
        """Return the schedules of these nodes, or of all. An analyst may not.

        With an earlier answer's `cursor` as `since`, nodes whose schedules are unchanged may be left out.
        """
        found: dict[str, list[Activity]] = {}
        after = None
        while True:
            query = query_string(node=nodes, hours=hours, since=since, after=after)
            page = self._ask(Schedules, "GET", f"/v1/schedules?{query}")
            found |= page.nodes
            if (after := page.next) is None:
                return replace(page, nodes=found)

    def follow_schedules(self, *nodes: str, hours: float = DEFAULT_HOURS) -> Iterator[ScheduleChange]:
        """Yield every activity as added, and then each change, for ever. One that is over is not yielded as removed."""
        known: dict[str, Sequence[Activity]] = {}
        since = None
        while True:
            changed = self.schedules(*nodes, hours=hours, since=since)
            for node, activities in changed.nodes.items():
                old, new = dict.fromkeys(known.get(node, ())), dict.fromkeys(activities)
                yield from (
                    ScheduleChange("removed", one) for one in old if one not in new and one.end > changed.now
                )
                yield from (ScheduleChange("added", one) for one in new if one not in old)
            known, since = known | changed.nodes, changed.cursor
            time.sleep(SILENT_WALL_S)

    def denials(self) -> list[DeniedPass]:
        return self._ask(list[DeniedPass], "GET", "/v1/denials")

    def deny_pass(self, denied: DeniedPass) -> None:
        """Have the fleet plan around passes that a station's owner has denied. This needs an operator's token."""
        self._change("POST", "/v1/denials", body=body_of(denied))

    def allow_pass(self, denied: DeniedPass) -> None:
        """Withdraw a denial. Raises `NotFound` unless one has exactly these fields."""
        query = query_string(**msgspec.to_builtins(denied))
        self._delete("/v1/denials", f"?{query}", list[DeniedPass], lambda denials: denied in denials)
