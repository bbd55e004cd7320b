"""Damages files. It finds them by walking a node's folder, and knows none of their formats."""

import os
import random
import re
import shutil
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from tests.campaign.fleet import kind_of_node

AIMED_SHARE = 0.45
TARGETS = {
    "key": rb"job-\d{4}",
    "status": rb"delivered|cancelled|accepted|capturing|processing|downlinking",
    "token": rb"tokens|analyst-\d+",
    "checksum": rb"[0-9a-f]{64}",
    "product": rb"(?s)II\*\x00.{300}",
}
_TARGET_WEIGHTS = (4, 3, 1, 1, 1)


@dataclass(frozen=True)
class File:
    node: str
    path: Path
    name: str
    """Its path within the node's folder."""

    @property
    def is_set_aside(self) -> bool:
        return "damaged" in self.name

    @property
    def kind(self) -> str:
        """Its name, with `*` for each number or random part."""
        if self.is_set_aside:
            return "what was set aside"
        return re.sub(r"\*[-*]+", "*", re.sub(r"[0-9a-f]{6,}(-first)?|\d+", "*", self.name))


@dataclass(frozen=True)
class Damage:
    node: str
    file: str
    file_kind: str
    kind: str
    detail: str


class _Change(NamedTuple):
    target: str
    word: bytes
    wrong: bytes


def files_in(node: str, folder: Path) -> Iterator[File]:
    for parent, _, names in os.walk(folder):
        for name in sorted(names):
            path = Path(parent, name)
            yield File(node, path, str(path.relative_to(folder)))


class Vandal:
    """Picks a file and a kind of damage. Kinds of file that it has hit least are the likeliest."""

    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self._hits = Counter[tuple[str, str]]()
        self._last: _Change | None = None

    def damage_one_of(self, files: list[File]) -> Damage | None:
        """None if there is no file, or all that were tried had just been removed by their node."""
        # Files that were set aside after earlier damage would otherwise draw most of it.
        if self._chance.random() < 0.85:
            files = [file for file in files if not file.is_set_aside]
        for _ in range(10 if files else 0):
            with suppress(FileNotFoundError):
                aimed = self._chance.random() < AIMED_SHARE
                return (self._aimed(files) if aimed else None) or self._at_random(files)
        return None

    def _at_random(self, files: list[File]) -> Damage:
        # An empty file can only be deleted, so it is picked less often.
        worthwhile = [file for file in files if file.path.stat().st_size or self._chance.random() < 0.2]
        by_kind = defaultdict(list)
        for file in worthwhile or files:
            by_kind[kind_of_node(file.node), file.kind].append(file)
        (kind,) = self._chance.choices(list(by_kind), [1 / (1 + self._hits[kind]) ** 2 for kind in by_kind])
        self._hits[kind] += 1
        file = self._chance.choice(by_kind[kind])
        used = _used_part(file.path)
        names = [name for name in AT_RANDOM if name != "delete folder" or self._chance.random() < 0.4]
        name = self._chance.choice(names) if used else "delete file"
        return Damage(file.node, file.name, file.kind, name, AT_RANDOM[name](file.path, used, self._chance))

    def _aimed(self, files: list[File]) -> Damage | None:
        """Change one word, in one place or wherever the file has it: most places in a database are stale.

        It often repeats the change that it made last, so that two damaged disks agree with each other.
        """
        chance = self._chance
        repeated = self._last if chance.random() < 0.4 else None
        (target,) = chance.choices(list(TARGETS), _TARGET_WEIGHTS)
        for file in chance.sample(files, len(files)):
            used = _used_part(file.path)
            if repeated and repeated.word in used:
                change = repeated
            elif words := re.findall(TARGETS[target], used):
                word = chance.choice(words)
                change = _Change(target, word, _misspelt(word, chance))
            else:
                continue
            self._last = change
            offsets = [match.start() for match in re.finditer(re.escape(change.word), used)]
            offsets = offsets if chance.random() < 0.6 else [chance.choice(offsets)]
            for offset in offsets:
                _write(file.path, offset, change.wrong)
            detail = f"{change.word[:16]!r} to {change.wrong[:16]!r} at {len(offsets)} places from byte {offsets[0]}"
            return Damage(file.node, file.name, file.kind, f"aim: {change.target}", detail)
        return None


def _misspelt(word: bytes, chance: random.Random) -> bytes:
    if word == b"delivered":  # Two of these are as valid as the right word.
        return chance.choice([b"deliveree", b"cancelled", b"capturing"])
    return _flipped(word, chance.randrange(len(word)), chance)


def _used_part(path: Path) -> bytes:
    """The file without its trailing zeros. Nearly all of a preallocated log is those."""
    data = path.read_bytes()
    return data[: max(len(data.rstrip(b"\0")), 4096)]


def _write(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def _flipped(data: bytes, offset: int, chance: random.Random) -> bytes:
    return data[:offset] + bytes([data[offset] ^ 1 << chance.randrange(8)]) + data[offset + 1 :]


def _flip_bit(path: Path, used: bytes, chance: random.Random) -> str:
    offset = chance.randrange(len(used))
    _write(path, offset, _flipped(used[offset : offset + 1], 0, chance))
    return f"at byte {offset} of {len(used)}"


def _flip_in_header(path: Path, used: bytes, chance: random.Random) -> str:
    return _flip_bit(path, used[:100], chance)


def _overwrite(path: Path, used: bytes, chance: random.Random) -> str:
    """With zeros, noise or another part of the file, as a failing disk does."""
    offset, source = (chance.randrange(len(used)) // 512 * 512 for _ in range(2))
    size = min(chance.choice([512, 4096, 32768]), len(used) - offset)
    fillings = {"zeros": bytes(size), "noise": chance.randbytes(size), "a copy": used[source : source + size]}
    name = chance.choice(
        [name for name, data in fillings.items() if data != used[offset : offset + len(data)]]
    )
    _write(path, offset, fillings[name])
    return f"{len(fillings[name])} bytes from {offset} of {len(used)} with {name}"


def _cut_off(path: Path, used: bytes, chance: random.Random) -> str:
    anywhere, near_the_end = chance.randrange(len(used)), max(0, len(used) - chance.randint(1, 3000))
    size = chance.choice([0, anywhere, anywhere // 4096 * 4096, near_the_end])
    os.truncate(path, size)
    return f"to {size} bytes of {len(used)}"


def _delete_bytes(path: Path, used: bytes, chance: random.Random) -> str:
    offset = chance.randrange(len(used))
    count = min(chance.choice([1, 8, 1024, 4096]), len(used) - offset)
    _write(path, offset, used[offset + count :] + bytes(count))
    os.truncate(path, max(0, path.stat().st_size - count))
    return f"{count} from byte {offset} of {len(used)}"


def _delete_file(path: Path, used: bytes, chance: random.Random) -> str:
    path.unlink()
    return f"{len(used)} bytes"


def _delete_folder(path: Path, used: bytes, chance: random.Random) -> str:
    shutil.rmtree(path.parent, ignore_errors=True)
    return "the one that holds this file"


AT_RANDOM: dict[str, Callable[[Path, bytes, random.Random], str]] = {
    "flip bit": _flip_bit,
    "flip header": _flip_in_header,
    "overwrite": _overwrite,
    "cut off": _cut_off,
    "delete bytes": _delete_bytes,
    "delete file": _delete_file,
    "delete folder": _delete_folder,
}
