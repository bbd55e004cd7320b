"""A first token that has been replaced can sign nothing, and what it has signed still holds."""

import json
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.dtn.index import Held
from overfly.dtn.proofs import Maker, Warrantor, is_genuine, seal_of
from overfly.ground.records.strays import Strays
from overfly.model import codec
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import PIECES
from overfly.runtime.durable import write_with_spare
from overfly.runtime.etcd.lineage import Lineage, Mark
from overfly.runtime.etcd.witnesses import SatelliteWitness, Witness, Witnesses
from overfly.runtime.launch.up import STATE, prepare_restored, up
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.keys import maker_keys
from overfly.runtime.node import witness_stations
from overfly.runtime.node.disk import SqliteDisk
from overfly.security.trust import sealing_key
from tests.fleets import SMALL


def witnesses_of(deployment: Deployment, site: str, monkeypatch: pytest.MonkeyPatch) -> Witnesses:
    for part in ("HostVersions", "MissionClock", "WitnessStations._read_roster"):
        monkeypatch.setattr(f"{witness_stations.__name__}.{part}", Mock())
    return witness_stations.WitnessStations(deployment, site, Mock()).witnesses


def piece_by(secret: bytes, job: str) -> Piece:
    warrantor, outputs = Warrantor(key := sealing_key(secret), None), (Output(job, "cap", 1),)
    maker = Maker(warrantor.keys_for("maker"), outputs, warrantor.warrant("maker", outputs))
    return maker.cut(Piece(outputs[0], 0, 1, 1, {}, 0, 0, seal=seal_of(key, job)), b"data")[0][0]


@pytest.fixture
def start(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Callable[..., Deployment]:
    def deployed(**options: bool) -> Deployment:
        with pytest.raises(SystemExit):
            up(SMALL, tmp_path, 60, print, **options)
        return supervisor.call_args.args[0]

    monkeypatch.setattr("overfly.runtime.launch.up.Supervisor", supervisor := Mock(side_effect=SystemExit))
    prepare_restored(SMALL, tmp_path, 0, "fleet")
    return deployed


def test_no_key_follows_from_a_token_that_has_been_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    supervisor = Mock(side_effect=SystemExit)  # No node is started.
    monkeypatch.setattr("overfly.runtime.launch.up.Supervisor", supervisor)
    prepare_restored(SMALL, tmp_path, 0, "fleet")
    for replaces_token in (False, True):
        with pytest.raises(SystemExit):
            up(SMALL, tmp_path, 60, print, replaces_token=replaces_token)
    old, new = (call.args[0] for call in supervisor.call_args_list)
    assert new.token != old.token
    assert sealing_key(new.secret) != sealing_key(old.token.encode())


@pytest.mark.parametrize("was_kept", [False, True], ids=["replaced now", "kept as the founding token"])
def test_what_the_disks_have_stays_good_and_nothing_can_be_added(
    start: Callable[..., Deployment], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, was_kept: bool
) -> None:
    old = start()
    site, satellite = old.fleet.sites[0], old.fleet.satellites[0].name
    for name in (site, satellite):
        old.folders.node(name).mkdir(parents=True)
    pieces = [piece_by(old.secret, job) for job in ("kept", "forged")] + [piece_by(b"guess", "planted")]
    with closing(SqliteDisk(old.folders.node(satellite))) as disk:
        for key, piece in zip("12", pieces[::2], strict=True):
            disk.put(PIECES, key, codec.encode(Held(key, piece, True, [])), b"data")
        disk.sync()
    marks = [witnesses_of(old, site, monkeypatch).seal(Mark(generation, 1)) for generation in range(4)]
    Witness(old.folders.node(site), ())._keep(marks[0])
    for mark in marks[1:3]:
        SatelliteWitness(old.folders.node(satellite)).hear(satellite, mark)
    if was_kept:
        state = json.loads((tmp_path / STATE).read_bytes()) | {"token": "new", "founding_token": old.token}
        write_with_spare(tmp_path / STATE, json.dumps(state).encode())

    for replaces_token in (not was_kept, False, True):
        new = start(replaces_token=replaces_token)
        keys = maker_keys(new, site)
        strays = Strays(Mock(maker_keys=keys, sealing_key=sealing_key(new.secret)), (), Mock(), Mock())
        shown = [*pieces, piece_by(new.secret, "new")]
        assert [is_genuine(it, keys) for it in shown] == [True, False, False, True]
        assert [strays._is_seal_of(it.output.job, it.seal) for it in shown] == [True, False, False, True]
        heard = map(witnesses_of(new, site, monkeypatch).hear, marks)
        assert list(heard) == [Mark(0, 1), Mark(1, 1), Mark(2, 1), None]


def test_a_clusters_old_token_makes_no_mark(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def start(secret: bytes) -> Witnesses:
        folders = Mock(node=lambda _: tmp_path)
        return witnesses_of(Mock(secret=secret, endorsed=frozenset(), folders=folders), "site", monkeypatch)

    genuine = (old := start(b"old")).seal(Mark(1, 1))
    (new := start(b"new")).seal(Mark(2, 1))
    new.has = lambda mark: not Lineage((Mark(1, 1),)).lacks(mark, Mark(2, 1))
    assert new.hear(genuine)
    assert new.hear(old.seal(Mark(1, 999))) is None
