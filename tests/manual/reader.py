"""Follows one walk through the manual in one shell, as a reader would."""

import os
import re
import select
import signal
import subprocess
import sys
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.cluster.fleets import PATIENCE_WALL_S
from tests.fleets import EXAMPLES
from tests.manual.pages import Block, walk

_FIRST_LINES = """
trap 'jobs -p | xargs -r kill || true; wait' EXIT
xdg-open() { test -s "$1"; }
"""


class Reader:
    def __init__(
        self, shell: "subprocess.Popen[str]", folder: Path, blocks: list[Block], hosts: Mapping[str, str]
    ) -> None:
        self._shell, self._folder, self._unread, self._hosts = shell, folder, deque(blocks), hosts

    @property
    def transcript(self) -> str:
        return (self._folder / "transcript").read_text(errors="replace")

    def read_up_to(self, words: str) -> None:
        """Run the blocks before the next one that contains `words`."""
        while words not in self._unread[0].text:
            self._read_block()

    def read_to_the_end(self) -> None:
        while self._unread:
            self._read_block()

    def types(self, lines: str) -> None:
        """Run shell commands, in which each host under example.net must stand for one of the test's own."""
        typed = re.sub(r"(\w+)\.example\.\w+", lambda name: self._hosts[name[1]], lines)
        (self._folder / "typed").write_text(typed)
        source = f"source {self._folder}/typed </dev/null &>>{self._folder}/transcript; echo done"
        print(source, file=self._shell.stdin, flush=True)
        has_ended = select.select([self._shell.stdout], [], [], 2 * PATIENCE_WALL_S)[0]
        assert has_ended and self._shell.stdout.readline(), f"{typed}\n{self.transcript[-3000:]}"

    def _read_block(self) -> None:
        block = self._unread.popleft()
        self.types(f"python - <<'END'\n{block.text}END" if block.language == "python" else block.text)


@contextmanager
def reading(name: str, folder: Path, hosts: Mapping[str, str] = {}) -> Iterator[Reader]:
    """Open a shell in `folder`, as if at the top of a checkout. What is left of the walk is read at the end."""
    for shipped in ("examples", "scripts", "deploy"):
        (folder / shipped).symlink_to(EXAMPLES.parent / shipped)
    inherited = {
        key: value
        for key, value in os.environ.items()
        if key not in ("OVERFLY_DATA", "OVERFLY_URL", "OVERFLY_TOKEN")
    }
    with subprocess.Popen(
        ["bash", "-euo", "pipefail"],
        cwd=folder,
        env=inherited | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as shell:
        try:
            reader = Reader(shell, folder, walk(name), hosts)
            reader.types(_FIRST_LINES)
            yield reader
            reader.read_to_the_end()
        except BaseException:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGTERM)
            raise
