"""`overfly host`: runs one host's share of a fleet, for as long as the machine is up.

- A host never initialises the job records by itself. An empty disk may belong to a new fleet or to a replaced machine,
  and nothing on the machine can tell which. So even a first start goes through the recovery in `etcd/rules.py`: it
  waits for every control site, and the records start empty only if all of them are new. A site is new only on the first
  start from its bundle, so a data folder that is missing later, such as a volume that is not mounted, counts as lost.
- Mission time is read from the wall clock. If the wall clock steps back, mission time stops until the wall clock
  catches up.
- One host cannot slow the clock for the other hosts, so a node that falls behind the clock only reports an overrun.
- Job plans depend on the fleet's contact plan, so its world may change only while no job is under way, and only on an
  operator's word: see `ground/fleet/file_record.py`.
"""

import asyncio
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from overfly.aio.duties import start_duty
from overfly.contacts.notices import COMMITTED, NoticeFile, install_for_other_file, take_restored
from overfly.ground.fleet.file_record import unstated_change
from overfly.model.errors import InputError
from overfly.model.events import fleet as logged
from overfly.model.fleets.file_description import FileDescription, WorldDescription, difference
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inputs.fields import suggestion
from overfly.model.inputs.own_files import refuse_taken
from overfly.model.timeouts import SAMPLE_WALL_S, SILENT_WALL_S
from overfly.processes.parallel import usable_cores
from overfly.processes.usage import Usage, live_cpu_s
from overfly.runs.events import EventLog
from overfly.runtime.clock import MissionClock
from overfly.runtime.cluster.credentials import EARLIER, FLEET, HostBundle
from overfly.runtime.cluster.file import Cluster
from overfly.runtime.cluster.same_token import ground_key, require_same_token
from overfly.runtime.durable import mend_from_spare, write_with_spare
from overfly.runtime.etcd.copies import RECORDS_FOLDER, mark_new, unmark_new
from overfly.runtime.etcd.owner import (
    of_another_cluster,
    of_no_cluster,
)
from overfly.runtime.host.injector import Injector
from overfly.runtime.host.rotation import rotate_for_ever
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.launch.local import claim, planner_workers, prepare_machine, until_signalled
from overfly.runtime.launch.up import STATE
from overfly.runtime.layout import Deployment, Folders
from overfly.runtime.migrations.descriptions import upgraded_status
from overfly.runtime.migrations.folders import FORMAT_FILE, check_format, mark_format, take_over
from overfly.runtime.migrations.keys import maker_keys
from overfly.runtime.node.database import DATABASE
from overfly.runtime.node.site_folder import adopt_site, check_site, name_site
from overfly.runtime.recorded_fleet import newest_records, require_store_kept
from overfly.runtime.same_world import describe_file, describe_world
from overfly.runtime.shipping.stock import drop_tables
from overfly.runtime.stats import Stat
from overfly.security.own_certificate import OwnCertificate
from overfly.security.trust import planning_name
from overfly.workloads.faults import read_faults, read_variation

STATUS = "status.json"
RECORD = "record"
_USAGE_WALL_S = 10.0


class HostOptions(Struct, frozen=True):
    nodes: Sequence[str]
    """The nodes to run. If this is empty, all of the host's nodes run."""
    faults_path: Path | None
    keep_mb: float
    sync_events: bool
    api_certificate: OwnCertificate | None = None


class Status(Struct, frozen=True):
    """The content of `status.json`, which is for monitoring and for the host's next start."""

    mission_s: float
    nodes: int
    down: list[str]
    serving: list[str]
    """The control sites on this host that know of a leader."""
    busy: list[str]
    """The nodes that still have work or data for a job. Satellites that are down are left out.

    A control site is busy if a job was open when it last heard a leader.
    """
    crashes: int
    restored: datetime | None
    """When the cluster was last restored from a backup, according to the cluster file that this host started with."""
    world: WorldDescription
    """The world that the host ran in."""
    sites: tuple[str, ...]
    """The cluster's control sites, which share its records and products."""
    cluster: str
    """The cluster's `id`."""
    clock: tuple[float, datetime]
    """The cluster's `speed` and `starts`."""
    ground_key: str = ""
    """The public key by which the nodes verified pieces. It changes with the first token."""


