"""`overfly up`: runs a fleet that stays up, and that resumes where it stopped when started on the same folder.

- Mission time never goes back. The folder always holds a time a little ahead of the clock, and the next start resumes
  from there. While that cannot be written, the times that the nodes publish stand in for it.
- The fleet is initialised once. If its first start is interrupted, it has accepted no job yet, so the next start begins
  afresh.
- A start must be in the world of the last, unless an operator has stated another file: see `next_start.py`.
- A first start takes no name that is in use in the folder, and a fleet file of the user's there is never written over.
- The few files that a start needs have spare copies, so damage to any one of them does not keep the fleet down.
"""

import asyncio
import fcntl
import secrets
import shlex
import shutil
import statistics
import sys
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from overfly.contacts.notices import install_for_other_file
from overfly.imaging.imager import check_ops
from overfly.model import codec
from overfly.model.calls.endpoints import ENDPOINTS, Endpoints
from overfly.model.errors import InputError
from overfly.model.events.failures import Damaged
from overfly.model.fleets.file_description import FileDescription, WorldDescription
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet, plan_copy, with_files_copied
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inputs.own_files import refuse_taken
from overfly.model.timeouts import ROUND_WALL_S
from overfly.runtime.durable import (
    mend_from_spare,
    read_if_readable,
    read_if_there,
    write_durably,
    write_with_spare,
)
from overfly.runtime.host.rotation import rotate_for_ever
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.ipn_numbers import note_joined, note_numbering
from overfly.runtime.launch import next_start
from overfly.runtime.launch.endorsing import signed_with
from overfly.runtime.launch.local import claim, deploy_locally, renew_credentials, until_signalled
from overfly.runtime.layout import ARCHIVE, Deployment, Folders, Layout, lay_out_locally
from overfly.runtime.migrations.descriptions import upgraded_state
from overfly.runtime.migrations.folders import check_format, mark_format, take_over
from overfly.runtime.node.operator_log import OPERATOR_LOG
from overfly.runtime.overrun import FASTEST
from overfly.runtime.real_load import (
    require_carried,
    require_pieces_carried,
    require_speed_carried,
    top_speed,
)
from overfly.runtime.recorded_fleet import require_store_kept
from overfly.runtime.same_world import describe_file, describe_world
from overfly.runtime.shipping.stock import drop_tables
from overfly.runtime.stats import NodeStats, Stat
from overfly.security.tokens import new_first_token
from overfly.security.trust import AUTHORITY, AUTHORITY_KEY

STATE = "state.json"
_FLEET = "fleet.toml"
_RESUME = "resume_s"
_USERS_FLEET = "fleet.toml.not-a-copy"
"""This file says that the fleet has been started from the folder's own fleet file, which is therefore the user's."""
_LOST = (
    "Most control sites have lost their job records, so clients get 503: see {data}/overfly.log. Bring those disks "
    "back, restore a backup, or run `overfly accept-loss --data {data}`."
)
_LONGEST_UNWATCHED_S = 365 * 86400
"""The longest mission time for which nodes can plausibly have run on without their launcher.

If the nodes' stats file shows a time further ahead than this, it is taken to be damaged.
"""


class _State(codec.Extensible, frozen=True):
    """The settings that must stay the same when `overfly up` restarts. They are saved once the fleet has started."""

    layout: Layout
    token: str
    world: WorldDescription
    founding_token: str | None = None
    """A replaced token from which the keys have still followed. The next start endorses what it has signed."""
    fleet_id: str = ""
    restored_s: float | None = None
    endorsed: frozenset[bytes] = frozenset()
    session_key: bytes = b""
    stated_s: float = 0
    """As in `FileDescription`."""


