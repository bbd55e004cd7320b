"""Host bundles: folders that each hold what one host needs to join a cluster, and no other host's secrets.

    cluster.toml  fleet.toml                         in every bundle
    credentials/ca.pem, world.json, sites.json       in every bundle
    credentials/fleet-as-issued.toml                 in every bundle, to tell what has been edited since
    credentials/all-named                            in every bundle, after a restore that has named all it wrote
    token  endpoints.json  hosts/NAME/               in the operator's bundle, which holds those of the hosts
    credentials/ca.key                               there too: the key that lets a further host join
    ipn-numbers.json                                 there too, with `first_ipn`: the numbers that have been given out
    earlier/N/                                       there too: the bundles from before each restore or change of world
    credentials/NODE.pem, NODE.key                   in the bundle of that node's host
    token                                            in the bundle of a control site's host
    SITE.started                                     there too, once the site has been started from it, or may have been

Whenever the bundles are issued, they get a new certificate authority. So a host with an old
bundle cannot talk to hosts with new ones, and a retired node's key is useless.

The credentials hold only for the world and the mission clock that they were issued for, which `world.json` describes.
So all hosts that can talk to each other agree on both.
"""

import filecmp
import re
import secrets
import shutil
import tempfile
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from itertools import count
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from overfly.contacts.notices import COMMITTED
from overfly.model.calls.endpoints import ENDPOINTS, Endpoints
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import basis_of
from overfly.model.fleets.file_description import WorldDescription, difference
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inputs.fields import suggestion
from overfly.runtime.cluster.edits import AS_ISSUED, require_edits_kept
from overfly.runtime.cluster.file import Cluster, Host, JoinedHost, check_cluster, cluster_text, read_cluster
from overfly.runtime.cluster.placement import place_again
from overfly.runtime.durable import replacing_files, write_durably
from overfly.runtime.etcd.owner import Owner
from overfly.runtime.ipn_numbers import has_numbering, note_joined, note_numbering
from overfly.runtime.migrations.descriptions import founding_fleet, id_of_unnamed_cluster, upgraded_world
from overfly.runtime.real_load import require_carried
from overfly.runtime.same_world import describe_world
from overfly.security.tokens import new_first_token
from overfly.security.trust import (
    AUTHORITY,
    AUTHORITY_KEY,
    is_nodes_certificate,
    issue_credentials,
    issue_planning_credentials,
    issue_to,
    planning_name,
)

CLUSTER = "cluster.toml"
FLEET = "fleet.toml"
CREDENTIALS = "credentials"
HOSTS = "hosts"
EARLIER = "earlier"
_TOKEN = "token"
_STARTED = ".started"
_WORLD = "world.json"
_SITES = "sites.json"
_ALL_NAMED = "all-named"