def host(bundle_folder: Path, data: Path, options: HostOptions, on_ready: Callable[[Status], None]) -> None:
    """Run a host's nodes until SIGINT or SIGTERM."""
    bundle, data = HostBundle.open(bundle_folder), data.absolute()
    own = bundle.host
    for node in set(options.nodes) - set(own.nodes):
        raise InputError(f"--node: {node!r} is not on {own.name}; {suggestion(node, own.nodes)}")
    names = [node for node in bundle.fleet.names if node in (options.nodes or own.nodes)]
    if options.api_certificate and not set(names).isdisjoint(bundle.fleet.sites):
        options.api_certificate.check(datetime.now(UTC))
        options.api_certificate.context()
    faults = read_faults(options.faults_path, bundle.fleet)
    folders = host_folders(data, sync_events=options.sync_events)
    with ExitStack() as held:
        left = open_folder(data, folders, bundle, held)
        if left is not None and not left.cluster:
            raise of_no_cluster(data)
        start_s = max(left.mission_s if left else 0.0, bundle.cluster.mission_s(time.time()))
        _refuse_sites_left_behind(bundle, folders)
        file = describe_file(bundle.fleet, world := describe_world(bundle.fleet), bundle.cluster.stated_s)
        sites = set(names) & set(bundle.fleet.sites)
        for site in sites:
            check_site(folders.node(site), bundle.owner)
        require_store_kept(bundle.fleet, map(folders.node, sites), bundle.folder / FLEET)
        if is_other_file := left is not None and left.world != world:
            _require_stated(bundle, file, map(folders.node, sites))
        for site in sites:
            if (data / STATUS).exists() or folders.node(site).exists() or bundle.has_started(site):
                bundle.note_start(site)
            else:
                _start_new(bundle, site, folders.node(site) / RECORDS_FOLDER)
            with suppress(OSError):  # A disk that is full must not keep the host from starting.
                name_site(folders.node(site), bundle.owner)
        deployment = replace(
            _deploy(bundle, folders, names),
            variation=read_variation(options.faults_path),
            fleet_file=file,
            boot_s=start_s,
            api_certificate=options.api_certificate,
        )
        for name in names:
            maker_keys(deployment, name)  # Otherwise its node would fail at every start.
        take_over(data, replace(deployment, token=bundle.token if bundle.has_token else ""), names)
        take_restored(
            NoticeFile(bundle_folder / COMMITTED, bundle.fleet).read(), folders.contacts, bundle.fleet
        )
        if is_other_file:
            drop_tables(folders.contacts)
            install_for_other_file(folders.contacts, bundle.fleet, start_s)
        supervisor = Supervisor(deployment, names, bundle.cluster.speed, start_s)
        for site in set(left.busy if left else ()) & set(bundle.fleet.sites):
            supervisor.stats[site, Stat.JOBS] = 1
        injector = Injector(supervisor, faults, folders.open_events(f"_injector.{own.name}"))
        running = _HostRun(bundle, world, supervisor, data, folders.open_events(f"_host.{own.name}"))
        until_signalled(running.run(injector, options.keep_mb, on_ready))


def _require_stated(bundle: HostBundle, file: FileDescription, sites: Iterable[Path]) -> None:
    if changed := unstated_change(newest_records(sites), file):
        raise InputError(
            f"{bundle.folder}: its fleet file is not the one that the fleet runs on ({changed}); use the newest "
            "bundle, or make the change with `overfly cluster update BUNDLES --fleet FILE` and copy all bundles"
        )


def _refuse_sites_left_behind(bundle: HostBundle, folders: Folders) -> None:
    """Raise `InputError` if this host has the data of a control site that another host is to run, and so lacks."""
    for other in bundle.cluster.hosts:
        for site in set(other.nodes) & set(bundle.fleet.sites) - set(bundle.host.nodes):
            if (folders.node(site) / DATABASE).exists():
                raise InputError(
                    f"{folders.node(site)}: may have the last copies of products, but cluster.toml puts {site} on "
                    f"{other.name}. Either list {site} under {bundle.host.name} in the operator's cluster.toml and run "
                    f"`overfly cluster update`, or move this folder to {other.name}. If {site} has already caught up "
                    "there, move the folder aside, and keep it until you know that no product is lost"
                )


def _start_new(bundle: HostBundle, site: str, records: Path) -> None:
    """Mark a site as new before its start is noted, so that a kill between the two does not make it a lost one."""
    mark_new(records)
    if not bundle.note_start(site):
        unmark_new(records)


def open_folder(data: Path, folders: Folders, bundle: HostBundle, held: ExitStack) -> Status | None:
    """Claim a host's folder until `held` closes, and return its last status. Raise `InputError` if it is unfit."""
    claim(data, folders, held)
    _refuse_foreign(data, folders)
    check_format(data, folders)
    if left := _last_status(data / STATUS, bundle):
        require_same_token(bundle, folders, data / STATUS, left.ground_key, was_busy=bool(left.busy))
    return left


