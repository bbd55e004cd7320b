"""An operator's word that `overfly up` is to go on with a fleet file that a running fleet cannot take.

It lies in the data folder, so it can be given whether or not the fleet runs. The next start on that file hands it to
the leader: see `ground/fleet/file_record.py`. In a cluster, `overfly cluster update` puts it into the bundles.
"""

import shlex
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from overfly.contacts.notices import last_committed
from overfly.ground.fleet.file_record import last_file_in
from overfly.model.errors import InputError
from overfly.model.fleets.file_description import FileDescription, WorldDescription, difference
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.numbering import Numbering
from overfly.model.fleets.roster import RosterChange, hardware_of, refuse_retired
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.runtime.durable import write_durably
from overfly.runtime.ipn_numbers import has_numbering, note_joined
from overfly.runtime.layout import Folders, Layout
from overfly.runtime.recorded_fleet import jobs_under_way, newest_records

NEXT_START = "next-start.json"
_MOST_KEYS = 20


class Earlier(Struct, frozen=True):
    """What the data folder says of the fleet's last start."""

    data: Path
    folders: Folders
    file: FileDescription
    layout: Layout
    copy: Path
    """The folder's copy of the fleet file."""

    @property
    def sites(self) -> list[str]:
        return [node for node, ports in self.layout.ports.items() if "api" in ports]

    def records(self) -> dict[str, bytes]:
        return newest_records(map(self.folders.node, self.sites))

    def changes(self) -> list[RosterChange]:
        return [one.nodes for one in last_committed(self.folders.contacts).versions if one.nodes]

    def joined(self) -> set[str]:
        """Return the nodes that have joined, and have not been told to leave."""
        changes = self.changes()
        return {node for one in changes for node in one.joining}.difference(*(one.leaving for one in changes))

    def numbering_under(self, fleet: Fleet, place: Path) -> Numbering | None:
        """Return the `ipn:` numbers that a start on `fleet` will have given out. This may raise `InputError`."""
        if not (has_numbering(self.data) or "overfly.first_ipn" in self.file.world):
            return None
        joined = [node for change in self.changes() for node in change.joining]
        given = note_joined(self.data, fleet if has_numbering(self.data) else load_fleet(self.copy), joined)
        return given and given.after(fleet, place)


class Stated(Struct, frozen=True):
    """The content of `NEXT_START`."""

    world: WorldDescription
    stated_s: float
    give_up: tuple[str, ...]


class NextStart(Struct, frozen=True):
    """What an operator is told of a file that is to hold from the next start."""

    differs: str | None
    joining: tuple[str, ...]
    leaving: tuple[str, ...]
    refitted: tuple[str, ...]
    """The nodes that lose hardware which a change has given them."""


def state_file(
    earlier: Earlier,
    fleet: Fleet,
    world: WorldDescription,
    place: Path,
    give_up: Collection[str],
    *,
    is_dry_run: bool,
) -> NextStart:
    """Note that the next start may be on `fleet`, and return what that changes. This may raise `InputError`."""
    _require_same_founding(earlier, fleet, world, place)
    changes, joined = earlier.changes(), earlier.joined()
    retired = {node for change in changes for node in change.leaving}
    retired.update(last_file_in(earlier.records()).retired)
    serving, in_file = (earlier.layout.ports.keys() | joined) - retired, hardware_of(fleet)
    fitted = {node: keys for change in changes for node, keys in change.hardware.items()}
    said = NextStart(None, (), (), ())
    if differs := difference(earlier.file.world, world, _MOST_KEYS):
        refuse_retired(in_file.keys() - earlier.layout.ports.keys(), retired)
        _require_joined(earlier, fleet, give_up, place)
        earlier.numbering_under(fleet, place)
        refitted = (
            node for node in serving & in_file.keys() if fitted.get(node, in_file[node]) != in_file[node]
        )
        nodes = in_file.keys() - serving - retired, serving - in_file.keys(), refitted
        said = NextStart(differs, *(tuple(sorted(some)) for some in nodes))
    for node in sorted(set(give_up).difference(said.leaving)):
        raise InputError(
            f"--give-up: {node!r} is not leaving; name only nodes that the fleet file leaves out"
        )
    if not is_dry_run:
        stated = Stated(world, max(time.time(), earlier.file.stated_s + 1), tuple(give_up))
        write_durably(earlier.data / NEXT_START, msgspec.json.encode(stated) + b"\n")
    return said


def admit(earlier: Earlier, fleet: Fleet, world: WorldDescription, place: Path) -> Numbering | None:
    """Raise `InputError` unless the folder may be started on `fleet`. Return the numbering, if that changes."""
    if not (changed := difference(earlier.file.world, world)):
        return None
    _require_same_founding(earlier, fleet, world, place)
    if (stated := stated_for(earlier.data, world)) is None:
        command = ["overfly", "fleet", "change", str(place), "--at-next-start", "--data", str(earlier.data)]
        raise InputError(
            f"{place}: is not the fleet that {earlier.data} was started with ({changed}); change that back, or to "
            f"make this the fleet's file, run `{shlex.join(command)}` and start again"
        )
    _require_joined(earlier, fleet, stated.give_up, place)  # Some may have joined since the command.
    if jobs := jobs_under_way(earlier.records()):
        raise InputError(
            f"{place}: changes the fleet ({changed}), but jobs such as {jobs[0]!r} were under way when it stopped, or "
            "had ended too lately for their satellites to be done with them; start it on its earlier file, run "
            "`overfly admission pause`, and stop once `overfly_jobs_under_way` is 0 in every site's /metrics"
        )
    return earlier.numbering_under(fleet, place)


def stated_for(data: Path, world: WorldDescription) -> Stated | None:
    """Return an operator's word for the next start, if that is about a file of this world."""
    with suppress(OSError, *UNDECODABLE):
        stated = msgspec.json.decode((data / NEXT_START).read_bytes(), type=Stated)
        return stated if stated.world == world else None
    return None


def _require_joined(earlier: Earlier, fleet: Fleet, give_up: Collection[str], place: Path) -> None:
    if forgotten := sorted(earlier.joined().difference(fleet.names, give_up)):
        raise InputError(
            f"{place}: leaves out {', '.join(forgotten[:_MOST_KEYS])}, which joined the fleet after its start; edit a "
            "copy of the file that added them, or name each as --give-up to `overfly fleet change --at-next-start`"
        )


def _require_same_founding(earlier: Earlier, fleet: Fleet, world: WorldDescription, place: Path) -> None:
    epoch = earlier.file.world.get("epoch", world["epoch"])
    if epoch != world["epoch"] or set(earlier.sites) != set(fleet.sites):
        raise InputError(
            f"{place}: is not the fleet of {earlier.data}, whose epoch and control sites cannot change; keep {epoch} "
            f"and {', '.join(earlier.sites)}, or give --data a new folder"
        )