class HostBundle(Struct, frozen=True):
    folder: Path
    cluster: Cluster
    fleet: Fleet

    @classmethod
    def open(cls, folder: Path, *, any_clock: bool = False) -> Self:
        cluster, fleet = read_cluster(folder / CLUSTER), load_fleet(folder / FLEET)
        check_cluster(cluster, fleet, folder / CLUSTER)
        bundle = cls(folder.absolute(), cluster, fleet)
        world, excused = _world(fleet, cluster), _clock(cluster) if any_clock else {}
        if changed := difference(upgraded_world(bundle.issued_for(), world) | excused, world):
            raise InputError(
                f"{folder}: is not the cluster that its keys were issued for ({changed}); copy this bundle "
                "again, or make the change for all hosts with `overfly cluster update`"
            )
        return bundle

    @property
    def id(self) -> str:
        return self.cluster.id or id_of_unnamed_cluster(self.credentials / AUTHORITY)

    @property
    def owner(self) -> Owner:
        return Owner(self.id, self.cluster.restored.timestamp() if self.cluster.restored else None)

    @property
    def has_named_all(self) -> bool:
        """Whether the latest restore named its folders, so that any which names no cluster is from before it."""
        return self.cluster.restored is not None and (self.credentials / _ALL_NAMED).exists()

    def issued_for(self) -> WorldDescription | None:
        """Return the world that the credentials were issued for, or None if the bundle does not say."""
        path = self.credentials / _WORLD
        try:
            return msgspec.json.decode(path.read_bytes(), type=WorldDescription)
        except FileNotFoundError:
            return None
        except UNDECODABLE as error:
            raise InputError(f"{path}: is damaged ({error}); copy this bundle again") from None

    def founded_with(self) -> tuple[datetime, tuple[str, ...]]:
        """Return the epoch and the control sites that the keys were issued for, whatever the fleet file says by now."""
        path = self.credentials / _SITES
        try:
            return msgspec.json.decode(path.read_bytes(), type=tuple[datetime, tuple[str, ...]])
        except FileNotFoundError:
            copies = sorted(self.folder.glob(f"{HOSTS}/*/{FLEET}"))
            fleet = founding_fleet(copies, self.folder / FLEET, self.issued_for())
            return fleet.epoch, fleet.sites
        except UNDECODABLE as error:
            raise InputError(f"{path}: is damaged ({error}); copy it from a host's bundle") from None

    def has_started(self, site: str) -> bool:
        return (self.folder / f"{site}{_STARTED}").exists()

    def note_start(self, site: str) -> bool:
        """Note that a control site is started from this bundle, and return whether this may be its first start.

        It may not if the note cannot be written, since every later start would then pass for the first too.
        """
        if self.has_started(site):
            return False
        try:
            write_durably(self.folder / f"{site}{_STARTED}", b"")
        except OSError:
            return False
        return self.cluster.restored is None

    @property
    def credentials(self) -> Path:
        return self.folder / CREDENTIALS

    @property
    def has_token(self) -> bool:
        return (self.folder / _TOKEN).exists()

    @property
    def token(self) -> str:
        """The operator's token that was made with the cluster. It permits every API call."""
        try:
            token = (self.folder / _TOKEN).read_text(errors="replace").strip()
        except OSError as error:
            raise InputError(f"{self.folder / _TOKEN}: {error.strerror}; use the operator's bundle") from None
        if not re.fullmatch(r"[!-~]{32,}", token):
            raise InputError(
                f"{self.folder / _TOKEN}: is not a token of 32 or more characters; copy it from another bundle, or "
                "make a new one for all hosts, as with `openssl rand -hex 32`"
            )
        return token

    @property
    def host(self) -> Host:
        """The host whose keys this bundle holds."""
        for host in self.cluster.hosts:
            if host.nodes and all((self.credentials / f"{node}.key").exists() for node in host.nodes):
                return host
        for joined in self.cluster.joined:  # Its nodes are started once it hears that they have joined.
            if all((self.credentials / f"{node}.key").exists() for node in joined.nodes):
                return Host(joined.name, joined.address)
        for name in self.cluster.planners:
            if (self.credentials / f"{planning_name(name)}.key").exists():
                return Host(name, address="")
        raise InputError(f"{self.folder}: has no host's keys; name one of the folders under {HOSTS}/")


def create(folder: Path, fleet_path: Path, cluster: Cluster) -> HostBundle:
    """Write the operator's bundle for a new cluster, with every host's bundle inside it."""
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise InputError(f"{folder}: is not empty; name a new folder, or use `overfly cluster update`")
    require_carried(load_fleet(fleet_path), cluster.speed, fleet_path)
    return _issue(folder, fleet_path, replace(cluster, id=secrets.token_hex(8)), new_first_token())