def up(
    fleet_path: Path,
    data: Path,
    speed: float,
    on_ready: Callable[[Endpoints], None],
    *,
    tls: bool = False,
    replaces_token: bool = False,
) -> None:
    """Run a fleet until SIGINT or SIGTERM. With `replaces_token` it gets a new first token, and keeps all others."""
    fleet = load_fleet(fleet_path)
    data = data.absolute()
    folders = _folders(data)
    is_in_place = fleet_path.resolve() == (data / _FLEET).resolve()
    _refuse_foreign(data, folders, fleet_path, is_in_place=is_in_place)
    with ExitStack() as held:
        claim(data, folders, held)
        check_format(data, folders)
        authority = [folders.credentials / name for name in (AUTHORITY, AUTHORITY_KEY) if tls]
        mended = [path for path in (data / STATE, *authority) if mend_from_spare(path)]
        # This file is rewritten constantly, so a kill often leaves it different from its spare. That needs no alarm.
        mend_from_spare(data / _RESUME)
        require_store_kept(fleet, map(folders.node, fleet.sites), fleet_path)
        world = describe_world(fleet)
        state, stated = _earlier_state(data, world), next_start.stated_for(data, world)
        if state is None or (stated and state.world != world):
            require_carried(fleet, speed, fleet_path)
        elif top_speed(fleet) >= 1:  # A folder that is past the limit even in real time still starts.
            require_speed_carried(fleet, speed, fleet_path)
        numbering = next_start.admit(_earlier(data, state), fleet, world, fleet_path) if state else None
        file = describe_file(fleet, world, (stated or state).stated_s if state else 0)
        if is_in_place:
            write_durably(data / _USERS_FLEET, b"")
        (data / ENDPOINTS).unlink(missing_ok=True)
        fleet_id = (state and state.fleet_id) or secrets.token_hex(8)
        session_key = (state and state.session_key) or secrets.token_bytes(32)
        if state is None:
            deployment, start_s = (
                replace(
                    deploy_locally(fleet, folders, held, tls=tls), fleet_id=fleet_id, session_key=session_key
                ),
                0.0,
            )
            _clear(data, folders)
        else:
            token, endorsed = new_first_token() if replaces_token else state.token, state.endorsed
            if (old := state.founding_token or state.token) != token:
                endorsed |= signed_with(old.encode(), folders)
            deployment = deploy_locally(fleet, folders, held, state.layout, token, tls=tls)
            deployment = replace(
                deployment,
                session_key=session_key,
                endorsed=endorsed,
                fleet_id=fleet_id,
                restored_s=state.restored_s,
            )
            start_s = _resume_s(data, folders, fleet)
            if state.world != world:
                drop_tables(folders.contacts)
                install_for_other_file(folders.contacts, fleet, start_s)
            if numbering:
                note_numbering(data, numbering)
            _save_state(data, deployment, file, state)
        if stated:
            (data / next_start.NEXT_START).unlink()
        note_joined(data, fleet, ())
        take_over(data, deployment, fleet.names)
        # The nodes read copies of the scenes and the weather, so what becomes of the user's files harms no job.
        if (data / _USERS_FLEET).exists():
            deployment = replace(deployment, fleet=with_files_copied(fleet, folders.work))
        else:
            copy = copy_fleet(fleet_path, data)
            if fleet.scenes or fleet.weather:
                copied = load_fleet(copy)
                own = replace(fleet, scenes=copied.scenes, weather=copied.weather)
                deployment = replace(deployment, fleet=own)
        deployment = replace(deployment, has_desks=True, fleet_file=file)
        renew_credentials(deployment)
        supervisor = Supervisor(deployment, fleet.names, speed, start_s)
        supervisor.will_govern()
        for path in filter(Path.exists, authority):
            write_with_spare(path, path.read_bytes())
        for path in mended:
            supervisor.alarm(Damaged, [], f"{path} or its spare was damaged, and was mended from the other.")

        def announce() -> None:
            on_ready(publish_endpoints(deployment, data, held))

        until_signalled(_stay_up(supervisor, data, speed, announce, file, founding=state is None))


def change_at_next_start(
    fleet_path: Path, data: Path, give_up: Collection[str] = (), *, is_dry_run: bool = False
) -> next_start.NextStart:
    """Let the next start in `data` be on a fleet file that a running fleet cannot take. It may run meanwhile."""
    fleet, data = load_fleet(fleet_path), data.absolute()
    world = describe_world(fleet)
    if (state := _earlier_state(data, world)) is None:
        raise InputError(
            f"--data: `overfly up` has run no fleet in {data}; name its folder. For a cluster, run "
            f"`overfly cluster update BUNDLES --fleet {shlex.quote(str(fleet_path))}`"
        )
    check_ops(fleet)
    if state.world != world:
        require_pieces_carried(fleet, fleet_path)
    return next_start.state_file(
        _earlier(data, state), fleet, world, fleet_path, give_up, is_dry_run=is_dry_run
    )


def prepare_restored(fleet_path: Path, data: Path, from_s: float, fleet_id: str) -> Folders:
    """Set up the empty folder `data` as if `overfly up` had stopped there at mission time `from_s`.

    The fleet gets a new token. The caller fills in the nodes' disks, in the folders that are returned.
    """
    fleet = load_fleet(fleet_path)
    copy_fleet(fleet_path, data)
    with ExitStack() as held:
        state = _State(
            lay_out_locally(fleet, held),
            new_first_token(),
            describe_world(fleet),
            None,
            fleet_id,
            time.time(),
        )
    write_with_spare(data / _RESUME, repr(from_s).encode())
    write_with_spare(data / STATE, msgspec.json.encode(state))
    mark_format(data)
    _folders(data).work.mkdir()
    return _folders(data)


def _folders(data: Path) -> Folders:
    return Folders(data / "disks", data / "events", data / "logs", data)


