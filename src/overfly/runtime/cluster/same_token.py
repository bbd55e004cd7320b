"""Keeps a host from starting with a new first token while it has job data from before.

The key that verifies pieces follows from that token, so that a leaked one proves nothing once it has been replaced.
The nodes would therefore take every earlier piece for a forgery, and delete it.
"""

from contextlib import suppress
from pathlib import Path

from overfly.contacts.notices import COMMITTED, NoticeFile
from overfly.dtn.packs import pieces_in
from overfly.dtn.proofs import is_genuine
from overfly.model.errors import InputError, Unavailable
from overfly.model.fleets.almanac import Almanac
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.ports import PIECES, MakerKeys
from overfly.runtime.cluster.credentials import EARLIER, HostBundle
from overfly.runtime.layout import Folders
from overfly.runtime.migrations.disks import read_labels
from overfly.security.trust import read_maker_keys


def ground_key(bundle: HostBundle) -> str:
    """Return the public key by which a host's nodes verify pieces, or nothing if its bundle has none."""
    for node in bundle.host.nodes:
        with suppress(InputError):
            return read_maker_keys(bundle.credentials / f"{node}.key").ground_key.hex()
    return ""


def require_same_token(
    bundle: HostBundle, folders: Folders, status: Path, last_key: str, *, was_busy: bool
) -> None:
    """Raise `InputError` if the host would lose job data. `last_key` is empty if the file `status` names none."""
    if (key := ground_key(bundle)) in (last_key, ""):
        return
    # A satellite that was down does not count as busy. One that has retired will never let go of what it has.
    roster = Almanac(NoticeFile(folders.contacts / COMMITTED, bundle.fleet).read().versions).roster(
        bundle.fleet
    )
    serving = (name for name in bundle.host.nodes if name not in roster.retired)
    satellites = (folders.node(name) for name in serving if not bundle.fleet.is_station(name))
    if (last_key and was_busy) or any(_has_only_strange_pieces(folder, key) for folder in satellites):
        raise InputError(
            f"{bundle.folder}: has a new first token, which would void the data of the jobs that were under way when "
            "this host stopped; start all hosts with their earlier bundles, and let the jobs end first. `overfly "
            f"cluster update` has kept those in the operator's bundle, under {EARLIER}/. To give that data up "
            f"instead, delete {status} and its spare"
        )


def _has_only_strange_pieces(node: Path, key: str) -> bool:
    keys, has_any = MakerKeys(b"", bytes.fromhex(key)), False
    with suppress(Unavailable):
        for _, label in read_labels(node, PIECES, may_skip=True):
            with suppress(*UNDECODABLE):
                for held in pieces_in(label):
                    if is_genuine(held.piece, keys):
                        return False
                    has_any |= held.piece.proof is not None
    return has_any
