"""The Python of conda-forge is built for an old Linux, and lacks some names that other builds have."""

import os
import re
from pathlib import Path

import overfly
from overfly.processes.memory_file import memory_file

LACKING = re.compile(r"\bos\.(memfd_create\(|pidfd_open|MFD_)|\bsocket\.TCP_NOTSENT_LOWAT")


def test_no_module_uses_such_a_name() -> None:
    sources = Path(overfly.__file__).parent.rglob("*.py")
    assert [path.name for path in sources if LACKING.search(path.read_text())] == []


def test_a_file_in_memory_holds_its_bytes_and_reaches_no_other_program() -> None:
    with os.fdopen(memory_file("test"), "r+b", buffering=0) as file:
        file.write(b"bytes")
        assert os.pread(file.fileno(), 9, 0) == b"bytes" and not os.get_inheritable(file.fileno())
