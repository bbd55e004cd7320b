"""A control site's API process: the child that runs the site's etcd member and takes its clients' requests.

Ground control blocks the site's event loop for tens of milliseconds at a time, and neither Raft nor a status read
should wait for that. The API process is in the site's process group and reads the same link faults, so an injected
fault affects both processes alike.

Importing this module loads gRPC, which does not survive a fork. Import it only in the API process.
"""

import asyncio
import os
import socket
import time
import traceback
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import NoReturn

from overfly.api import make_front, relay_to, serve
from overfly.api.desk import with_desk
from overfly.api.monitoring.deliveries import Deliveries
from overfly.api.monitoring.latency import with_latency
from overfly.api.operations.loss import with_acceptance
from overfly.api.products.direct import with_direct_downloads
from overfly.ground.bugs import report_bug
from overfly.ground.records.archive import count_in, record_in
from overfly.ground.records.loss import Remains, records_after_loss, records_without_witness, remains_in
from overfly.ground.records.schema import HEAD, LEADER, Head, digest_key, head_of
from overfly.model import codec
from overfly.model.calls.sessions import name_of_run
from overfly.model.errors import Refused
from overfly.model.jobs.job import JobRecord
from overfly.runtime.clock import MissionClock
from overfly.runtime.etcd.copies import RECORDS_FOLDER
from overfly.runtime.etcd.member import AfterLoss, Disputed, Member, Mended
from overfly.runtime.etcd.records import EtcdRecords
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.runtime.node.desk_process import DeskProcess
from overfly.runtime.node.disk import DiskReader, read_data, read_labels
from overfly.runtime.node.disk_errors import end_if_disk_error
from overfly.runtime.node.ports import crash_on_loop_errors
from overfly.runtime.node.product_parts import ProductParts
from overfly.runtime.node.records_proxy import RecordsServer
from overfly.runtime.node.witness_stations import WitnessStations
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.security.identity import Identity
from overfly.security.own_certificate import ApiCertificates
from overfly.security.rejections import Rejections
from overfly.security.tokens import Tokens


async def run_api_process(
    deployment: Deployment,
    name: str,
    connection: socket.socket,
    listener: socket.socket,
    relay: Path,
    founding: bool,
) -> None:
    """Run the etcd member and the HTTP API of the control site `name`, until the process is killed.

    `connection` leads to the site's main process, and `listener` accepts clients. Requests that this process cannot
    answer itself are forwarded to the Unix socket `relay`.
    """
    crash = partial(_crash, name)
    crash_on_loop_errors(crash)
    site = RecordsServer(await asyncio.open_unix_connection(sock=connection))
    folder, reject = deployment.folders.node(name), Rejections(site.log)
    identity = Identity(deployment.credentials, name, reject)
    cut = LinkFaults(deployment.folders.link_faults, deployment.fleet).cut
    now = MissionClock.open(deployment.folders.clock).now
    stations = WitnessStations(deployment, name, identity)
    member = Member(
        name,
        deployment.layout.members(),
        folder / RECORDS_FOLDER,
        deployment.etcd,
        founding=founding,
        log=site.log,
        cut=cut,
        identity=identity,
        witnesses=stations.witnesses,
        after_loss=_after_loss(deployment, name, folder, now),
        owner=deployment.owner,
        is_writer=lambda state: (entry := state.get(LEADER)) is not None and entry.value == name.encode(),
    )
    records = EtcdRecords(member)
    disk = DiskReader(folder)

    def archived(key: str) -> JobRecord | None:
        replica = member.replica
        if replica is None or count_in(disk.label) < head_of(replica.state.get(HEAD)).count:
            return None

        def digest_of(number: int) -> bytes | None:
            entry = replica.state.get(digest_key(number))
            return entry.value if entry else None

        return record_in(disk.label, key, digest_of)

    desk = DeskProcess(deployment, name, relay) if deployment.has_desks else None
    parts = ProductParts(folder, member.exchange.open_for_parts, partial(cut, name))
    member.exchange.on_parts = parts.serve
    behind = with_desk(with_direct_downloads(relay_to(relay), parts.read), desk.app if desk else None)
    behind = with_latency(behind, Deliveries(records, partial(read_data, folder)), now)
    behind = with_acceptance(behind, member.loss, member.accept_loss, member.refusal)
    tokens = Tokens(
        records,
        deployment.token,
        issued_token=deployment.issued_token,
        peek=records.peek,
        upgrade=token_upgrade,
    )
    # A fleet with TLS takes sessions too, since a proxy may offer it to clients over plain HTTP.
    run = name_of_run(deployment.session_key, deployment.loopback_key or deployment.secret)
    front = make_front(
        behind,
        records,
        archived,
        tokens,
        reject,
        member.tell_witness,
        now,
        run=run,
        other_fleets_ports=deployment.other_fleets_ports,
        awaited_sites=member.awaited_sites,
        why_lost=member.why_lost,
    )
    own, address = deployment.api_certificate, deployment.layout.hosts[name]
    certificates = ApiCertificates(identity, own, address) if own else None
    tls = certificates.context if certificates else identity.for_clients() if deployment.tls else None
    api = serve(front, listener, partial(report_bug, site.log, name), tls)
    try:
        await asyncio.gather(
            member.run(),
            stations.follow_roster(),
            site.run(records, member.sealed_mark),
            api,
            *([certificates.follow(site.log)] if certificates else []),
            *([desk.run(records)] if desk else []),
        )
    except Exception as error:
        crash(error)


def _after_loss(deployment: Deployment, name: str, folder: Path, now: Callable[[], float]) -> AfterLoss:
    def mend(old: Mapping[str, bytes], sent: Mapping[str, bytes]) -> Mended:
        remains = {site: codec.decode(encoded, Remains) for site, encoded in sent.items()}
        try:
            records = records_after_loss(old, name, remains, deployment.fleet, now(), time.time())
        except Refused as dispute:
            raise Disputed(str(dispute)) from None
        return Mended(records, codec.decode(records[HEAD], Head).cursor_base)

    return AfterLoss(
        lambda: codec.encode(remains_in(partial(read_labels, folder))),
        mend,
        lambda records: records_without_witness(records, now()),
    )


def _crash(name: str, error: BaseException) -> NoReturn:
    """End this process. The site then crashes too, and the supervisor restarts both."""
    end_if_disk_error(name, error)
    try:
        traceback.print_exception(error)
    finally:
        os._exit(1)
