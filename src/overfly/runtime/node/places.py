"""Names the place where a site's data lies, so that a copy of that data can tell that it is elsewhere.

A copy of the files has another inode or path. An image of a disk has the same ones, so it differs only in what it runs
on. A folder therefore has two names, and is in its old place if either is unchanged:

1. One holds until the machine restarts, since it has the number that the kernel draws at each boot.
2. One holds for as long as the machine has the same hardware: its board, its network cards and the folder's drive.
   Where the kernel states none of these there is no such name, and a reboot counts as a move.
"""

import hashlib
import os
import secrets
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_SERIALS = "wwid", "serial", "device/wwid", "device/serial"
_PERMANENT = b"0\n"
"""The `addr_assign_type` of an address that is the card's own."""


def places_of(folder: Path, root: Path = Path("/")) -> tuple[str, ...]:
    """Return the names of a folder's place. `root` is where the kernel's `proc` and `sys` are."""
    found, path = folder.stat(), folder.resolve().parts
    device = root / f"sys/dev/block/{os.major(found.st_dev)}:{os.minor(found.st_dev)}"
    boot = _stated_in(root / "proc/sys/kernel/random/boot_id") or secrets.token_bytes()
    # A volume that takes the place of another may get its device number, but not its sequence number.
    volume = [_stated_in(device / "diskseq"), _stated_in(device / "../diskseq")]
    names: list[object] = [(boot, volume, found.st_dev, found.st_ino, path)]
    board = _stated_in(root / "sys/class/dmi/id/product_uuid")
    if hardware := sorted(filter(None, {board, *_card_addresses(root), *_drive_serials(device)})):
        names.append((hardware, found.st_ino, path))
    return tuple(hashlib.sha256(repr(name).encode()).hexdigest()[:16] for name in names)


def _card_addresses(root: Path) -> Iterator[bytes]:
    for card in (device.parent for device in root.glob("sys/class/net/*/device")):
        if _stated_in(card / "addr_assign_type") == _PERMANENT:
            yield _stated_in(card / "address")


def _drive_serials(device: Path) -> Iterator[bytes]:
    """A partition, or a volume such as LVM's, has those of the drives under it."""
    drive = device / ".." if (device / "partition").exists() else device
    yield from (_stated_in(drive / name).strip() for name in _SERIALS)
    for lower in drive.glob("slaves/*"):
        yield from _drive_serials(lower)


def _stated_in(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""
