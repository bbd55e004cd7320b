"""One etcd process, which runs in its site's process group and dies with its site.

It has no network port. It listens on Unix sockets in a folder that only the site's own user can enter.
"""

import os
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from overfly.runtime.etcd.labels import CLIENT, INWARD, peer_url, socket_name
from overfly.runtime.etcd.scratch import filter_for_new_member

SETTINGS = (
    "--heartbeat-interval=100",
    "--election-timeout=800",
    "--pre-vote=true",
    # etcd's strict check would refuse a new member while another site is down. `rules.next_change` protects the quorum
    # instead.
    "--strict-reconfig-check=false",
    "--snapshot-count=1000",
    "--max-snapshots=2",
    # The site deletes log files itself, once a checkpoint has made them needless.
    "--max-wals=0",
    f"--quota-backend-bytes={4 << 30}",
    "--enable-grpc-gateway=false",
    f"--max-request-bytes={10 << 20}",
    "--logger=zap",
    "--log-level=error",
)
ENVIRONMENT = {"GOMAXPROCS": "2", "GOGC": "50"}
"""etcd needs a small part of one core, and each further thread spins while it looks for work."""

# This script asks the kernel for SIGKILL when its parent dies, applies any filter of `scratch.py`, and then execs etcd.
# It is a separate program because running Python between fork and exec is unsafe in a process with threads.
_DIE_WITH_PARENT = """
import ctypes, os, struct, sys
PR_SET_PDEATHSIG, SIGKILL, PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP, FILTER = 1, 9, 38, 22, 2
prctl = ctypes.CDLL(None).prctl
if program := bytes.fromhex(sys.argv[2]):
    held = ctypes.create_string_buffer(program)
    prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    prctl(PR_SET_SECCOMP, ctypes.c_ulong(FILTER), struct.pack("HP", len(program) // 8, ctypes.addressof(held)))
if prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 and os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[3], sys.argv[3:])
"""


def cluster_flags(labels: Sequence[str], *, new: bool) -> list[str]:
    members = ",".join(f"{label}={peer_url(label)}" for label in labels)
    return [f"--initial-cluster={members}", f"--initial-cluster-state={'new' if new else 'existing'}"]


class EtcdProcess:
    def __init__(self, binary: Path, label: str, data: Path, sockets: Path, flags: Sequence[str]) -> None:
        self._output = data.parent / "etcd.log"
        self._sockets, self._snapshots = sockets, data / "member/snap"
        self._hurried, self._filter = False, filter_for_new_member(data.parent).hex()
        self._command = [
            str(binary),
            f"--name={label}",
            f"--data-dir={data}",
            f"--listen-client-urls={peer_url(CLIENT)}",
            f"--advertise-client-urls={peer_url(CLIENT)}",
            f"--listen-peer-urls={peer_url(INWARD)}",
            f"--initial-advertise-peer-urls={peer_url(label)}",
            *SETTINGS,
            *flags,
        ]
        self._spawn()

    def _spawn(self) -> None:
        (self._sockets / socket_name(CLIENT)).unlink(missing_ok=True)  # A killed etcd leaves it behind.
        self._output.touch(mode=0o600)
        with self._output.open("wb") as output:
            self._process = subprocess.Popen(
                [
                    sys.executable,
                    "-I",
                    "-S",
                    "-c",
                    _DIE_WITH_PARENT,
                    str(os.getpid()),
                    self._filter,
                    *self._command,
                ],
                cwd=self._sockets,
                env=ENVIRONMENT | {k: v for k, v in os.environ.items() if k == "LD_LIBRARY_PATH"},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def hurry_learner(self) -> None:
        """Speed up a joining learner by restarting its etcd, at most once, as soon as it has installed a snapshot.

        etcd serves clients only once it has applied the log entry in which it announced itself. A snapshot skips that
        entry, and etcd would wait seven seconds before announcing itself again. The restart loses no Raft state,
        because the site has kept running, so its disk cannot have been erased or rolled back.
        """
        suffixes = {"".join(path.suffixes) for path in self._snapshots.glob("*")}
        if not self._hurried and ".snap" in suffixes and ".snap.db" not in suffixes and self.running:
            self._hurried = True
            self.kill()
            self._spawn()

    @property
    def running(self) -> bool:
        return self._process.poll() is None

    def last_error(self) -> str:
        """Return the exit code and etcd's first panic or fatal error, or else the last line of its output."""
        lines = []
        with suppress(OSError):
            lines = self._output.read_text(errors="replace").splitlines()
        grave = [line for line in lines if "panic" in line or "fatal" in line]
        return f"exit code {self._process.returncode}: {''.join(grave[:1] or lines[-1:])[:400]}"

    def kill(self) -> None:
        """Kill etcd. Everything that it has acknowledged is on disk, so a graceful stop would gain nothing."""
        self._process.kill()
        self._process.wait()
