"""Starts and supervises the nodes of one host, and controls that host's clock.

- A node that crashes is restarted, with exponential backoff while it keeps crashing.
- If a node cannot start, a fleet that has run before starts without it. That node is reported, and retried for ever.
- A node that joins the fleet is started as soon as the host hears of it, and one that retires is stopped.
- The clock stands still until every node is ready, and is slowed while the host cannot keep up. It also stands while
  the whole host is frozen.
- A disk that cannot be written, as when it is full, raises an alarm and does not end the host.
- No process that the supervisor started outlives it, even if the supervisor is killed.
"""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterator, Sequence

from overfly.aio.rpc import Channel
from overfly.model.errors import InputError, OverflyError
from overfly.model.events.failures import CannotStart, CannotWrite, Damaged, WithReason
from overfly.model.fleets.almanac import FIRST_DIGEST, Almanac
from overfly.model.fleets.fleet import Fleet
from overfly.model.timeouts import FROZEN_WALL_S, HUNG_WALL_S, ROUND_WALL_S, SAMPLE_WALL_S
from overfly.processes.forks import how_it_ended, say
from overfly.runtime.clock import NOTICE_WALL_S, MissionClock
from overfly.runtime.durable import read_if_readable
from overfly.runtime.joiners import HostVersions
from overfly.runtime.layout import Deployment
from overfly.runtime.node.database import DAMAGE_FOUND
from overfly.runtime.node.disk_errors import DISK_ERROR
from overfly.runtime.node.gauge import FileGauge
from overfly.runtime.node.operator_log import OPERATOR_LOG, OperatorLog
from overfly.runtime.overrun import Governor, leader_tolerance_s, wants_processor
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.stats import NodeStats, Stat
from overfly.runtime.supervision import CONTACT_CACHE, Compiling, Exited, Start, Started, signal_group

READY_WALL_S = 3 * HUNG_WALL_S
FIRST_RESTART_WALL_S = 0.05
STARTS_AWAITED = 4
"""The fleet stops waiting for a node that has exited this many times before it was ready."""

