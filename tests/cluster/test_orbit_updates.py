"""New orbits on real processes: in a run that `overfly check` judges, and by an operator's command."""

import json
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from overfly.audit.record import read_record
from overfly.backup.lost_folders import Leftovers
from overfly.backup.restore import restore_fleet
from overfly.backup.take import take_backup
from overfly.client import Client
from overfly.ground.fleet.updates import FleetUpdates
from overfly.ground.fleet.version_records import first_orbits_entry, writes_for
from overfly.model.calls.backup import Snapshot
from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet_file import load_fleet
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission, write_workload
from tests.api.test_orbit_files import oem_with_burns
from tests.backup.test_backups import Api
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, three_site_fleet
from tests.cluster.hosts import NAMES, command, hosts_in
from tests.cluster.test_hosts import SPEED
from tests.cluster.test_run import JOBS, play
from tests.cluster.test_up import up
from tests.fleets import JOB, small
from tests.new_orbits import Shift, refresh, write_changing_fleet

SHIFTS = Shift(600, 900, refresh(len(small().satellites), Random(0))), Shift(1200, 1200, {"3": 400, "11": 60})


def test_a_run_follows_its_changes(tmp_path: Path) -> None:
    fleet, changes = write_changing_fleet(tmp_path, three_site_fleet(tmp_path).read_text(), SHIFTS)
    summary = play(tmp_path, [Fault(1500, "dropout", "5", for_s=600)], "--changes", str(changes), fleet=fleet)
    assert summary["delivered"] == JOBS
    assert {event["version"] for event in events(tmp_path / "out", "fleet_changed")} == {2, 3}


def test_a_station_hails_a_satellite_without_crosslinks_that_has_moved_unheard(tmp_path: Path) -> None:
    text = three_site_fleet(tmp_path).read_text() + '\n[[variant]]\nsatellites = ["*7"]\nterminals = 0\n'
    fleet, changes = write_changing_fleet(tmp_path, text, [Shift(300, 300, {"7": 2800})])
    summary = play(tmp_path, [Fault(200, "pause", "7", for_s=400)], "--changes", str(changes), fleet=fleet)
    hail = next(one for one in read_record(tmp_path / "out").contacts if one.is_hail and one.a == "7")
    heard_s = [event["t"] for event in events(tmp_path / "out", "fleet_heard") if event["node"] == "7"]
    assert summary["delivered"] == JOBS and len(heard_s) == 1 and hail.start_s < heard_s[0]


def test_an_operator_hands_in_orbits_and_they_outlast_a_restart_and_a_restore(tmp_path: Path) -> None:
    fleet, _ = write_changing_fleet(tmp_path, three_site_fleet(tmp_path).read_text(), SHIFTS)
    data, nodes = tmp_path / "data", set(load_fleet(fleet).names)

    def update(file: str, *options: str) -> dict[str, object]:
        words = [
            sys.executable,
            "-m",
            "overfly",
            "orbits",
            "update",
            tmp_path / file,
            "--data",
            data,
            "--json",
        ]
        return json.loads(subprocess.run([*words, *options], capture_output=True, check=True).stdout)

    def all_have(version: int) -> bool:
        return {
            event["node"] for event in events(data, "fleet_heard") if event["version"] == version
        } == nodes

    with up(fleet, data) as first, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        operator.submit(JOB)
        (tmp_path / "torn.json").write_text((tmp_path / "version-2.json").read_text()[:-50])
        with pytest.raises(InputError, match="not valid JSON"):
            operator.update_orbits(tmp_path / "torn.json")
        for role in ("analyst", "observer"):
            token = operator.add_token(Principal(role, role))
            with (
                Client(first.urls, token, retry_for_s=PATIENCE_WALL_S) as other,
                pytest.raises(OverflyError, match=r"operator|may only read"),
            ):
                other.update_orbits(tmp_path / "version-2.json")
        assert update("version-2.json", "--dry-run")["version"] == 2
        assert operator.fleet_versions().versions == ()
        assert update("version-2.json")["version"] == 2
        assert update("version-2.toml")["satellites"] == []
        eventually(lambda: all_have(2), first.launcher)
        first.launcher.terminate()
        assert first.launcher.wait(PATIENCE_WALL_S) == 0
    with up(fleet, data) as second, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        assert operator.update_orbits(tmp_path / "version-3.toml").version == 3
        assert [one.satellites for one in operator.fleet_versions().versions] == [len(small().satellites), 2]
        eventually(lambda: all_have(3), second.launcher)
        assert second.product(JOB["key"])
        command("backup", tmp_path / "backup", "--data", data)
    command("restore", tmp_path / "backup", "--fleet", fleet, "--data", data := tmp_path / "restored")
    with up(fleet, data) as third:
        eventually(lambda: all_have(3), third.launcher)


