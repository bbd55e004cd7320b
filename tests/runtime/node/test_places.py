"""What tells a site's folder from a copy of it, on a machine whose `proc` and `sys` the test writes."""

import hashlib
import os
import shutil
from pathlib import Path

import pytest

from overfly.runtime.node.places import places_of

BOOT = "proc/sys/kernel/random/boot_id"
BOARD, CARD, DRIVE = (
    "sys/class/dmi/id/product_uuid",
    "sys/class/net/eth0/address",
    "sys/block/sda/device/wwid",
)


class Machine:
    """Its folder is on a logical volume, in a partition of a drive."""

    def __init__(self, root: Path, *hardware: str) -> None:
        self.root, self.folder = root, root / "data"
        self.folder.mkdir()
        self.write(BOOT, "sys/block/sda/sda1/partition", "sys/class/net/eth0/device/vendor", *hardware)
        (root / "sys/class/net/eth0/addr_assign_type").write_text("0\n")
        device = self.folder.stat().st_dev
        (lower := root / f"sys/dev/block/{os.major(device)}:{os.minor(device)}/slaves").mkdir(parents=True)
        (lower / "sda1").symlink_to(root / "sys/block/sda/sda1")
        self._first = places_of(self.folder, root)

    def write(self, *names: str) -> None:
        """Have the kernel state something new in each of these files."""
        for path in (self.root / name for name in names):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(os.urandom(8).hex())

    @property
    def is_in_place(self) -> bool:
        return not set(self._first).isdisjoint(places_of(self.folder, self.root))


def test_a_copy_of_a_folder_has_another_place_even_under_the_same_name(tmp_path: Path) -> None:
    (data := tmp_path / "data").mkdir()
    places = places_of(data)
    (data / "new").touch()
    assert places_of(data) == places
    shutil.copytree(aside := data.rename(tmp_path / "aside"), data)
    assert len({*places, *places_of(data), *places_of(aside)}) == 3 * len(places)


@pytest.mark.parametrize("stated", [[BOARD], [CARD], [DRIVE], [BOARD, CARD, DRIVE]])
def test_a_reboot_leaves_a_folder_its_place_and_an_image_on_other_hardware_has_another(
    tmp_path: Path, stated: list[str]
) -> None:
    machine = Machine(tmp_path, *stated)
    machine.write(BOOT, "sys/class/net/docker0/address")
    assert machine.is_in_place
    machine.write(stated[-1])
    assert not machine.is_in_place


def test_a_device_may_have_another_number_after_a_reboot(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    machine, stat = Machine(tmp_path, CARD), Path.stat
    machine.write(BOOT)
    moved = os.stat_result((*(found := machine.folder.stat())[:2], found.st_dev + 1, *found[3:]))
    monkeypatch.setattr(Path, "stat", lambda it, **how: moved if it == machine.folder else stat(it, **how))
    assert machine.is_in_place


def test_a_folder_keeps_the_name_under_which_release_0_4_0_held_its_tenure(tmp_path: Path) -> None:
    """Otherwise an upgrade would count as a move, and no deletion would go on without an operator."""
    folder = Machine(tmp_path, CARD).folder
    found = folder.stat()
    device = tmp_path / f"sys/dev/block/{os.major(found.st_dev)}:{os.minor(found.st_dev)}"
    (device / "diskseq").write_bytes(b"7\n")
    named = (tmp_path / BOOT).read_bytes(), [b"7\n", b""], found.st_dev, found.st_ino, folder.resolve().parts
    assert hashlib.sha256(repr(named).encode()).hexdigest()[:16] in places_of(folder, tmp_path)


def test_a_card_that_is_changed_while_the_machine_runs_moves_nothing(tmp_path: Path) -> None:
    (machine := Machine(tmp_path, CARD)).write(CARD)
    assert machine.is_in_place


def test_without_word_of_the_hardware_a_reboot_may_be_an_image(tmp_path: Path) -> None:
    machine = Machine(tmp_path)
    assert machine.is_in_place
    machine.write(BOOT)
    assert not machine.is_in_place
