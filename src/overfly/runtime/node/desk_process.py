"""A control site's order desk, as a child of its API process.

The desk is in the site's process group, so a fault of the site is one of the desk too. But the site goes on if the desk
ends, and starts another. Only the child imports the desk and its libraries.
"""

import asyncio
import logging
import os
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import uvloop

from overfly.aio.duties import start_duty
from overfly.aio.rpc import BlockingChannel, Message
from overfly.api import relay_to
from overfly.api.relay import DESK_FILES
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import Records
from overfly.model.timeouts import SILENT_WALL_S
from overfly.processes.forks import how_it_ended, say, set_title
from overfly.processes.memory_file import memory_file
from overfly.processes.spawn import spawn
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.runtime.node.frozen import until_frozen
from overfly.runtime.node.records_proxy import RecordsProxy, RecordsServer
from overfly.security.tokens import Tokens


class _Start(Message, frozen=True):
    site: str
    token: str
    relay: str
    catalogue: str


class DeskProcess:
    """Keeps a desk running. `relay` is the Unix socket on which the site takes requests."""

    def __init__(self, deployment: Deployment, site: str, relay: Path) -> None:
        self._start = _Start(site, deployment.token, str(relay), str(deployment.folders.catalogue(site)))
        self._fleet = deployment.fleet
        path = relay.with_name("desk")
        # This outlives each desk, so that requests wait for one that is starting.
        self._listener = socket.create_server(str(path), family=socket.AF_UNIX, backlog=socket.SOMAXCONN)
        self.app = relay_to(path, DESK_FILES)

    async def run(self, records: Records) -> None:
        while True:
            try:
                ending = how_it_ended(await self._run_one(records))
            except OSError as error:
                ending = f"could not run ({error})"
            say(f"The order desk {ending}, and is started again.")
            await asyncio.sleep(SILENT_WALL_S)

    async def _run_one(self, records: Records) -> int:
        """Start a desk, serve it the records until it ends, and return its exit code."""
        with ExitStack() as held:
            ours, theirs = socket.socketpair()
            # The fleet goes in a file, since it may be more than the socket holds.
            with theirs, os.fdopen(memory_file("fleet"), "w+b") as fleet:
                fleet.write(codec.encode(self._fleet))
                fleet.seek(0)
                socket.send_fds(ours, [b"\0"], [self._listener.fileno(), fleet.fileno()])
                BlockingChannel[None](ours, None).send(self._start)
                process = spawn(_run_desk, stdin=theirs.fileno())
            held.callback(process.kill)
            streams = await asyncio.open_unix_connection(sock=ours)
            held.callback(streams[1].close)
            held.callback(start_duty(_kill_if_frozen(process)).cancel)
            with suppress(EOFError):
                await RecordsServer(streams).run(records)
        return await asyncio.to_thread(process.wait)


async def _kill_if_frozen(process: "subprocess.Popen[bytes]") -> None:
    """The requests that wait for a frozen desk would use up their tokens' turns at this site."""
    await until_frozen(process.pid)
    process.kill()


async def _hear_api_process(records: RecordsProxy) -> None:
    """End the desk with the API process, and say nothing, since that is no fault of the desk's."""
    with suppress(EOFError):
        await records.run(print)
    os._exit(0)


def _run_desk() -> None:
    set_title("overfly desk")
    os.setpriority(os.PRIO_PROCESS, 0, max(5, os.getpriority(os.PRIO_PROCESS, 0)))  # Behind every node.
    logging.getLogger("stac_fastapi").setLevel(logging.ERROR)  # Its import warns of settings that go unused.
    from overfly.desk.app import serve
    from overfly.desk.books import Books
    from overfly.desk.desk import Desk
    from overfly.desk.ground_control import GroundControl
    from overfly.desk.lookout import Lookout
    from overfly.desk.worker import Worker
    from overfly.imaging.imager import scenes_of

    connection = socket.socket(fileno=sys.stdin.fileno())
    listening, reading = socket.recv_fds(connection, 1, 2)[1]
    listener = socket.socket(fileno=listening)
    with os.fdopen(reading, "rb") as file:
        fleet = codec.decode(file.read(), Fleet)
    start = BlockingChannel[_Start](connection, _Start).receive()
    assert start is not None

    async def run() -> None:
        records = RecordsProxy(await asyncio.open_unix_connection(sock=connection))
        ground = GroundControl(relay_to(Path(start.relay), DESK_FILES))
        desk = Desk(
            start.site,
            Books(records),
            ground,
            Tokens(records, start.token, upgrade=token_upgrade),
            Worker(),
            Lookout(fleet, records),
            lambda: scenes_of(fleet),
        )
        await asyncio.gather(_hear_api_process(records), serve(desk, listener, Path(start.catalogue)))

    uvloop.run(run())