def test_an_ephemeris_that_is_handed_in_again_does_not_undo_its_manoeuvre(tmp_path: Path) -> None:
    fleet, burn_s, text = three_site_fleet(tmp_path), 20 * 3600, oem_with_burns("20:00")
    (path := tmp_path / "burn.oem").write_text(text.replace("s-003", load_fleet(fleet).satellites[0].name))
    with (
        up(fleet, data := tmp_path / "data", "--speed", "20"),
        Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator,
    ):
        (planned,) = operator.update_orbits(path).manoeuvres
        assert planned.from_s == burn_s and operator.fleet_versions().manoeuvres == (planned,)
        assert operator.update_orbits(path, burn_s).version == 2
        assert operator.fleet_versions().manoeuvres == (planned,)
        assert operator.update_orbits(path).satellites == ()
        assert operator.update_orbits(str(path), burn_s).satellites == ()


def test_a_replaced_host_hears_of_new_orbits_and_the_merged_record_has_them(tmp_path: Path) -> None:
    def all_have_heard(name: str) -> bool:
        started, heard = (
            {e["node"] for e in events(tmp_path / name / "record", kind)}
            for kind in ("started", "fleet_heard")
        )
        return bool(heard) and started == heard

    with hosts_in(tmp_path) as hosts:
        hosts.fleet, _ = write_changing_fleet(tmp_path, hosts.fleet.read_text(), SHIFTS)
        hosts.init(SPEED)
        hosts.start(*NAMES)
        with hosts.client() as operator:
            operator.update_orbits(tmp_path / "version-3.json")
        eventually(lambda: all(map(all_have_heard, NAMES)))
        hosts.await_serving()
        hosts.strike("dropout", "h1", kill=True)
        lost_record = (tmp_path / "h1/record").rename(tmp_path / "old-h1")
        hosts.erase("h1")
        hosts.start("h1")
        hosts.await_serving()
        eventually(lambda: all_have_heard("h1"))
        write_workload(tmp_path / "jobs.jsonl", [Submission(hosts.soon_s(), JOB)])
        command("play", hosts.bundles, "--workload", tmp_path / "jobs.jsonl", "--out", tmp_path / "played")
        out = hosts.check_record(tmp_path / "played", lost_record)
    assert all(any((tmp_path / name).glob("disks/contacts/*/*_*_*.parcel")) for name in NAMES)
    assert (
        load_fleet(out / "fleets/2/fleet.toml").satellites
        == load_fleet(tmp_path / "version-3.toml").satellites
    )


@pytest.mark.parametrize("has_other_nodes", [False, True])
def test_a_restore_strands_no_satellite_that_is_far_from_its_first_orbit(
    tmp_path: Path, has_other_nodes: bool
) -> None:
    names, file = [one.name for one in small().satellites], three_site_fleet(tmp_path)
    file.write_text(f"{file.read_text()}\n[[variant]]\nsatellites = {json.dumps(names[:2])}\nterminals = 0\n")
    lost = fleet = load_fleet(file)
    if has_other_nodes:
        lost = replace(fleet, satellites=fleet.satellites[:-1])
    moved = [replace(one, mean_anomaly_deg=one.mean_anomaly_deg + 180) for one in fleet.satellites[:2]]
    outlook = FleetUpdates(lost, Almanac([FleetVersion.of(2, 0, 0, moved)]))
    versions = writes_for(FleetUpdates(lost, Almanac()), outlook)[0] | first_orbits_entry(outlook)

    class Moved(Api):
        def snapshot(self) -> Snapshot:
            return replace(super().snapshot(), now_s=7200, versions=versions)

    restore_fleet(take_backup(Moved(), tmp_path / "backup"), file, data := tmp_path / "data", (), Leftovers())
    with up(file, data) as restored:

        def are_heard() -> bool:
            said = restored.http.get(f"{restored.urls[0]}/v1/fleet/overview", timeout=PATIENCE_WALL_S)
            return said.is_success and all(said.json()["heard_s"][:2])

        eventually(are_heard, restored.launcher)
