"""Commands that set up and run a fleet on many hosts. docs/operations.md has examples."""

import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from overfly.cli.fleet import Faults, Out, Workload, suggest_check
from overfly.cli.inputs import tell_inputs
from overfly.cli.options import AsJson, FleetFile, Speed, positive
from overfly.cli.output import print_json, show
from overfly.model.errors import InputError

if TYPE_CHECKING:
    from overfly.runtime.cluster.credentials import HostBundle
    from overfly.runtime.cluster.file import Host

ClusterFolder = Annotated[Path, typer.Argument(help="The folder that `overfly cluster init` wrote.")]
_HOST = "[NAME=]ADDRESS"
_START = "overfly host BUNDLE --data DIR"


def init(
    folder: Annotated[Path, typer.Argument(help="A new folder, for the cluster file and the bundles.")],
    fleet: FleetFile,
    host: Annotated[list[str], typer.Option(metavar=_HOST, help="A host for nodes of any kind. Repeat it.")],
    ground: Annotated[
        list[str] | None, typer.Option(metavar=_HOST, help="A host for stations, which then go to no --host.")
    ] = None,
    planner: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="A host that has no nodes, and only plans.")
    ] = None,
    first_port: Annotated[
        int, typer.Option(min=1, max=65_535, help="Where each host's ports begin.")
    ] = 10_000,
    speed: Speed = 1,
    start_in: Annotated[
        float | None,
        typer.Option(
            min=0, max=1e9, help="Wall seconds until mission time 0. Without it, 0 is the fleet's epoch."
        ),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Place a fleet's nodes on hosts, and write each host's bundle: the cluster file, keys and certificates."""
    from overfly.runtime.cluster import credentials
    from overfly.runtime.cluster.file import Cluster
    from overfly.runtime.cluster.placement import place

    if start_in is None and speed != 1:
        raise InputError("--speed: only at speed 1 can mission time be real time; give --start-in too")
    loaded = tell_inputs(fleet)
    if start_in is None and loaded.epoch > datetime.now(UTC):
        raise InputError(
            f"{fleet}: `epoch` is {loaded.epoch:%Y-%m-%d %H:%M} UTC, and the cluster would serve nothing until then; "
            "give an epoch that has passed, or give --start-in 0 to have the cluster's clock begin at the epoch now"
        )
    starts = loaded.epoch if start_in is None else datetime.now(UTC) + timedelta(seconds=start_in)
    hosts = place(loaded, _hosts(host, first_port), _hosts(ground or [], first_port))
    cluster = Cluster(speed, starts, hosts, planners=tuple(planner or ()))
    _announce(credentials.create(folder, fleet, cluster), as_json)


def add_planner(
    folder: ClusterFolder,
    name: Annotated[str, typer.Argument(help="A name for the new host.")],
    as_json: AsJson = False,
) -> None:
    """Issue the bundle of one more host that only plans. It can join while the fleet serves."""
    from overfly.runtime.cluster import credentials

    bundle = credentials.add_planner(folder, name)
    show({"bundle": str(bundle)}, f"Copy {bundle} to the host, and there run: {_START}", as_json)


def add_host(
    folder: ClusterFolder,
    host: Annotated[str, typer.Argument(metavar=_HOST, help="The new host.")],
    fleet: Annotated[Path, typer.Option(help="The fleet file that adds satellites or stations.")],
    node: Annotated[
        list[str] | None, typer.Option(help="Take only this new node. Repeat it for more.")
    ] = None,
    first_port: Annotated[int, typer.Option(min=1, max=65_535, help="Where its ports begin.")] = 10_000,
    as_json: AsJson = False,
) -> None:
    """Issue the bundle of a host for nodes that are to join. It can start while the fleet serves."""
    from msgspec.structs import replace

    from overfly.runtime.cluster import credentials

    bundle = credentials.add_host(
        folder, replace(_hosts([host], first_port)[0], nodes=tuple(node or ())), fleet
    )
    then = f"Then run: overfly fleet change {fleet} --data {folder}"
    show({"bundle": str(bundle)}, f"Copy {bundle} to the host, and there run: {_START}\n{then}", as_json)


def update(
    folder: ClusterFolder,
    fleet: Annotated[
        Path | None,
        typer.Option(help="The whole fleet from the next start on, for a change that takes a stop."),
    ] = None,
    give_up: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NODE", help="A node that has joined, and that the fleet file is meant to leave out."
        ),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Issue every bundle again, with new keys, after a change to the fleet or the cluster file."""
    from overfly.runtime.cluster import credentials

    _announce(credentials.update(folder, fleet, lambda: _require_idle(folder), give_up or ()), as_json)
    if not as_json:
        print(f"Only if this cluster has never run, first delete {folder / credentials.HOSTS}/*/*.started.")


def _require_idle(folder: Path) -> None:
    """Raise unless the cluster is stopped, or has no job under way and admits none."""
    from overfly.client import Client
    from overfly.model.calls.listing import Query
    from overfly.model.errors import NoAnswer, NotRunning, Refused
    from overfly.model.jobs.job import UNDER_WAY

    rule = "the fleet or its first token can change only while no job is under way, so the bundles are as they were"
    with Client.from_folder(folder, retry_for_s=0) as client:
        try:
            is_paused = client.admission().pause is not None
            job = next(client.jobs(Query(frozenset(UNDER_WAY))), None)
        except NotRunning:
            print(
                "overfly: no control site is running to say whether jobs are under way. If the hosts refuse the new "
                f"bundles for that, the present ones are kept under {folder / 'earlier'}.",
                file=sys.stderr,
            )
            return
        except NoAnswer as error:
            raise NoAnswer(f"{rule}; the cluster runs, but cannot say whether one is: {error}") from None
    pausing = "" if is_paused else "run `overfly admission pause`, and "
    if job is not None:
        raise Refused(f"{rule}; {job.key!r} is {job.status}, so {pausing}let all jobs end or cancel them")
    if not is_paused:
        raise Refused(f"{rule}; the cluster still admits jobs, so {pausing}update again")


def adopt(
    bundle: Annotated[Path, typer.Argument(help="This host's bundle.")],
    data: Annotated[Path, typer.Option(help="The folder that this host has run on.")],
    as_json: AsJson = False,
) -> None:
    """Say that a stopped host's folder, which names no cluster, is this cluster's own, and no other's."""
    from overfly.runtime.migrations.adoption import adopt as name

    name(bundle, data)
    show({"adopted": str(data)}, f"{data} now names this cluster. Start its host.", as_json)


def host(
    bundle: Annotated[Path, typer.Argument(help="This host's bundle.")],
    data: Annotated[Path, typer.Option(help="The folder for the nodes' disks and this host's record.")],
    node: Annotated[list[str] | None, typer.Option(help="Start only this node. Repeat it for more.")] = None,
    faults: Faults = None,
    keep_mb: Annotated[float, typer.Option(callback=positive, help="How much old record to keep.")] = 2000,
    # Synced events let `overfly check` judge a record across a power cut. They are off since only the check needs
    # them, and each turn of a node that logs costs a sync. Turn them on for a test that cuts a host's power. See
    # `journal/many-machines.md`.
    sync_events: Annotated[
        bool, typer.Option("--sync-events", help="Sync each event, so that the record outlasts a power cut.")
    ] = False,
    api_cert: Annotated[
        Path | None, typer.Option(help="Serve the API under this certificate and its chain, in PEM format.")
    ] = None,
    api_key: Annotated[Path | None, typer.Option(help="The private key of --api-cert.")] = None,
    as_json: AsJson = False,
) -> None:
    """Start and supervise one host's nodes, until Ctrl-C."""
    from overfly.runtime.cluster.host import HostOptions, Status
    from overfly.runtime.cluster.host import host as drive
    from overfly.security.own_certificate import OwnCertificate

    if (api_cert is None) != (api_key is None):
        raise InputError("--api-cert and --api-key go together; give both")
    own = OwnCertificate(api_cert.absolute(), api_key.absolute()) if api_cert and api_key else None

    def announce(status: Status) -> None:
        started = f"{status.nodes} nodes are" if status.nodes else "The host is"
        show(status, f"{started} started, at mission time {status.mission_s:.0f} s.", as_json)

    drive(bundle, data, HostOptions(node or (), faults, keep_mb, sync_events, own), announce)


def play(
    folder: ClusterFolder,
    workload: Workload,
    out: Out,
    linger: Annotated[float, typer.Option(min=0, help="Mission seconds for the stores to empty in.")] = 3600,
    as_json: AsJson = False,
) -> None:
    """Play a workload against a running cluster."""
    from overfly.cli import display
    from overfly.runtime.cluster.play import play as drive

    with display.progress() as on_status:
        tally = drive(folder, workload, out, linger, on_status)
    show(
        tally,
        f"Of {tally.lines:,} lines, {tally.admitted:,} were admitted and {tally.delivered:,} delivered.",
        as_json,
    )


def merge(
    folder: ClusterFolder,
    played: Annotated[Path, typer.Argument(help="The --out folder of `overfly play`.")],
    parts: Annotated[list[Path], typer.Argument(help="The record/ folder of each host's --data.")],
    out: Out,
    faults: Annotated[Path | None, typer.Option(help="The fault file that the hosts were given.")] = None,
    host_faults: Annotated[
        Path | None, typer.Option(help="What was done to whole machines: JSON Lines.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Join the clients' and the hosts' records into one, for `overfly check`."""
    from overfly.cli import display
    from overfly.runtime.cluster.merge import merge as join

    summary = join(folder, played, parts, out, faults, host_faults)
    show(summary.to_json(), display.summary_text(summary), as_json)
    suggest_check(out)


def _hosts(given: list[str], first_port: int) -> list["Host"]:
    from overfly.runtime.cluster.file import Host

    pairs = (text.rpartition("=") for text in given)
    return [Host(name or address, address, first_port) for name, _, address in pairs]


def _announce(bundle: "HostBundle", as_json: bool) -> None:

    if as_json:
        return print_json(bundle.cluster)
    for each in bundle.cluster.hosts:
        sites = [node for node in each.nodes if node in bundle.fleet.sites]
        print(f"{each.name}: {len(each.nodes)} nodes" + "".join(f", control site {site}" for site in sites))
    for name in bundle.cluster.planners:
        print(f"{name}: only plans")
    print(f"Copy {bundle.folder / 'hosts' / 'NAME'} to each host, and there run: {_START}")