def update(
    folder: Path,
    fleet_path: Path | None,
    require_idle: Callable[[], None] = lambda: None,
    give_up: Collection[str] = (),
) -> HostBundle:
    """Reissue all host bundles in `folder` from its cluster file, and from the new fleet file, if one is given.

    The world and the first token may change only while no job is under way. So `require_idle` is called before such a
    change, and may raise. It can learn nothing of a cluster that is stopped, so the earlier bundles are kept, with
    which jobs can end.

    A file that changes the world must have each node that has joined, unless that is named in `give_up`.

    The bundles note that the operator has stated their fleet file: see `ground/fleet/file_record.py`.
    """
    is_named, fleet_path = fleet_path is not None, fleet_path or folder / FLEET
    cluster, old, fleet = read_cluster(folder / CLUSTER), load_fleet(folder / FLEET), load_fleet(fleet_path)
    bundle = HostBundle(folder, cluster, old)
    epoch, sites = bundle.founded_with()
    if set(fleet.sites) != set(sites) or fleet.epoch != epoch:
        raise InputError(
            f"{fleet_path}: the epoch and the control sites cannot change; "
            f"keep {epoch.isoformat()} and {', '.join(sites)}"
        )
    unusable = require_renewable(folder, fleet_path)
    clock, world = _clock(cluster), bundle.issued_for() or {}
    changed = difference({key: world.get(key, value) for key, value in clock.items()}, clock)
    if changed and not _has_taken_another_id(folder, cluster):
        raise InputError(
            f"{folder / CLUSTER}: {changed}, which would make mission time jump; give it its earlier value, "
            "or make a new cluster with `overfly cluster init`"
        )
    # The operator's own files may have been edited, so the hosts' copies say what the cluster has run on.
    issued = [path.parent for path in sorted(folder.glob(f"{HOSTS}/*/{CLUSTER}"))] or [folder]
    numbering = None
    if fleet.settings.first_ipn or "overfly.first_ipn" in world or has_numbering(folder):
        joined = {node for one in (folder, *issued) for node in read_cluster(one / CLUSTER).places}
        given = note_joined(folder, load_fleet(issued[0] / FLEET), joined)
        numbering = given.after(fleet, fleet_path) if given else None
    left_out = cluster.places.keys() - fleet.index.keys()
    if basis_of(fleet) != basis_of(old):  # The fleet begins again at its first version.
        hosts = (Host(one.name, one.address, one.first_port, one.nodes) for one in cluster.joined)
        cluster = replace(cluster, hosts=(*cluster.hosts, *hosts), joined=())
    cluster = replace(cluster, hosts=place_again(fleet, cluster.hosts, old), id=bundle.id)
    token = bundle.token
    is_other_world = difference(upgraded_world(world, new := _world(fleet, cluster)) | clock, new)
    for node in sorted(set(give_up) - left_out):
        raise InputError(
            f"--give-up: {node!r} is not leaving; name only joined nodes that the fleet file leaves out"
        )
    if is_other_world and (forgotten := sorted(left_out.difference(give_up))):
        raise InputError(
            f"{fleet_path}: leaves out {', '.join(forgotten)}, which joined the fleet after its start; edit a copy of "
            "the file that added them, or name each as --give-up"
        )
    if is_other_world:
        require_carried(fleet, cluster.speed, fleet_path)
    if is_named or is_other_world:
        stated_s = max(time.time(), cluster.stated_s + 1)
        cluster = replace(cluster, fleet_stated=datetime.fromtimestamp(stated_s, UTC))
    if _is_new_token(folder, token) or is_other_world:
        _require_issuable(folder, fleet, cluster)
        require_idle()
        _keep_earlier(folder)
    elif unusable:
        _keep_earlier(folder)
    for notice in folder.glob(f"{HOSTS}/*/{COMMITTED}") if basis_of(fleet) != basis_of(old) else ():
        notice.unlink()  # A restore's versions have ended, and must not come back with the old file.
    bundle = _issue(folder, fleet_path, cluster, token, may_have_run=True, all_named=bundle.has_named_all)
    if numbering:
        note_numbering(folder, numbering)
    return bundle


def require_renewable(folder: Path, fleet_path: Path | None = None) -> list[Path]:
    """As `require_edits_kept`, for the hosts' bundles in `folder`."""

    def can_start_on(file: Path) -> bool:
        with suppress(InputError):
            return bool(HostBundle.open(file.parent, any_clock=True))
        return False

    files = (path.with_name(FLEET) for path in folder.glob(f"{HOSTS}/*/{CLUSTER}"))
    return require_edits_kept(files, folder / FLEET, fleet_path or folder / FLEET, can_start_on)


def _is_new_token(folder: Path, token: str) -> bool:
    """Return whether the bundles in `folder` were last issued with another token."""
    issued = [*folder.glob(ENDPOINTS), *folder.glob(f"{HOSTS}/*/{_TOKEN}")]
    return any(token.encode() not in path.read_bytes() for path in issued)


def add_planner(folder: Path, name: str) -> Path:
    """Issue the bundle of one more host that only plans, and return its folder. All other bundles stay valid."""
    operators = HostBundle.open(folder)
    cluster = replace(operators.cluster, planners=(*operators.cluster.planners, name))
    return _add(operators, cluster, name, [planning_name(name)], partial(issue_planning_credentials, name))


