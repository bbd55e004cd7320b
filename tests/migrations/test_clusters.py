"""The hosts of the stored clusters open their folders. Their clocks are long past, so no node runs."""

from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.dtn.packs import pieces_in
from overfly.dtn.proofs import is_genuine
from overfly.ground.records.schema import JOB, decode_record
from overfly.model.errors import InputError
from overfly.model.ports import PIECES
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster import host as hosting
from overfly.runtime.etcd.copies import Copies
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.adoption import adopt
from overfly.runtime.migrations.keys import maker_keys
from overfly.runtime.node.disk import read_labels
from tests.migrations.make_examples import HOSTS
from tests.migrations.stored import FORMATS, unpack


def start_up_to_its_nodes(folder: Path, name: str, *nodes: str) -> Deployment:
    with pytest.MonkeyPatch.context() as patch, suppress(InterruptedError):
        patch.setattr(hosting, "Supervisor", supervisor := Mock(side_effect=InterruptedError))
        options = hosting.HostOptions(nodes, None, 1, False)
        hosting.host(folder / "bundles/hosts" / name, folder / name, options, print)
    return supervisor.call_args.args[0]


@pytest.mark.parametrize("is_updated", [False, True], ids=["old bundles", "new bundles"])
@pytest.mark.parametrize("number", FORMATS)
def test_every_host_has_its_records_and_takes_the_pieces_of_the_others(
    tmp_path: Path, number: int, is_updated: bool
) -> None:
    expected = unpack(number, "cluster", tmp_path)
    if is_updated:
        credentials.update(tmp_path / "bundles", None)
    for name in HOSTS if number == 1 else ():
        with pytest.raises(InputError, match=r"names no cluster.*overfly cluster adopt"):
            start_up_to_its_nodes(tmp_path, name)
        assert (tmp_path / name / "format").read_bytes() == b"1\n"
        adopt(tmp_path / "bundles/hosts" / name, tmp_path / name)
    deployments = [start_up_to_its_nodes(tmp_path, name) for name in HOSTS * 2]

    copies = (Copies(folder, Mock()).keep_newest() for folder in tmp_path.glob("h?/disks/nodes/*/etcd"))
    records = {entry.key: entry.value for entry in max(copies, key=lambda copy: copy[0])[1].entries}
    (under_way,) = (old for old in expected["jobs"] if old["key"] == "under-way")
    assert decode_record(records[JOB + "under-way"]).fingerprint == under_way["fingerprint"]

    labels = [label for node in tmp_path.glob("h?/disks/nodes/*") for _, label in read_labels(node, PIECES)]
    keys = [maker_keys(one, next(one.folders.nodes.iterdir()).name) for one in deployments]
    assert labels and all(
        is_genuine(it.piece, key) for row in map(pieces_in, labels) for it in row for key in keys
    )


def test_a_host_that_starts_no_control_site_asks_for_a_new_bundle_and_changes_nothing(tmp_path: Path) -> None:
    unpack(2, "cluster", tmp_path)
    satellite = next(tmp_path.glob("h0/disks/nodes/a-*")).name
    with pytest.raises(InputError, match="overfly cluster update"):
        start_up_to_its_nodes(tmp_path, "h0", satellite)
    assert (tmp_path / "h0/format").read_bytes() == b"2\n"
