"""The table of who holds each of one job's pieces, after the `who_has` and `has_what` of Dask's scheduler.

It has each node's latest word, less the pieces that the node has been told to delete. One rule says whose word counts:

| holder | speaks in | counts |
|---|---|---|
| a satellite, or a station that takes commands | telemetry | until it is down or silent, or has restarted since |
| any station, for the product and for spares | a `StationReport`, which it repeats | until that has expired |

Where lines are not limited, a piece at one station is as good as at all of them. They are then one holder, `GROUND`.

Only reports and orders change the table. A question changes nothing.
"""

import math
from collections.abc import Iterable, Iterator, Mapping, Set
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.estimation.failure_detector import FailureDetector
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.clocks import TOLERATED_S
from overfly.ground.network.messages import StationReport
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.plan import Output, Task, Transfer
from overfly.model.messaging.messages import Holding, Telemetry

_REPEATS_MISSED = 2.5
"""A station's report expires once it should have been repeated this many times."""

Since = dict[int, float]
"""Some pieces of one output by their numbers, each with the time from which a node holds it."""

_NO_PIECES = frozenset[int]()


class _Word(NamedTuple):
    at_s: float
    boot_s: float
    held: dict[Output, Since]


class Holders:
    """Who holds each piece of one job, and who has lost one."""

    def __init__(self, state: FleetState) -> None:
        self._state = state
        self.fleet = state.fleet
        self._words: dict[str, _Word] = {}
        self.stations: dict[str, StationReport] = {}
        """The latest report of each station that has received pieces of the product, or spare copies of others."""
        self._landed: dict[Output, dict[str, None]] = {}
        """The stations that have ever reported each output."""
        self._stood_s: dict[str, float] = {}
        """For how long the clock of the repeats had stood still when each of those was sent, at least."""
        self.stranded: set[str] = set()
        """The stations from which the product has got no further. It is still asked for, but no plan counts on them."""
        self.last_listed_s: dict[str, dict[Output, float]] = {}
        """Every output that each node has ever reported, and when it last did."""
        self.first_listed_s = math.inf
        """None of those times is before this."""
        self._missing_s: dict[str, dict[Output, float]] = {}
        """When a node's report last lacked a piece that it was not told to delete, as when one is corrupt."""
        self._freed: dict[tuple[str, Output], set[int]] = {}
        self._freeing_until_s: dict[str, float] = {}
        """Until this time, a node's reports may list pieces only because the order to delete them has not come yet."""

    # Reports and orders

    def add(self, telemetry: Telemetry, holdings: Iterable[Holding]) -> None:
        """Replace what a node holds with what its latest telemetry lists."""
        node, at_s = telemetry.node, telemetry.at_s
        self.first_listed_s = min(self.first_listed_s, at_s)
        before, held = self.has_what(node), dict[Output, Since]()
        for holding in holdings:
            output, known, freed = (
                holding.output,
                before.get(holding.output, {}),
                self.freed(node, holding.output),
            )
            if freed and at_s > self._freeing_until_s[node]:
                freed = self._freed[node, output] = set(freed).difference(holding.pieces)
            if pieces := {i: known.get(i, at_s) for i in holding.pieces if i not in freed}:
                held[output] = pieces
                self.last_listed_s.setdefault(node, {})[output] = at_s
        for output, pieces in before.items():
            if not pieces.keys() <= held.get(output, {}).keys():
                self._missing_s.setdefault(node, {})[output] = at_s
        self._words[node] = _Word(at_s, telemetry.boot_s, held)

    def add_station(self, report: StationReport) -> bool:
        """Take in a station's report. Return False, and ignore it, if a later one has overtaken it."""
        known = self.stations.get(report.station)
        if known is not None and known.at_s > report.at_s:
            return False
        state, self.stations[report.station] = self._state, report
        for output in _pieces_in([report]):
            self._landed.setdefault(output, {})[report.station] = None
        self._stood_s[report.station] = state.repeat_clock.stood_s - state.membership.unread().reports_s
        return True

    def free(self, node: str, holdings: Iterable[Holding], by_s: float) -> None:
        """Note that a satellite has been told to delete these pieces by `by_s`, so that nothing counts on them."""
        held, self._freeing_until_s[node] = self._words[node].held, by_s
        for holding in holdings:
            output = holding.output
            self._freed.setdefault((node, output), set()).update(holding.pieces)
            held[output] = {i: since_s for i, since_s in held[output].items() if i not in holding.pieces}
            if not held[output]:
                del held[output]

    def send_again(self, transfers: Iterable[Transfer]) -> None:
        """Note that these new transfers may bring pieces back to satellites that were told to delete them."""
        for transfer in transfers if self._freed else ():
            if freed := self._freed.get((transfer.destination, transfer.output)):
                freed.difference_update(transfer.pieces)

    # What each node has said, whether or not it still counts

    def has_what(self, node: str) -> Mapping[Output, Since]:
        """Return the pieces in the node's latest telemetry, each with the time of its first report."""
        return self._words[node].held if node in self._words else {}

    def pieces(self, node: str, output: Output) -> Since:
        return self._words[node].held.get(output, {}) if node in self._words else {}

    def listed(self) -> dict[Output, list[str]]:
        """Return each output that is in any node's latest telemetry, with those nodes."""
        nodes: dict[Output, list[str]] = {}
        for node, word in self._words.items():
            for output in word.held:
                nodes.setdefault(output, []).append(node)
        return nodes

    def freed(self, node: str, output: Output) -> Set[int]:
        """Return the pieces that `node` was told to delete, unless it has reported them or been sent them since."""
        return self._freed.get((node, output), _NO_PIECES)

    def product_pieces(self) -> dict[tuple[Output, int], list[str]]:
        """Return each piece of any attempt at the product that is in a station's latest report, with those stations."""
        stations: dict[tuple[Output, int], list[str]] = {}
        for report in self.stations.values():
            for arrival in report.arrivals:
                for index in arrival.pieces:
                    stations.setdefault((arrival.output, index), []).append(report.station)
        return stations

    def product_keepers(self) -> set[str]:
        """Return the stations whose latest reports have any of the product."""
        return {station for station, report in self.stations.items() if report.arrivals}

    def unsummed(self) -> set[str]:
        """Return the stations whose latest reports have every piece of an attempt at the product, and no checksum."""
        reports = self.stations.items()
        return {
            name for name, r in reports if any(len(a.pieces) == a.count and not a.whole for a in r.arrivals)
        }

    # Who counts

    def working(self) -> dict[str, float]:
        """Return the nodes whose latest telemetry still counts, each with the time of that."""
        return self._counting(self._words.items())

    def _counting(self, words: Iterable[tuple[str, _Word]]) -> dict[str, float]:
        down, boot_s = self.down(), self._state.detector.boot_s
        return {node: word.at_s for node, word in words if node not in down and word.boot_s >= boot_s(node)}

    def down(self) -> Mapping[str, float]:
        """Return the nodes whose data is out of reach, and since when."""
        down = self._state.detector.down
        return silent | down if (silent := self.silent()) else down

    def silent(self) -> dict[str, float]:
        """Return the silent stations that may have steps and data of their own, and since when they are."""
        working = self._state.fleet.working_stations
        silent = self._state.silent_since_s() if working else {}
        return {station: at_s for station, at_s in silent.items() if station in working}

    def who_has(self, output: Output, *, as_input: bool = False) -> dict[int, dict[str, float]]:
        """Return the holders of each piece of `output`, each with the time of its report.

        With `as_input`, `GROUND` is left out, since it runs no step and nothing goes back to orbit.
        """
        holders: dict[int, dict[str, float]] = {}
        words = [(node, word) for node, word in self._words.items() if output in word.held]
        for node, at_s in self._counting(words).items():
            for piece in self._words[node].held[output]:
                holders.setdefault(piece, {})[node] = at_s
        for piece in () if as_input else self.on_ground(only=output).get(output, ()):
            holders.setdefault(piece, {})[GROUND] = self._state.now_s
        return holders

    def usable_copies(self, task: Task) -> int:
        """Return how many holders a step could get each piece of the task's output from, at least."""
        holders = self.who_has(task.output, as_input=True)
        return min(len(holders.get(piece, ())) for piece in range(self.fleet.piece_count(task.size_mb)))

    def on_ground(self, only: Output | None = None) -> dict[Output, set[int]]:
        """Return the pieces of each output that `GROUND` holds. A working station is a holder itself.

        If `only` one output is wanted, the reports that do not list it are not read.
        """
        if not (stations := self._landed.get(only, ()) if only else self.stations):
            return {}
        left_out = self._state.fleet.working_stations | self.stranded
        reports = self._unexpired(station for station in stations if station not in left_out)
        return _pieces_in(reports, only)

    @property
    def is_product_on_ground(self) -> bool:
        """Whether the stations together hold all pieces of one attempt at the product, stranded or not."""
        arrivals = [arrival for report in self.stations.values() for arrival in report.arrivals]
        pieces = _pieces_in(self._unexpired(self.stations)) if arrivals else {}
        return any(len(pieces.get(arrival.output, ())) == arrival.count for arrival in arrivals)

    def surviving(self, node: str, expected: Since, detector: FailureDetector) -> Since:
        """Return those of the pieces that a plan expects at `node` which it still has, going by `detector`.

        A node that is down has none. One that has restarted, and not reported since, has only what came after that.
        """
        if node in detector.down:
            return {}
        boot_s, word = detector.boot_s(node), self._words.get(node)
        if word is not None and word.boot_s >= boot_s:
            return expected
        return {piece: since_s for piece, since_s in expected.items() if since_s >= boot_s}

    def emptied_s(self, node: str, output: Output, since_s: float) -> float:
        """Return when a node that is up may last have lost what it had of `output` at `since_s`, or minus infinity."""
        boot_s = self._state.detector.boot_s(node)
        missing_s = self._missing_s.get(node, {}).get(output, -math.inf)
        return max(boot_s if boot_s > since_s else -math.inf, missing_s)

    def may_have_emptied(self, node: str, after_s: float) -> bool:
        """Return whether `emptied_s` can be later than `after_s` for any output at `node`."""
        return node in self._missing_s or max(0, after_s) < self._state.detector.boot_s(node)

    def _unexpired(self, stations: Iterable[str]) -> Iterator[StationReport]:
        state = self._state
        read_s = state.read_s
        for report in map(self.stations.__getitem__, stations):
            repeat_s = state.wall(report.repeat_wall_s)
            # It is dated by its station's clock. One missed repeat is the allowance for that, if it is enough.
            past_s = read_s - report.at_s - (_REPEATS_MISSED - 1) * repeat_s - max(repeat_s, TOLERATED_S)
            if past_s <= 0 or past_s <= self._put_off_s(report):
                yield report

    def _put_off_s(self, report: StationReport) -> float:
        """Return for how long a station has held its repeat back. One that is silent or has restarted has no excuse."""
        state, station = self._state, report.station
        if not state.membership.hears(station) or state.detector.boot_s(station) > report.at_s:
            return 0
        return state.repeat_clock.stood_s - self._stood_s.get(station, math.inf)


def product_at_two(reports: Iterable[StationReport]) -> Delivery | None:
    """Return the product that two sites or more have whole according to `reports`, with those as its `sites`."""
    wholes = [(r.station, a.whole) for r in reports for a in r.arrivals if a.whole]
    for _, delivery in wholes:
        if len(sites := tuple(site for site, other in wholes if other == delivery)) >= 2:
            return replace(delivery, sites=sites)
    return None


def _pieces_in(reports: Iterable[StationReport], only: Output | None = None) -> dict[Output, set[int]]:
    pieces: dict[Output, set[int]] = {}
    for report in reports:
        for held in (report.arrivals, report.spares):
            for some in held:
                if only is None or some.output == only:
                    pieces.setdefault(some.output, set()).update(some.pieces)
    return pieces