def add_host(folder: Path, host: Host, fleet_path: Path) -> Path:
    """Issue the bundle of a host for some of a fleet file's new nodes, or for all. All other bundles stay valid."""
    operators, fleet = HostBundle.open(folder), load_fleet(fleet_path)
    placed = operators.cluster.addresses.keys() | operators.cluster.places.keys()
    if not (new := [node for node in fleet.names if node not in placed]):
        raise InputError(
            f"{fleet_path}: each of its nodes has a host already; name the fleet file that adds some"
        )
    for node in set(host.nodes).difference(new):
        raise InputError(f"--node: {node!r} is no new node of {fleet_path}; {suggestion(node, new)}")
    nodes = tuple(node for node in new if node in (host.nodes or new))
    joined = JoinedHost(
        host.name, host.address, host.first_port, nodes, tuple(filter(fleet.is_station, nodes))
    )
    cluster = replace(operators.cluster, joined=(*operators.cluster.joined, joined))
    bundle = _add(operators, cluster, host.name, nodes, partial(_issue_joined, joined, operators.token))
    note_joined(folder, operators.fleet, cluster.places)
    return bundle


def _issue_joined(host: JoinedHost, token: str, issued: Path) -> None:
    issue_to(dict.fromkeys(host.nodes, host.address), host.stations, (), issued, token.encode())


def _add(
    operators: HostBundle, cluster: Cluster, name: str, keys: Iterable[str], issue: Callable[[Path], None]
) -> Path:
    """Write the bundle of the new host `name`, whose `keys` are made by `issue`, and return its folder."""
    folder, bundle = operators.folder, operators.folder / HOSTS / name
    check_cluster(cluster, operators.fleet, folder / CLUSTER)
    if not (operators.credentials / AUTHORITY_KEY).exists():
        raise InputError(
            f"{folder}: has no {CREDENTIALS}/{AUTHORITY_KEY}; name the operator's bundle. If this is it, renew all "
            "bundles once with `overfly cluster update`"
        )
    with tempfile.TemporaryDirectory() as temporary:
        issued = shutil.copytree(operators.credentials, Path(temporary) / CREDENTIALS)
        issue(issued)
        _fill(bundle, folder / FLEET, cluster, issued, _key_files(keys))
    write_durably(folder / CLUSTER, cluster_text(cluster).encode())
    return bundle


def _keep_earlier(folder: Path, *more: str) -> None:
    """Copy the hosts' bundles, what a client needs to reach them, and `more` files to a new folder under `EARLIER`."""
    kept = next(path for number in count(1) if not (path := folder / EARLIER / str(number)).exists())
    kept.mkdir(mode=0o700, parents=True)
    for path in filter(Path.exists, (folder / name for name in (HOSTS, CREDENTIALS, ENDPOINTS, *more))):
        (shutil.copytree if path.is_dir() else shutil.copy)(path, kept / path.name)


def _has_taken_another_id(folder: Path, cluster: Cluster) -> bool:
    """Return whether these bundles now stand in for another cluster's lost ones, whose clock they must take too."""
    issued = {read_cluster(path).id for path in folder.glob(f"{HOSTS}/*/{CLUSTER}")}
    return bool(issued) and cluster.id not in issued


def renew_for_restore(folder: Path) -> HostBundle:
    """Reissue all host bundles with new keys and a new token, which locks out the nodes from before a restore.

    The earlier bundles are kept, since the cluster from before may turn out to be alive.
    """
    bundle = HostBundle.open(folder, any_clock=True)
    cluster = replace(bundle.cluster, restored=datetime.now(UTC), id=bundle.id)
    require_renewable(folder)
    _require_issuable(folder, bundle.fleet, cluster)
    _keep_earlier(folder, CLUSTER, _TOKEN)
    return _issue(folder, folder / FLEET, cluster, new_first_token(), all_named=True)


def _world(fleet: Fleet, cluster: Cluster) -> WorldDescription:
    return describe_world(fleet) | _clock(cluster)


def _clock(cluster: Cluster) -> WorldDescription:
    return {"speed": f"{cluster.speed:.12g}", "starts": cluster.starts.astimezone(UTC).isoformat()}


def _issued_files(bundle: Path, operators: Path) -> list[Path]:
    """Return the files in a host's bundle that were issued with it, or of which the operator's bundle has a copy."""

    def is_copy(path: Path) -> bool:
        original = operators / path.relative_to(bundle)
        return (
            original.is_file() and not original.samefile(path) and filecmp.cmp(path, original, shallow=False)
        )

    if not (bundle / CLUSTER).exists() and not (bundle / CREDENTIALS / AUTHORITY).exists():
        return []
    certificates = filter(is_nodes_certificate, bundle.glob(f"{CREDENTIALS}/*.pem"))
    keys = {path.with_suffix(suffix) for path in certificates for suffix in (".key", ".pem")}
    named = [bundle / name for name in (CLUSTER, FLEET, AS_ISSUED, _TOKEN)]
    named += [bundle / CREDENTIALS / name for name in (AUTHORITY, _WORLD, _SITES)]
    files = filter(Path.is_file, sorted(bundle.rglob("*")))  # So a key goes before its certificate.
    return [path for path in files if path in keys or path in named or is_copy(path)]