async def _stay_up(
    supervisor: Supervisor,
    data: Path,
    speed: float,
    announce: Callable[[], None],
    file: FileDescription,
    *,
    founding: bool,
) -> None:
    deployment, clock = supervisor.deployment, supervisor.clock

    def resume_from(time_s: float) -> None:
        write_with_spare(data / _RESUME, repr(time_s).encode())

    def keep_ahead() -> None:
        try:
            resume_from(clock.now() + 3 * ROUND_WALL_S * min(speed, FASTEST * clock.speed))
        except OSError:
            supervisor.stats.sync()
            raise

    resume_from(clock.now())
    try:
        async with supervisor.started(founding=founding) as tasks:
            tasks.create_task(rotate_for_ever(supervisor))
            if founding:
                _save_state(data, deployment, file)
            keep_ahead()
            supervisor.run_clock()
            announced = warned = False
            while True:
                await asyncio.sleep(ROUND_WALL_S)
                with supervisor.trying_to_write(str(data / _RESUME)):
                    keep_ahead()
                sites = [site for site in deployment.fleet.sites if not supervisor.cannot_start(site)]
                serving = sites and all(supervisor.stats[site, Stat.SERVING] for site in sites)
                lost = any(supervisor.stats.of_all(Stat.RECORDS_LOST))
                # The operator needs the endpoints to accept a loss.
                if not announced and (serving or lost):
                    with supervisor.trying_to_write(str(data / ENDPOINTS)):
                        announce()
                        announced = True
                if lost and not warned:
                    with suppress(OSError):
                        print(_LOST.format(data=data), file=sys.stderr, flush=True)
                        warned = True
    finally:
        with supervisor.trying_to_write(str(data / _RESUME)):
            resume_from(clock.now())
            deployment.folders.stats.unlink()


def publish_endpoints(deployment: Deployment, folder: Path, held: ExitStack) -> Endpoints:
    """Write `endpoints.json`, and keep it locked until `held` closes. It is deleted before the ports are given up."""
    path, ca = folder / ENDPOINTS, str(deployment.authority) if deployment.authority else None
    endpoints = Endpoints(
        list(deployment.urls().values()), deployment.issued_token, ca, None if ca else str(path)
    )
    write_durably(path, msgspec.json.encode(endpoints) + b"\n")
    held.callback(path.unlink, missing_ok=True)
    fcntl.flock(held.enter_context(path.open("r+b")), fcntl.LOCK_EX)
    return endpoints


def _save_state(data: Path, deployment: Deployment, file: FileDescription, old: _State | None = None) -> None:
    state = _State(
        deployment.layout,
        deployment.token,
        file.world,
        None,
        deployment.fleet_id,
        deployment.restored_s,
        deployment.endorsed,
        deployment.session_key,
        file.stated_s,
    )
    write_with_spare(data / STATE, msgspec.json.encode(replace(old or state, **codec.known_fields(state))))


def _earlier_state(data: Path, world: WorldDescription) -> _State | None:
    if not (data / STATE).exists():
        # If mission time has passed here, starting afresh would erase the fleet's jobs.
        if read_if_there(data / _RESUME) not in (None, b"0", b"0.0"):
            raise InputError(
                f"{data / STATE}: is missing, and so is its spare; restore it, or name a new folder"
            )
        return None
    try:
        return codec.decode_json(upgraded_state((data / STATE).read_bytes(), data / _FLEET, world), _State)
    except UNDECODABLE as error:
        raise InputError(
            f"{data / STATE}: is damaged ({error}); restore it and delete its spare, or name a new folder"
        ) from None


def _earlier(data: Path, state: _State) -> next_start.Earlier:
    file = FileDescription(state.world, stated_s=state.stated_s)
    return next_start.Earlier(data, _folders(data), file, state.layout, data / _FLEET)


def _refuse_foreign(data: Path, folders: Folders, fleet_path: Path, *, is_in_place: bool) -> None:
    """Raise `InputError` if no fleet has been started in `data`, and a start would write over something there."""
    if any((data / f"{name}{spare}").exists() for name in (STATE, _RESUME) for spare in ("", ".spare")):
        return
    names = [ENDPOINTS, OPERATOR_LOG, ARCHIVE]
    names += [folder.name for folder in (folders.work, folders.events, folders.logs, folders.meters)]
    if not is_in_place:
        sources = plan_copy(fleet_path).sources
        names += [_FLEET, *(name for name in sources if sources[name].resolve() != (data / name).resolve())]
    refuse_taken(data, names, "up", "--data")


def _clear(data: Path, folders: Folders) -> None:
    """Delete the disks and event logs left by an interrupted first start."""
    for folder in (folders.work, folders.events):
        if folder.exists():
            shutil.rmtree(folder)
    write_with_spare(data / _RESUME, b"0")


def _resume_s(data: Path, folders: Folders, fleet: Fleet) -> float:
    # Nodes keep running while their launcher is paused, so they may have seen a later mission time than it saved. Every
    # node that was up published a time ahead of the clock. Taking the median ignores damaged values.
    if read_if_readable(folders.stats) is None:  # A bad sector in a mapped file would kill this process.
        folders.stats.unlink(missing_ok=True)
    shown_s = [time_s for time_s in NodeStats(folders.stats, fleet).of_all(Stat.BEFORE_S) if time_s > 0]
    seen_s = statistics.median_low(shown_s) if len(shown_s) > 2 else 0.0
    try:
        written_s = float((data / _RESUME).read_bytes())
    except (FileNotFoundError, ValueError):
        raise InputError(
            f"{data / _RESUME}: is damaged, and so is its spare; restore it and delete the spare, or name a new folder"
        ) from None
    return max(written_s, seen_s if seen_s < written_s + _LONGEST_UNWATCHED_S else 0.0)
