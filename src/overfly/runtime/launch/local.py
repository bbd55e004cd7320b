"""What `overfly run` and `overfly up` share: preparing this machine for a fleet, and running until a signal."""

import asyncio
import fcntl
import os
import resource
import secrets
import shutil
import signal
import sys
import threading
from collections.abc import Coroutine
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import uvloop

from overfly.aio.duties import until_a_duty_fails
from overfly.ground.workers import workers_wanted
from overfly.imaging.imager import check_ops
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.processes.parallel import usable_cores
from overfly.runtime.etcd.binary import find_etcd
from overfly.runtime.layout import ARCHIVE, Deployment, Folders, Layout, lay_out_locally
from overfly.security.tokens import new_first_token
from overfly.security.trust import issue_credentials


def deploy_locally(
    fleet: Fleet,
    folders: Folders,
    held: ExitStack,
    layout: Layout | None = None,
    token: str | None = None,
    *,
    tls: bool = False,
    stand_ins: bool = False,
) -> Deployment:
    """Return a deployment of `fleet` on loopback. Pass `layout` and `token` to reuse those of an earlier start.

    The fleet's ports stay reserved until `held` closes.
    """
    etcd, workers = prepare_machine(fleet, stand_ins=stand_ins), planner_workers(fleet)
    layout = lay_out_locally(fleet, held, layout)
    key = None if tls else secrets.token_bytes(32)
    return Deployment(
        fleet, layout, folders, token or new_first_token(), etcd, workers, folders.credentials, key
    )


def prepare_machine(fleet: Fleet, *, stand_ins: bool = False) -> Path:
    """Check that this machine can run the fleet's nodes, and return the path of its etcd."""
    if sys.platform != "linux":
        raise OverflyError("Real processes need Linux. `overfly simulate` runs anywhere.")
    check_ops(fleet, stand_ins=stand_ins)
    raise_file_limit()
    return find_etcd()


def raise_file_limit() -> None:
    _, max_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(max_files, 1 << 16), max_files))


def planner_workers(fleet: Fleet, *, beside_satellites: bool = True) -> int:
    """Return how many planner workers a site gets on this machine.

    Half of the CPU cores are left for satellites. On a host without satellites, one core is left for the site's own
    process and one for its etcd.
    """
    cores = usable_cores()
    return max(1, min(workers_wanted(fleet), cores // 2 if beside_satellites else cores - 2))


def renew_credentials(deployment: Deployment) -> None:
    """Issue every node's credentials, before any node starts.

    The certificate authority of an earlier start is kept only if the API uses TLS, because clients then trust it.
    Otherwise it is replaced, so that damaged or missing credentials cannot keep the fleet from starting.
    """
    if not deployment.tls:
        shutil.rmtree(deployment.credentials, ignore_errors=True)
    issue_credentials(deployment.fleet, deployment.layout.hosts, deployment.credentials, deployment.secret)


def claim(folder: Path, folders: Folders, held: ExitStack) -> None:
    """Lock `folder` against use by another fleet until `held` closes, and make the fleet's files private to this user.

    New files are made private through the umask. Nodes inherit it, and so do their etcd members.
    """
    held.callback(os.umask, os.umask(0o077))
    try:
        folder.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(folder, os.O_RDONLY)
    except OSError as error:
        raise OverflyError(f"{folder}: cannot be used ({error.strerror}); name another folder") from None
    held.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise OverflyError(f"{folder}: a fleet is running there; stop it, or name another folder") from None
    for older in (
        folders.work,
        folders.events,
        folders.logs,
        folders.meters,
        (folders.record or folder) / ARCHIVE,
    ):
        with suppress(OSError):
            older.chmod(0o700)


def until_signalled(work: Coroutine[Any, Any, None]) -> bool:
    """Run a coroutine on a new loop, and cancel it on SIGINT, SIGTERM or SIGHUP. Return whether it finished.

    Any other cancellation is a bug, and is raised.
    """

    async def main() -> bool:
        task, signalled = asyncio.create_task(until_a_duty_fails(work)), asyncio.Event()

        def stop(number: signal.Signals) -> None:
            signalled.set()
            task.cancel()
            if number != signal.SIGINT:  # Whoever presses Ctrl-C knows why it stops.
                with suppress(OSError):
                    print(f"overfly: stopping for {number.name}", file=sys.stderr, flush=True)

        if threading.current_thread() is threading.main_thread():
            for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
                # nohup ignores SIGHUP, and it must stay ignored.
                if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:
                    asyncio.get_running_loop().add_signal_handler(number, stop, number)
        try:
            await task
        except asyncio.CancelledError:
            if not signalled.is_set():
                raise
            return False
        return True

    return uvloop.run(main())