def _require_issuable(folder: Path, fleet: Fleet, cluster: Cluster) -> None:
    check_cluster(cluster, fleet, folder / CLUSTER)
    for disks in (folder / HOSTS).glob("**/disks/nodes"):
        raise InputError(
            f"{disks.parent.parent}: is a host's data folder, and the bundles in {folder / HOSTS} are made anew; "
            "stop that host, and move its --data elsewhere"
        )


def _key_files(names: Iterable[str]) -> list[str]:
    return [f"{name}.{part}" for name in names for part in ("pem", "key")]


def _fill(
    bundle: Path, fleet_path: Path, cluster: Cluster, issued: Path, keys: Iterable[str], **more: bytes
) -> None:
    """Write one bundle: what all of them have, the files `keys` from the folder `issued`, and `more` files by name."""
    bundle.mkdir(parents=True, exist_ok=True)
    bundle.chmod(0o700)
    # The operator's cluster file and fleet file are the originals, and nothing can make them again.
    with replacing_files(bundle) as draft:
        (draft / CREDENTIALS).mkdir()
        shutil.copy(copy_fleet(fleet_path, draft), draft / AS_ISSUED)
        (draft / CLUSTER).write_text(cluster_text(cluster), encoding="utf-8")
        for name in (AUTHORITY, _WORLD, _SITES, *keys):
            shutil.copy(issued / name, draft / CREDENTIALS)
        if (issued / _ALL_NAMED).exists():
            (draft / CREDENTIALS / _ALL_NAMED).touch()
        for name, content in more.items():
            write_durably(draft / name, content)


def _issue(
    folder: Path,
    fleet_path: Path,
    cluster: Cluster,
    token: str,
    *,
    may_have_run: bool = False,
    all_named: bool = False,
) -> HostBundle:
    fleet = load_fleet(fleet_path)
    _require_issuable(folder, fleet, cluster)
    with tempfile.TemporaryDirectory() as temporary:
        issued = Path(temporary)
        issue_credentials(fleet, cluster.addresses, issued, token.encode())
        (issued / _WORLD).write_bytes(msgspec.json.encode(_world(fleet, cluster)))
        (issued / _SITES).write_bytes(msgspec.json.encode((fleet.epoch, fleet.sites)))
        for planner in cluster.planners:
            issue_planning_credentials(planner, issued)
        for joined in cluster.joined:
            _issue_joined(joined, token, issued)
        if all_named:
            (issued / _ALL_NAMED).touch()
        with_token = {_TOKEN: f"{token}\n".encode()}

        old = {bundle: _issued_files(bundle, folder) for bundle in folder.glob(f"{HOSTS}/*/")}
        _fill(folder, fleet_path, cluster, issued, [AUTHORITY_KEY], **with_token)
        notes = {note.stem: note for note in folder.glob(f"{HOSTS}/*/*{_STARTED}")}
        for files in old.values():
            for path in files:
                path.unlink()
        for host in (*cluster.hosts, *cluster.joined):
            bundle, more = folder / HOSTS / host.name, {}
            for site in set(host.nodes) & set(fleet.sites):
                # A host's own note goes when this bundle is installed there.
                more = with_token | ({f"{site}{_STARTED}": b""} if may_have_run else {})
            _fill(bundle, fleet_path, cluster, issued, _key_files(host.nodes), **more)
            for site in notes.keys() & host.nodes:
                notes[site].replace(bundle / notes[site].name)
        for planner in cluster.planners:
            _fill(folder / HOSTS / planner, fleet_path, cluster, issued, _key_files([planning_name(planner)]))
        for bundle, files in old.items():
            for inner in sorted({bundle, *(path.parent for path in files)}, reverse=True):
                with suppress(OSError):  # Only an empty folder goes.
                    inner.rmdir()
    urls = list(cluster.layout(fleet).urls(tls=True).values())
    endpoints = Endpoints(urls, token, f"{CREDENTIALS}/{AUTHORITY}")
    write_durably(folder / ENDPOINTS, msgspec.json.encode(endpoints) + b"\n")
    return HostBundle.open(folder)
