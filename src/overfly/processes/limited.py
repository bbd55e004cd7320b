"""Runs a function that may hang or crash in a process of its own, within limits of time and memory.

    caller --forks--> monitor --forks--> worker --may start--> other programs

The worker runs the function. The monitor measures the worker and everything that it has started, and kills them all
before it exits. The worker leads a process group of its own, so a signal that it or one of its programs sends to its
group, as a shell's `kill 0` does, reaches neither the caller nor the monitor.

A fault strikes the calling satellite's process group, and the monitor passes it on: it pauses the worker's group while
the caller is paused, and kills it once the caller has gone. To be able to, the monitor has a process group of its own.

This guards against mistakes and not against malice: the worker has the caller's user, files and network.
"""

import contextlib
import ctypes
import faulthandler
import gc
import mmap
import os
import resource
import select
import signal
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn

import psutil

from overfly.model.errors import OverflyError, SceneUnreadable
from overfly.model.timeouts import SAMPLE_WALL_S
from overfly.processes.forks import adopt_orphans, fork, give_back_free_memory, outlive_parent
from overfly.processes.memory_file import memory_file

MAX_PROCESSES = 32
"""The most processes that may run at once, counting the worker and the programs that it starts."""

_LONGEST_TICK_WALL_S = 3 * SAMPLE_WALL_S
"""The most time that one interval between the monitor's measurements can add to the worker's sleeping time.

A longer interval means that the monitor was starved of CPU or its machine was frozen, and so was the worker.
"""
_NICENESS = 5
_ACTIVE = (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)
"""The states in which a thread is not asleep: it is running, or waiting for a processor or a disk."""
_RETURNED, _RAISED, _UNREADABLE, _MISBEHAVED = b"[returned]", b"[raised]", b"[unreadable]", b"[misbehaved]"
"""Tags that say how the function ended. The in-memory file that holds its outcome begins with one of them."""


class Limits(NamedTuple):
    time_limit_s: float
    """The limit on CPU time plus time asleep, in real seconds.

    Time spent paused, or waiting for a CPU or a disk, does not count.
    """
    memory_limit_mb: float
    """The limit on resident memory, not counting what the worker inherits from the caller."""


class Misbehaved(Exception):
    """Raised when the limited function exceeds a limit, crashes or exits.

    The message is a phrase that begins with a verb, such as "exited with status 1".
    """


class LimitedProcess:
    """Runs `work` once in a child process, within `limits`, starting at once. Raises OSError if the fork fails."""

    def __init__(self, work: Callable[[], bytes], limits: Limits) -> None:
        with contextlib.ExitStack() as opened:
            self._outcome = memory_file("outcome")
            opened.callback(os.close, self._outcome)
            self._line, theirs = socket.socketpair()
            opened.enter_context(self._line)
            with theirs:
                monitor = partial(_monitor, work, limits, psutil.Process(), theirs, self._outcome)
                self._pid = _fork_group("overfly monitor", monitor)
            self._opened = opened.pop_all()
        self.lost_its_monitor = False
        """After `result`, whether the monitor was killed. The function may then have done nothing wrong."""

    def fileno(self) -> int:
        """Return a descriptor that becomes readable once `result` would not block."""
        return self._line.fileno()

    def wake(self) -> None:
        """Let the monitor go on if a signal has stopped it. No limit is enforced while it stands."""
        os.kill(self._pid, signal.SIGCONT)

    def cancel(self) -> None:
        """Ask the process to end soon. `result` must still be called."""
        with contextlib.suppress(OSError):
            self._line.shutdown(socket.SHUT_WR)

    def result(self) -> bytes:
        """Wait for the function to end, and return the bytes that it returned. Call this only once.

        Raises the `OverflyError` that the function raised, or `Misbehaved` if it failed in any other way.
        """
        with self._opened:
            os.waitpid(self._pid, 0)
            if (data := _read(self._outcome, _RETURNED)) is not None:
                return data
            for tag, error in ((_RAISED, OverflyError), (_UNREADABLE, SceneUnreadable)):
                if (data := _read(self._outcome, tag)) is not None:
                    raise error(data.decode(errors="replace"))
            self.lost_its_monitor = not _has(self._outcome, _MISBEHAVED)
            data = _read(self._outcome, _MISBEHAVED) or b"lost the process that monitors it"
            raise Misbehaved(data.decode(errors="replace"))


def _fork_group(title: str, main: Callable[[], None]) -> int:
    """Run `main` in a child that leads a new process group, and return the id of both.

    Parent and child each make the group, as in a shell, so that neither goes on before it exists.
    """

    def lead() -> None:
        os.setpgid(0, 0)
        main()

    pid = fork(title, lead)
    with contextlib.suppress(PermissionError):  # The child has made the group, and has gone on to exec.
        os.setpgid(pid, pid)
    os.kill(pid, signal.SIGCONT)  # A pause may have struck it while it was still in this process's group.
    return pid