def _refuse_foreign(data: Path, folders: Folders) -> None:
    """Raise `InputError` if no host has been started in `data`, and a start would write over something there."""
    if (data / f"{STATE}.spare").exists() and not (data / STATUS).exists():
        raise InputError(
            f"{data}: belongs to a fleet of `overfly up`; give this host a new folder. To take jobs and products to "
            "a cluster, use `overfly backup` and `overfly restore`"
        )
    has_spare = any((data / f"{name}.spare").exists() for name in (STATUS, FORMAT_FILE))
    if not has_spare and not folders.nodes.is_dir() and not any(folders.events.glob("_host.*")):
        # An empty folder may be where a volume is mounted.
        filled = [
            name for name in (RECORD, folders.work.name) if any(map(Path.is_file, (data / name).rglob("*")))
        ]
        refuse_taken(data, [STATUS, *filled], "host", "--data")


def prepare_restored_host(data: Path, bundle: HostBundle, from_s: float) -> None:
    """Mark the host folder `data` as restored at mission time `from_s`.

    The host will then start on this folder only with a bundle from the same restore as `bundle`.
    """
    fleet = bundle.fleet
    described = describe_world(fleet), fleet.sites, bundle.id, bundle.cluster.clock
    status = Status(from_s, 0, [], [], [], 0, bundle.cluster.restored, *described)
    for site in fleet.sites:
        adopt_site(host_folders(data).node(site), bundle.owner)
    write_with_spare(data / STATUS, msgspec.json.encode(status) + b"\n")
    mark_format(data)


def host_folders(data: Path, *, sync_events: bool = False) -> Folders:
    record = data / RECORD
    return Folders(data / "disks", record / "events", record / "logs", record, sync_events)


async def follow_wall_clock(clock: MissionClock, cluster: Cluster) -> None:
    """Keep mission time in step with the wall clock, for ever.

    Gradual adjustment by NTP moves the monotonic clock too, so only a jump of the wall clock needs a correction.
    """
    while True:
        clock.align(lambda: cluster.mission_s(time.time()))
        await asyncio.sleep(SAMPLE_WALL_S)


def _deploy(bundle: HostBundle, folders: Folders, names: Sequence[str]) -> Deployment:
    fleet, etcd = bundle.fleet, prepare_machine(bundle.fleet)
    token = bundle.token if set(names) & set(fleet.sites) else ""
    workers = planner_workers(fleet, beside_satellites=not all(map(fleet.is_station, names)))
    layout, several = bundle.cluster.layout(fleet), len(bundle.cluster.hosts) > 1
    deployment = Deployment(
        fleet, layout, folders, token, etcd, workers, bundle.credentials, places=bundle.cluster.places
    )
    if not names and bundle.host.name in bundle.cluster.planners:
        name = planning_name(bundle.host.name)
        deployment = replace(deployment, planner_workers=usable_cores(), planning_name=name)
    host_of = {
        node: host.name for host in (*bundle.cluster.hosts, *bundle.cluster.joined) for node in host.nodes
    }
    host_of |= {planning_name(name): name for name in bundle.cluster.planners}
    deployment = replace(deployment, restored_s=bundle.owner.restored_s, host_of=host_of)
    return replace(deployment, is_in_cluster=several, owner=bundle.owner, fleet_id=bundle.id, has_desks=True)


def _last_status(path: Path, bundle: HostBundle) -> Status | None:
    """Return the host's status when it last stopped, from the file at `path`, or None if there is none.

    Raises `InputError` if the file is damaged, if it and `bundle` are from different clusters or restores or
    differ in their control sites, epoch or clock, or if the fleet has changed while jobs were under way.
    """
    mend_from_spare(path)
    if not path.exists():
        return None
    world = describe_world(bundle.fleet)
    try:
        text = upgraded_status(path.read_bytes(), world, sites=bundle.fleet.sites, clock=bundle.cluster.clock)
        status = msgspec.json.decode(text, type=Status)
    except UNDECODABLE as error:
        raise InputError(f"{path}: is damaged ({error}); delete it and its spare") from None
    restored = bundle.cluster.restored
    if status.restored is not None and (restored is None or restored < status.restored):
        raise InputError(
            f"{path.parent}: this folder is from a restore that the bundle does not know of; keep the folder, "
            f"and use the newest bundle of its cluster. {_advice_for_lost_bundles(status)}"
        )
    if status.restored != restored:
        raise InputError(
            f"{path.parent}: this folder and the bundle are from different sides of a restore, and its nodes may hold "
            "data of jobs that the fleet has forgotten; use the newest bundle, and move the folder aside"
        )
    epoch = status.world.get("epoch", world["epoch"])
    if epoch != world["epoch"] or set(status.sites) != set(bundle.fleet.sites):
        raise InputError(
            f"{path.parent}: belongs to a cluster with the epoch {epoch} and the control sites "
            f"{', '.join(status.sites)}, which cannot change; start it with that cluster's bundle, or give this one a "
            "new folder. To take jobs and products to other control sites, use `overfly backup` and `overfly restore`"
        )
    if status.clock != bundle.cluster.clock:
        raise InputError(
            f"{path.parent}: belongs to another cluster, with another mission clock; give this host its own folder, "
            f"or a new one. {_advice_for_lost_bundles(status)}"
        )
    if status.cluster and status.cluster != bundle.id:
        raise of_another_cluster(path.parent, status.cluster)
    # A control site knows whether any job is under way. Other nodes know only what they have themselves.
    sites = set(bundle.host.nodes) & set(bundle.fleet.sites)
    busy = set(status.busy) & {*bundle.fleet.sites, *(() if sites else bundle.host.nodes)}
    if (changed := difference(status.world, world)) and busy:
        anyway = (
            ". If the control sites already serve on the new ones, start this host on a new folder instead"
        )
        raise InputError(
            f"{bundle.folder}: the fleet has changed ({changed}), but jobs were under way when this host stopped; "
            "start all hosts with their earlier bundles, and let the jobs end first. `overfly cluster update` has kept "
            f"those in the operator's bundle, under {EARLIER}/{'' if sites else anyway}"
        )
    return status