_ALARMS: dict[int, tuple[type[WithReason], str]] = {
    DISK_ERROR: (CannotWrite, "its disk is full or gives errors"),
    -signal.SIGBUS: (Damaged, "a file that it had mapped into memory was cut short or cannot be read"),
}
"""The kind and the reason of the alarm for each exit code of a process that a disk has ended."""
_FORKED_AT_ONCE = 32
"""On a busy host, a new process waits for a core far longer than it takes to fork one."""
_Report = Started | Exited | Compiling
_FORK_SERVER = "_fork_server"
_ONE_THREAD = dict.fromkeys(("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "NUMBA_NUM_THREADS"), "1")
_NO_HUGE_PAGES = {"NUMPY_MADVISE_HUGEPAGE": "0"}
"""Turns off NumPy's huge pages, because a process that touches a new one may stall while the kernel compacts memory."""


class _Child:
    def __init__(self) -> None:
        self.pid: int | None = None
        self.wanted = True
        self.gone = asyncio.Event()
        self.started_wall_s = 0.0
        self.restart_wall_s = FIRST_RESTART_WALL_S
        self.false_starts = 0
        self.last_code = 0
        self.ended_before_s = 0.0
        """`Stat.BEFORE_S` as the node's last process left it. It changes once the next one has started up."""


class Supervisor:
    def __init__(
        self,
        deployment: Deployment,
        names: Sequence[str],
        speed: float,
        start_s: float,
        fork_server: str = "overfly.runtime.host.fork_server",
    ) -> None:
        """`fork_server` names the module whose process forks the nodes."""
        self._fork_server_module = fork_server
        fleet, folders = Almanac(deployment.changes).roster(deployment.fleet), deployment.folders
        for folder in (folders.work, folders.logs, folders.events, folders.meters, folders.contacts):
            folder.mkdir(parents=True, exist_ok=True)
        folders.link_faults.unlink(missing_ok=True)
        folders.stats.unlink(missing_ok=True)
        for name in names:
            FileGauge(folders.gauges / name).doubt()
        self.deployment = deployment
        self.clock = MissionClock.create(folders.clock, speed, start_s)
        self.link_faults = LinkFaults(folders.link_faults, fleet)
        self.stats = NodeStats(folders.stats, fleet)
        self.names = list(names)
        self._children = {
            name: _Child() for name in (CONTACT_CACHE, *names, deployment.planning_name) if name
        }
        self._governor = Governor(speed, len(fleet.names))
        self._crashes = 0
        self._holds = 0
        self._forking = asyncio.Lock()
        self._started: asyncio.Queue[Started] = asyncio.Queue()
        self._launched = False
        self._unwritten: set[str] = set()

    @contextlib.asynccontextmanager
    async def started(self, *, founding: bool) -> AsyncIterator[asyncio.TaskGroup]:
        """Start every node, and enter the `with` block once all are ready. The clock is still stopped then.

        Tasks that are added to the yielded group are cancelled when the fleet stops.
        """
        self._founding = founding
        connection = self._open_fork_server()
        self._channel = await Channel[_Report].open(connection, _Report)
        self._channel.send(self.deployment)
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self._tasks.create_task(self._follow_fork_server())
                # Sites start first, because etcd takes longest. The first goes alone: until it has started, a stop
                # kills the fork server and waits for no child.
                first, *others = reversed(self._children)
                await self._fork(first, founding=founding)
                for at in range(0, len(others), _FORKED_AT_ONCE):
                    await self._fork(*others[at : at + _FORKED_AT_ONCE], founding=founding)
                await self._await_ready()
                self._tasks.create_task(self._follow_roster())
                yield self._tasks
                raise _Over
        except ExceptionGroup as group:
            for error in group.exceptions:
                if not isinstance(error, _Over):
                    raise error from error.__cause__
        finally:
            self._close_fork_server(connection)

    def will_govern(self) -> None:
        """Say, before any node starts, that `run_clock` will be called. The clock then begins at a cautious speed."""
        self.clock.set_pace(self._governor.speed)

    def run_clock(self) -> None:
        self.clock.renew()
        self.clock.run(self._governor.speed)
        self._tasks.create_task(self._renew_lease())
        self._tasks.create_task(self._govern())

    @contextlib.asynccontextmanager
    async def clock_held(self) -> AsyncIterator[None]:
        """Stop the mission clock for the duration of the `with` block.

        This does nothing if part of the fleet runs on other hosts, because their clocks would run on.
        """
        if self.deployment.is_in_cluster:
            yield
            return
        self._holds += 1
        self.clock.run(0)
        try:
            await asyncio.sleep(NOTICE_WALL_S)
            yield
        finally:
            self._holds -= 1
            if not self._holds:
                self.clock.run(self._governor.speed)

    @property
    def crashes(self) -> int:
        """How many processes have died without being killed by a fault."""
        return self._crashes + int(sum(self.stats.of_all(Stat.WORKER_CRASHES)))

    def cannot_start(self, name: str) -> bool:
        """Return whether the fleet has given up waiting for a node, and it has not become ready since."""
        return self._children[name].false_starts >= STARTS_AWAITED and not self.stats[name, Stat.READY]

    def alarm(self, kind: type[WithReason], about: list[str], reason: str) -> None:
        """Tell the operator of a failure that no node can report."""
        say(reason)
        if (record := self.deployment.folders.record) is not None:
            line = kind(about, [], reason).line()
            OperatorLog(record / OPERATOR_LOG, "_supervisor", self.clock.now).append(*line)

    @contextlib.contextmanager
    def trying_to_write(self, what: str) -> Iterator[None]:
        """Turn an `OSError` in the `with` block into an alarm, which is raised once until `what` is written again."""
        try:
            yield
        except OSError as error:
            if what not in self._unwritten:
                self._unwritten.add(what)
                self.alarm(CannotWrite, [], f"{what} cannot be written ({error}). This is tried again.")
        else:
            self._unwritten.discard(what)

    def pid(self, name: str) -> int | None:
        """Return the id of a node's process and process group, or None while it is down."""
        return self._children[name].pid if name in self._children else None

    def signal(self, name: str, number: signal.Signals) -> None:
        if (pid := self.pid(name)) is not None:
            signal_group(pid, number)

    async def kill(self, name: str) -> None:
        """Kill the node `name`, and keep it down until `revive`. It runs no more code once this returns."""
        while name not in self._children:  # It is just joining.
            await asyncio.sleep(ROUND_WALL_S)
        self._children[name].wanted = False
        if self.pid(name) is None:
            async with self._forking:  # Wait for any fork of this node that is in progress.
                pass
        self.signal(name, signal.SIGKILL)

    async def gone(self, name: str) -> None:
        """Wait until the last process of a killed node has exited, so that its disk is no longer in use."""
        if self.pid(name) is not None:
            await self._children[name].gone.wait()

    async def revive(self, name: str) -> None:
        await self.gone(name)
        self._children[name].wanted = True
        await self._fork(name, founding=False)

    def _open_fork_server(self) -> socket.socket:
        ours, theirs = socket.socketpair()
        command = [
            sys.executable,
            "-m",
            self._fork_server_module,
            str(theirs.fileno()),
            str(os.getpid()),
        ]
        with theirs, self.deployment.folders.log(_FORK_SERVER).open("ab") as log:
            self._fork_server = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[theirs.fileno()],
                env=os.environ | _ONE_THREAD | _NO_HUGE_PAGES,
                start_new_session=True,
            )
        return ours

    def _close_fork_server(self, connection: socket.socket) -> None:
        # Shut the socket down now: the event loop would close it only after the blocking wait below.
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
        self._channel.close()
        try:
            self._fork_server.wait(
                20 if any(child.started_wall_s for child in self._children.values()) else 0
            )
        except subprocess.TimeoutExpired:  # The fork server is still warming up, or is paused.
            signal_group(self._fork_server.pid, signal.SIGKILL)
            self._fork_server.wait()

    async def _follow_fork_server(self) -> None:
        while report := await self._channel.receive():
            if isinstance(report, Compiling):
                say(report.progress)
                continue
            child = self._children[report.name]
            if isinstance(report, Started):
                child.pid, child.started_wall_s = report.pid, time.monotonic()
                child.gone.clear()
                self._started.put_nowait(report)
                continue
            child.pid = None
            if report.name in self.names:
                child.ended_before_s = self.stats[report.name, Stat.BEFORE_S]
            child.gone.set()
            if child.wanted and not self._launched:
                self._note_false_start(report.name)
            if child.wanted:
                self._explain(report)
                self._crashes += 1
                self._tasks.create_task(self._restart(report.name))
        raise self._failure(_FORK_SERVER, "ended")

    def _explain(self, report: Exited) -> None:
        """Log how a process has ended, since one that was killed could not say so itself.

        Raise the alarm for a node that a disk has ended, but not again while its restarts end likewise.
        """
        with contextlib.suppress(OSError), self.deployment.folders.log(report.name).open("a") as log:
            log.write(f"{report.name} {how_it_ended(report.code)} at {self.clock.now():.1f} s.\n")
        child = self._children[report.name]
        lasted = time.monotonic() - child.started_wall_s > FROZEN_WALL_S
        if (
            report.name in self.names
            and report.code in _ALARMS
            and (lasted or report.code != child.last_code)
        ):
            kind, reason = _ALARMS[report.code]
            self.alarm(kind, [report.name], f"{report.name} restarts, since {reason}.")
        child.last_code = report.code

    def _note_false_start(self, name: str) -> None:
        self._children[name].false_starts += 1
        failure = self._failure(name, "ended while starting")
        if self._founding or all(map(self._is_hopeless, self.names)):
            raise failure
        if self._children[name].false_starts == STARTS_AWAITED:
            self.alarm(CannotStart, [name], f"{failure}. The fleet starts without it.")

    def _is_hopeless(self, name: str) -> bool:
        """A node with a salvage ahead of it fails at more starts than are awaited, in case its read errors pass."""
        return self.cannot_start(name) and not (self.deployment.folders.node(name) / DAMAGE_FOUND).exists()

    async def _fork(self, *names: str, founding: bool) -> None:
        async with self._forking:
            if down := tuple(
                name for name in names if self._children[name].wanted and self.pid(name) is None
            ):
                self._channel.send(Start(down, founding))
                for _ in down:
                    await self._started.get()

    async def _restart(self, name: str) -> None:
        child = self._children[name]
        lasted = time.monotonic() - child.started_wall_s > FROZEN_WALL_S
        child.restart_wall_s = FIRST_RESTART_WALL_S if lasted else 2 * child.restart_wall_s
        await asyncio.sleep(min(child.restart_wall_s, FROZEN_WALL_S))
        await self._fork(name, founding=False)

    async def _await_ready(self) -> None:
        give_up = time.monotonic() + READY_WALL_S
        for name in self.names:
            while self._children[name].wanted and not (
                self.stats[name, Stat.READY] or self.cannot_start(name)
            ):
                if time.monotonic() > give_up:
                    raise self._failure(name, f"was not ready within {READY_WALL_S} s")
                await asyncio.sleep(0.02)
        self._launched = True

    async def _follow_roster(self) -> None:
        """Run just the members of the roster. An accepted loss may take that back, and a node may then join anew.

        A run leaves its retired nodes switched on, since its faults may still name them.
        """
        versions, own = HostVersions(self.deployment), set(self.names)
        seen = dict.fromkeys(self.deployment.fleet.first.names, FIRST_DIGEST)
        while True:
            roster = versions.read().roster(self.deployment.fleet)
            members = versions.members(self.clock.now())
            seen = dict(seen.items() & members.items())
            for name in [name for name in self.names if name not in seen and self._children[name].wanted]:
                await self.kill(name)
                self.names = [other for other in self.names if other != name]
            for name in [name for name in members if name not in seen]:
                with self.trying_to_write(f"The keys of {name}"):
                    if self._takes_on(versions, roster, name) if name in roster.joined else name in own:
                        await self.gone(name)
                        self._add(name, roster)
                        await self._fork(name, founding=False)
                    seen[name] = members[name]
            await asyncio.sleep(ROUND_WALL_S)

    def _takes_on(self, versions: HostVersions, roster: Fleet, name: str) -> bool:
        """A node that can have no keys stays off, and the others run."""
        try:
            return versions.take_on(roster, name)
        except InputError as error:
            self.alarm(
                CannotWrite, [name], f"The keys of {name} cannot be written, so it stays off: {error}."
            )
            return False

    def _add(self, name: str, roster: Fleet) -> None:
        folders = self.deployment.folders
        FileGauge(folders.gauges / name).doubt()
        self.stats = NodeStats(folders.stats, roster)
        self._children[name] = _Child()
        self.names.append(name)

    async def _renew_lease(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_WALL_S)
            self.clock.renew()

    async def _govern(self) -> None:
        while True:
            await asyncio.sleep(ROUND_WALL_S)
            speed = self._governor.round(self.stats.of_all(Stat.LAGS), self._stuck())
            self.clock.set_pace(speed)
            if not self._holds:
                self.clock.run(speed)

    def _stuck(self) -> Iterator[int]:
        """Yield the number of each node that is too busy to publish its stats, and so to say that it lags."""
        fleet = self.deployment.fleet
        overdue_s = self.clock.now() - leader_tolerance_s(fleet.settings)
        for name in self.names:
            child, before_s = self._children[name], self.stats[name, Stat.BEFORE_S]
            is_overdue = before_s < overdue_s and before_s != child.ended_before_s
            if is_overdue and child.pid is not None and wants_processor(child.pid):
                yield self.stats.numbers[name]

    def _failure(self, name: str, what: str) -> OverflyError:
        log = self.deployment.folders.log(name)
        lines = (read_if_readable(log) or b"").decode(errors="replace").splitlines()
        return OverflyError(f"{name} {what}; see {log}" + (f", which ends: {lines[-1]}" if lines else ""))


class _Over(Exception):
    """Raised to cancel the remaining tasks of a task group whose body has finished."""
