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
from overfly.model.decoding import UNDECODABLE
from overfly.model.errors import InputError
from overfly.model.file_description import FileDescription, WorldDescription, difference
from overfly.model.fleet import Fleet
from overfly.model.fleet_file import load_fleet
from overfly.model.numbering import Numbering
from overfly.model.roster import hardware_of, refuse_retired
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

    def numbering_under(self, fleet: Fleet, place: Path) -> Numbering | None:
        """Return the `ipn:` numbers that a start on `fleet` will have given out. This may raise `InputError`."""
        if not (has_numbering(self.data) or "overfly.first_ipn" in self.file.world):
            return None
        changes = (one.nodes for one in last_committed(self.folders.contacts).versions if one.nodes)
        joined = [node for change in changes for node in change.joining]
        given = note_joined(self.data, fleet if has_numbering(self.data) else load_fleet(self.copy), joined)
        return given and given.after(fleet, place)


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
    changes = [one.nodes for one in last_committed(earlier.folders.contacts).versions if one.nodes]
    retired = {node for change in changes for node in change.leaving}
    joined = {node for change in changes for node in change.joining} - retired
    serving, in_file = (earlier.layout.ports.keys() | joined) - retired, hardware_of(fleet)
    fitted = {node: keys for change in changes for node, keys in change.hardware.items()}
    said = NextStart(None, (), (), ())
    if differs := difference(earlier.file.world, world, _MOST_KEYS):
        refuse_retired(in_file.keys() - earlier.layout.ports.keys(), retired)
        if forgotten := sorted(joined.difference(in_file, give_up)):
            raise InputError(
                f"{place}: leaves out {', '.join(forgotten[:_MOST_KEYS])}, which joined the fleet after its start; "
                "edit a copy of the file that added them, or retire each with --give-up"
            )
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
        stated = FileDescription(world, stated_s=max(time.time(), earlier.file.stated_s + 1))
        write_durably(earlier.data / NEXT_START, msgspec.json.encode(stated) + b"\n")
    return said


def admit(earlier: Earlier, fleet: Fleet, world: WorldDescription, place: Path) -> Numbering | None:
    """Raise `InputError` unless the folder may be started on `fleet`. Return the numbering, if that changes."""
    if not (changed := difference(earlier.file.world, world)):
        return None
    _require_same_founding(earlier, fleet, world, place)
    if stated_s(earlier.data, world) is None:
        command = ["overfly", "fleet", "change", str(place), "--at-next-start", "--data", str(earlier.data)]
        raise InputError(
            f"{place}: is not the fleet that {earlier.data} was started with ({changed}); change that back, or to "
            f"make this the fleet's file, run `{shlex.join(command)}` and start again"
        )
    if jobs := jobs_under_way(newest_records(map(earlier.folders.node, earlier.sites))):
        raise InputError(
            f"{place}: changes the fleet ({changed}), but jobs such as {jobs[0]!r} were under way when it stopped; "
            "start it on its earlier file, run `overfly admission pause`, and let them end or cancel them first"
        )
    return earlier.numbering_under(fleet, place)


def stated_s(data: Path, world: WorldDescription) -> float | None:
    """Return when an operator stated a file of this world for the next start, if one has."""
    with suppress(OSError, *UNDECODABLE):
        stated = msgspec.json.decode((data / NEXT_START).read_bytes(), type=FileDescription)
        return stated.stated_s if stated.world == world else None
    return None


def _require_same_founding(earlier: Earlier, fleet: Fleet, world: WorldDescription, place: Path) -> None:
    epoch = earlier.file.world.get("epoch", world["epoch"])
    if epoch != world["epoch"] or set(earlier.sites) != set(fleet.sites):
        raise InputError(
            f"{place}: is not the fleet of {earlier.data}, whose epoch and control sites cannot change; keep {epoch} "
            f"and {', '.join(earlier.sites)}, or give --data a new folder"
        )