def _advice_for_lost_bundles(status: Status) -> str:
    """Return a sentence that tells how to make new bundles for the folder that has this status."""
    edits = [f'write `id = "{status.cluster}"`' if status.cluster else "take `id` out"]
    speed, starts = status.clock
    edits.append(f"write `speed = {speed!r}` and `starts = {starts.isoformat()}`")
    if status.restored is not None:
        edits.append(f"put `restored = {status.restored.isoformat()}` above the hosts")
    return (
        "Only if the bundles of that very cluster were lost: in the cluster.toml that a new "
        f"`overfly cluster init` has made, {', '.join(edits)}, and then run `overfly cluster update`"
    )


class _HostRun:
    def __init__(
        self,
        bundle: HostBundle,
        world: WorldDescription,
        supervisor: Supervisor,
        data: Path,
        events: EventLog,
    ) -> None:
        self._bundle, self._supervisor, self._data, self._events = bundle, supervisor, data, events
        self._world = world
        self._cluster, self._ground_key = bundle.id, ground_key(bundle)
        self._usage = Usage()

    async def run(self, injector: Injector, keep_mb: float, on_ready: Callable[[Status], None]) -> None:
        supervisor = self._supervisor
        following = start_duty(follow_wall_clock(supervisor.clock, self._bundle.cluster))
        with ExitStack() as stack:
            stack.callback(following.cancel)
            stack.callback(self._usage.stop_sampling)
            await injector.resume()
            async with supervisor.started(founding=False) as tasks:
                self._usage.start_sampling()
                tasks.create_task(injector.play())
                tasks.create_task(rotate_for_ever(supervisor, keep_mb))
                tasks.create_task(self._log_usage())
                on_ready(self._status())
                while True:
                    await asyncio.sleep(SILENT_WALL_S)
                    status = msgspec.json.encode(self._status()) + b"\n"
                    with supervisor.trying_to_write(str(self._data / STATUS)):
                        await asyncio.to_thread(write_with_spare, self._data / STATUS, status)

    def _status(self) -> Status:
        supervisor, stats = self._supervisor, self._supervisor.stats
        names = supervisor.names
        down = [name for name in names if supervisor.pid(name) is None]
        serving = [name for name in names if stats[name, Stat.SERVING] and name not in down]
        # Count sites even if they are down: one may have been the leader, and its jobs are still in the records.
        counted = [name for name in names if name not in down or name in self._bundle.fleet.sites]
        busy = [name for name in counted if stats[name, Stat.JOBS]]
        now_s = supervisor.clock.now()
        crashes, restored = supervisor.crashes, self._bundle.cluster.restored
        described = self._world, self._bundle.fleet.sites, self._cluster, self._bundle.cluster.clock
        return Status(now_s, len(names), down, serving, busy, crashes, restored, *described, self._ground_key)

    async def _log_usage(self) -> None:
        """Log a `usage` event at intervals, with the host's peak memory and its CPU time since the previous event.

        The CPU time is a difference and not a total, so that the events can be summed across restarts.
        """
        supervisor, name, before_s = self._supervisor, self._bundle.host.name, 0.0
        while True:
            cpu_s = max(before_s, await asyncio.to_thread(live_cpu_s))
            used = logged.Usage(round(cpu_s - before_s, 2), round(self._usage.peak_memory_mb))
            with supervisor.trying_to_write(str(self._events.path)):
                self._events.write(supervisor.clock.now(), name, *used.line())
                before_s = cpu_s
            await asyncio.sleep(_USAGE_WALL_S)