def _write(outcome: int, tag: bytes, data: bytes) -> None:
    """Replace the content of the file `outcome` with `tag` followed by `data`.

    The tag is written last, so that a writer that is killed midway leaves no tag, and its partial data is ignored.
    """
    os.ftruncate(outcome, 0)
    with open(outcome, "wb", closefd=False) as file:
        file.seek(len(tag))
        file.write(data)
    os.pwrite(outcome, tag, 0)


def _has(outcome: int, *tags: bytes) -> bool:
    return any(os.pread(outcome, len(tag), 0) == tag for tag in tags)


def _read(outcome: int, tag: bytes) -> bytes | None:
    if not _has(outcome, tag):
        return None
    with open(outcome, "rb", closefd=False) as file:
        file.seek(len(tag))
        return file.read()


# The monitor


def _monitor(
    work: Callable[[], bytes], limits: Limits, caller: psutil.Process, line: socket.socket, outcome: int
) -> None:
    """Run `work` in a worker process, enforce `limits`, and leave the result in the file `outcome`.

    Stop early if the caller closes its end of the socket `line`, as also happens when the caller is killed.
    """
    outlive_parent()
    adopt_orphans()
    _detach(keep=(line.fileno(), outcome))
    give_back_free_memory()  # It would count as inherited, and the worker could fill it unnoticed.
    for is_last_try in (False, True):
        watch = _Monitor(limits, caller, line)
        try:
            code = watch.until_end(_fork_worker(work, line, outcome))
        except Misbehaved as error:
            _end_descendants()
            _write(outcome, _MISBEHAVED, str(error).encode())
            return
        _end_descendants()
        if _has(outcome, _RETURNED, _RAISED, _UNREADABLE, _MISBEHAVED):
            return
        # The kernel's out-of-memory killer may pick a worker that kept its limits, so a killed worker is retried once.
        if code != -signal.SIGKILL or is_last_try:
            how = f"crashed ({signal.strsignal(-code)})" if code < 0 else f"exited with status {code}"
            _write(outcome, _MISBEHAVED, how.encode())
            return


