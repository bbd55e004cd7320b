"""New bundles undo no edit in a host's fleet file, and no start goes without a store that has products."""

from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from overfly.ground.products.known_stores import StoreRecord
from overfly.ground.products.tenancy import FOLDERS
from overfly.ground.records.schema import STORES
from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.jobs.receipt import RECEIPTS, Receipt
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.credentials import HostBundle
from overfly.runtime.cluster.edits import AS_ISSUED
from overfly.runtime.etcd.copies import write_first_copy
from overfly.runtime.node.disk import SqliteDisk
from overfly.runtime.node.site_folder import adopt_site
from tests.backup.test_since_the_backup import delivered
from tests.fleets import SMALL
from tests.runtime.cluster.test_cluster import bundle, records_in, start_up_to_its_nodes  # noqa: F401

STORE = ProductStoreSettings("http://127.0.0.1:1", "b", "/none")
TABLE = f'\n[overfly.product_store]\nendpoint = "{STORE.endpoint}"\nbucket = "b"\nkeys_file = "/none"\n'
RENEWALS = [lambda folder: credentials.update(folder, None), credentials.renew_for_restore]


@pytest.fixture
def folder(bundle: HostBundle) -> Path:  # noqa: F811
    return bundle.folder


def add_store(file: Path) -> None:
    file.write_text(file.read_text() + TABLE)


def files_in(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("is_of_0_4_0", [False, True])
@pytest.mark.parametrize("renew", RENEWALS)
def test_a_hosts_edit_is_kept_until_the_operators_file_has_it(
    folder: Path, renew: Callable[[Path], HostBundle], is_of_0_4_0: bool
) -> None:
    for copy in list(folder.glob(f"**/{AS_ISSUED}")) if is_of_0_4_0 else ():
        copy.unlink()
    for file in folder.glob("hosts/*/fleet.toml"):
        add_store(file)
    before = files_in(folder)
    with pytest.raises(InputError, match=r"hosts/g0/fleet.toml: has an edit .*overfly.product_store.bucket"):
        renew(folder)
    assert files_in(folder) == before
    add_store(folder / "fleet.toml")
    renew(folder)
    assert HostBundle.open(folder / "hosts/g0").fleet.settings.product_store == STORE


def test_the_operators_own_edit_is_issued_but_takes_no_store_away(folder: Path) -> None:
    add_store(folder / "fleet.toml")
    credentials.update(folder, None)
    assert HostBundle.open(folder / "hosts/g0").fleet.settings.product_store == STORE
    with pytest.raises(InputError, match=r"has no \[overfly.product_store\]"):
        credentials.update(folder, SMALL)


def test_an_edit_that_no_host_could_start_on_is_put_aside(folder: Path) -> None:
    (folder / "hosts/g0/fleet.toml").write_text("[mistyped")
    credentials.update(folder, None)
    assert (folder / "earlier/1/hosts/g0/fleet.toml").read_text() == "[mistyped"


def test_a_restore_keeps_the_authority_and_the_token_that_it_replaces(folder: Path) -> None:
    names = "token", "credentials/ca.key", "credentials/ca.pem", "hosts/g0/token"
    before = [(folder / name).read_bytes() for name in names]
    credentials.renew_for_restore(folder)
    assert [(folder / "earlier/1" / name).read_bytes() for name in names] == before


@pytest.mark.parametrize("known_by", ["receipt", "records", "nothing"])
def test_a_host_starts_without_its_store_only_if_that_has_no_product(
    folder: Path, tmp_path: Path, known_by: str
) -> None:
    start_up_to_its_nodes(folder, data := tmp_path / "data")
    records = records_in(data, HostBundle.open(folder))
    with closing(SqliteDisk(records.parent)) as disk:
        disk.put(FOLDERS, "own", b"has a mark", b"")
        if known_by == "receipt":
            disk.put(
                RECEIPTS, "a", codec.encode(Receipt(delivered("a").delivery, STORE.url, "own", (), ())), b""
            )
        disk.sync()
    if known_by == "records":
        write_first_copy(records, {STORES: codec.encode(StoreRecord().with_filled(STORE))})
        adopt_site(records.parent, HostBundle.open(folder).owner)
    if known_by != "nothing":
        with pytest.raises(InputError, match=f"may be only in {STORE.url}; put that table back"):
            start_up_to_its_nodes(folder, data)
        add_store(folder / "hosts/g0/fleet.toml")
    start_up_to_its_nodes(folder, data)