def _detach(keep: tuple[int, ...]) -> None:
    """Cut this forked process off from the caller's sockets, files, signal handlers and shared memory.

    Only standard output, standard error and the descriptors in `keep` stay usable.
    """
    gc.freeze()
    faulthandler.disable()
    signal.set_wakeup_fd(-1)
    signal.pthread_sigmask(signal.SIG_SETMASK, (signal.SIGCHLD, signal.SIGINT, signal.SIGTERM, signal.SIGHUP))
    for number in signal.valid_signals():
        if callable(signal.getsignal(number)):
            signal.signal(number, signal.SIG_DFL)
    # Point descriptors at /dev/null instead of closing them. A closed number would be reused for another file, which an
    # inherited object might then write to.
    inherited = [int(path.name) for path in Path("/proc/self/fd").iterdir()]
    nothing = os.open(os.devnull, os.O_RDWR)
    for descriptor in set(inherited) - {1, 2, nothing, *keep}:
        os.dup2(nothing, descriptor, inheritable=descriptor == 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr = open(2, "w", buffering=1, closefd=False)  # noqa: SIM115
    # Make shared memory read-only. It holds the mission clock and SQLite's index, where a stray write would harm other
    # processes.
    for mapping in Path("/proc/self/maps").read_bytes().splitlines():
        span, access = mapping.split()[:2]
        if access == b"rw-s":
            start, end = (int(address, 16) for address in span.split(b"-"))
            ctypes.CDLL(None).mprotect(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.PROT_READ)


def _fork_worker(work: Callable[[], bytes], line: socket.socket, outcome: int) -> int:
    while True:
        try:
            return _fork_group("overfly plug-in", lambda: _work(work, line, outcome))
        except OSError:
            _stop_if_cancelled(line, wait_wall_s=1)


def _stop_if_cancelled(line: socket.socket, wait_wall_s: float = 0) -> None:
    poll = select.poll()
    poll.register(line, select.POLLIN)
    if poll.poll(1000 * wait_wall_s):
        raise Misbehaved("was cancelled")


class _Monitor:
    """Enforces the limits of time and memory on one worker process and all its descendants."""

    def __init__(self, limits: Limits, caller: psutil.Process, line: socket.socket) -> None:
        self._limits = limits
        self._caller = caller
        self._line = line
        self._monitor = psutil.Process()
        self._inherited_bytes = self._monitor.memory_info().rss
        self._earlier_cpu_s = sum(os.times()[2:4])
        self._asleep_s = 0.0

    def until_end(self, worker: int) -> int:
        """Wait for the worker and return its exit code. Raises `Misbehaved` if it exceeds a limit."""
        ticked_s = time.monotonic()
        while True:
            signal.sigtimedwait([signal.SIGCHLD], SAMPLE_WALL_S)
            _stop_if_cancelled(self._line)
            while (ended := os.wait4(-1, os.WNOHANG))[0]:
                pid, status, usage = ended
                if pid == worker:
                    self._check_memory(1024 * usage.ru_maxrss - self._inherited_bytes)
                    return os.waitstatus_to_exitcode(status)
            before_s, ticked_s = ticked_s, time.monotonic()
            if self._is_caller_paused():
                self._pause_with_caller(worker)
                ticked_s = time.monotonic()
            else:
                self._measure(worker, min(ticked_s - before_s, _LONGEST_TICK_WALL_S))

    def _pause_with_caller(self, worker: int) -> None:
        """Keep the worker's process group stopped until the caller goes on."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(worker, signal.SIGSTOP)
            while self._is_caller_paused():
                _stop_if_cancelled(self._line, SAMPLE_WALL_S)
            os.killpg(worker, signal.SIGCONT)

    def _is_caller_paused(self) -> bool:
        try:
            return self._caller.status() == psutil.STATUS_STOPPED
        except psutil.NoSuchProcess:
            return False

    def _measure(self, worker: int, tick_s: float) -> None:
        processes = self._monitor.children(recursive=True)
        if len(processes) > MAX_PROCESSES:
            raise Misbehaved(f"ran more than {MAX_PROCESSES} processes at once")
        cpu_s, used_bytes, is_asleep = sum(os.times()[2:4]) - self._earlier_cpu_s, 0, True
        for process in processes:
            with contextlib.suppress(psutil.Error, ProcessLookupError):
                if os.getpgid(process.pid) != worker:
                    raise Misbehaved("moved a process out of its process group")
                cpu_s += sum(process.cpu_times()[:4])
                is_asleep &= all(_is_asleep(thread.id) for thread in process.threads())
                if process.pid == worker:
                    used_bytes += process.memory_info().rss - self._inherited_bytes
                elif process.name() != "overfly plug-in":  # Before exec, a child shares the worker's memory.
                    used_bytes += process.memory_info().rss
        self._check_memory(used_bytes)
        self._asleep_s += tick_s if is_asleep else 0
        if cpu_s + self._asleep_s > self._limits.time_limit_s:
            raise Misbehaved(f"did not finish within {self._limits.time_limit_s:g} s (its `time_limit_s`)")

    def _check_memory(self, used_bytes: int) -> None:
        if used_bytes > 1e6 * self._limits.memory_limit_mb:
            raise Misbehaved(f"used more than {self._limits.memory_limit_mb:g} MB (its `memory_limit_mb`)")


def _is_asleep(thread: int) -> bool:
    try:
        return psutil.Process(thread).status() not in _ACTIVE
    except psutil.NoSuchProcess:  # It has only just ended, so it was running.
        return False


def _end_descendants() -> None:
    """Kill all of this process's descendants, and wait for them to end.

    The monitor adopts orphans, so once it has no child left, it has no descendant either.
    """
    with contextlib.suppress(ChildProcessError):
        while True:
            if not os.waitpid(-1, os.WNOHANG)[0]:
                for process in psutil.Process().children(recursive=True):
                    with contextlib.suppress(psutil.Error):
                        process.kill()
                signal.sigtimedwait([signal.SIGCHLD], SAMPLE_WALL_S)


# The worker


def _work(work: Callable[[], bytes], line: socket.socket, outcome: int) -> NoReturn:
    worker = os.getpid()

    def end(tag: bytes, data: bytes) -> NoReturn:
        # Native code can fork without triggering the audit hook, and then both processes reach this point.
        if os.getpid() == worker:
            _write(outcome, tag, data)
        os._exit(0)

    def forbid_fork(event: str, _: object) -> None:
        if event in ("os.fork", "os.forkpty"):
            end(_MISBEHAVED, b"forked its process; use threads or `subprocess` instead")

    line.close()
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.nice(_NICENESS)
    with contextlib.suppress(OSError):  # Have the out-of-memory killer choose this process before any node.
        Path("/proc/self/oom_score_adj").write_text("1000")
    sys.addaudithook(forbid_fork)
    try:
        data = work()
    except OverflyError as error:
        end(
            _UNREADABLE if isinstance(error, SceneUnreadable) else _RAISED,
            str(error).encode(errors="replace"),
        )
    except BaseException as error:
        end(_MISBEHAVED, f"failed: {error!r}".encode(errors="replace"))
    end(_RETURNED, data)
