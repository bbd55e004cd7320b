"""What a restore takes from the lost fleet's surviving disks and event logs."""

import hashlib
import json
import shutil
from collections.abc import Iterable, Mapping
from contextlib import closing
from io import BytesIO
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.lost_folders import Leftovers, find_leftovers
from overfly.backup.mention import Mention, news_in
from overfly.backup.restore import Restored, restore_fleet
from overfly.backup.take import take_backup
from overfly.dtn.index import Held
from overfly.ground.products.parts import output_of, parts_of, place_of, put_product, read_part
from overfly.ground.records.archive import (
    ArchivedJob,
    Segment,
    Summary,
    append_segment,
    segment_in,
    summaries_in,
)
from overfly.ground.records.carrying_over import entries_of
from overfly.ground.records.schema import BACKED_UP, HEAD, Head, pack
from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Delivery, Job, JobRecord, Parts
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import PIECES, SEGMENTS, UNCLAIMED
from overfly.runtime.etcd.copies import RECORDS_FOLDER, Copy, write_first_copy
from overfly.runtime.etcd.owner import OWNER, write_owner
from overfly.runtime.node.database import DATABASE
from overfly.runtime.node.disk import SqliteDisk
from overfly.security.tokens import initial_records
from tests.backup.test_backups import STEPS, Api, product_of
from tests.fleets import SMALL, small
from tests.pieces import cut


def delivered(key: str, *, era: int = 0, parts: int = 0) -> JobRecord:
    data = product_of(key) + b"!" * era
    cut_up = Parts(parts, len(data)) if parts else None
    delivery = Delivery("cap", {"cap": 1}, hashlib.sha256(data).hexdigest(), 1, cut_up, era=era)
    return JobRecord(
        key, "delivered", "print", "routine", 0, 9, 5, 40, delivery=delivery, owner="ada", era=era
    )


def site(
    folder: Path,
    *,
    recent: Iterable[JobRecord] = (),
    archived: Iterable[JobRecord] = (),
    products: Iterable[JobRecord] = (),
    owner: str = "ours",
    also: Mapping[str, bytes] = {},
) -> Path:
    """Make the folder of a control site that has these jobs in its records and its archive, and their products."""

    def history(record: JobRecord) -> JobHistory:
        return JobHistory(record, Job(record.key, STEPS), (), (), ())

    with closing(SqliteDisk(folder)) as disk:
        for number, record in enumerate(archived, 1):
            append_segment(disk, Segment(number, (ArchivedJob(number, record, pack(history(record))),)))
        for record in products:
            data = BytesIO(product_of(record.key) + b"!" * record.era)
            assert put_product(disk, record.key, record.delivery, data.read)
        disk.sync()
    entries = {name: value for record in recent for name, value in entries_of(history(record)).items()}
    write_first_copy(folder / RECORDS_FOLDER, {**entries, HEAD: codec.encode(Head()), **also})
    if owner:
        write_owner(folder / OWNER, owner)
    return folder


def spoil(folder: Path, bucket: str, name: str) -> None:
    with closing(SqliteDisk(folder)) as disk:
        disk.put(bucket, name, disk.label(bucket, name), b"spoilt")
        disk.sync()


def log(
    data: Path, *events: dict[str, object], start: Mapping[str, object] = {"fleet_id": "ours"}
) -> Leftovers:
    events = ({"event": "started", **start}, *events)
    (data / "events").mkdir(parents=True)
    (data / "events/site.jsonl").write_text("\n".join(json.dumps({"t": 30} | event) for event in events))
    return find_leftovers(events=[data])


class NewFleet:
    """What a restore has written."""

    def __init__(
        self, tmp_path: Path, left: Leftovers, api: Api | None = None, without: Iterable[str] = ()
    ) -> None:
        backup = take_backup(api or Api(), tmp_path / "backup", without_product=list(without))
        self.data = tmp_path / "data"
        self.told: Restored = restore_fleet(backup, SMALL, self.data, (), left)
        self._sites = [self.data / "disks/nodes" / name for name in small().sites]
        with closing(SqliteDisk(self._sites[0])) as disk:
            jobs = [job for n in summaries_in(disk.labels) for job in segment_in(disk.get, n).jobs]
        self.jobs = {job.record.key: job.record for job in jobs}
        assert len(self.jobs) == len(jobs)

    @property
    def era(self) -> int:
        (copy,) = (self._sites[0] / RECORDS_FOLDER).glob("member-*")
        (head,) = (entry for entry in Copy(copy).read()[1].entries if entry.key == HEAD)
        return codec.decode(head.value, Head).era

    def product(self, key: str) -> bytes:
        """Return a job's product, which two sites must have."""
        delivery, copies = self.jobs[key].delivery, []
        for folder in self._sites:
            with closing(SqliteDisk(folder)) as disk:
                parts = [read_part(disk, key, delivery, index) for index in parts_of(delivery)]
            copies += [b"".join(parts)] if all(isinstance(part, bytes) for part in parts) else []
        assert len(copies) == 2 and copies[0] == copies[1]
        return copies[0]


def test_jobs_that_ended_after_the_backup_are_as_the_disks_have_them_though_no_log_is_left(
    tmp_path: Path,
) -> None:
    old, new, large = delivered("old"), delivered("under way"), delivered("large", parts=3)
    cancelled = replace(delivered("cancelled"), status="cancelled", delivery=None)
    site(tmp_path / "lost/one", archived=[old], products=[new])
    site(tmp_path / "lost/two", recent=[new, large, cancelled], products=[old, large])
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    for record in (old, new, large):
        assert (fleet.jobs[record.key], fleet.product(record.key)) == (record, product_of(record.key))
    assert fleet.jobs["cancelled"] == cancelled
    assert sorted(fleet.told.ended_later) == ["cancelled", "large", "old", "under way"]
    assert (fleet.told.under_way, fleet.told.damaged, fleet.told.mission_s) == ((), (), 40)
    assert not (fleet.data / "products").exists()


def test_with_events_the_disks_keep_later_keys_taken_and_their_products_are_set_aside(tmp_path: Path) -> None:
    jobs = delivered("later"), delivered("under way")
    site(tmp_path / "lost/disks/nodes/one", recent=jobs, products=jobs)
    fleet = NewFleet(tmp_path, log(tmp_path / "lost"))
    for job in jobs:
        record = fleet.jobs[job.key]
        assert (record.status, record.owner) == ("failed", "ada") and job.delivery.sha256 in record.reason
    files = {key: (fleet.data / name).read_bytes() for name, key in fleet.told.set_aside.items()}
    assert files == {job.key: product_of(job.key) for job in jobs}
    assert (fleet.told.admitted_later, fleet.told.under_way) == (("later",), ("under way",))


def test_a_product_whose_later_record_is_lost_is_delivered(tmp_path: Path) -> None:
    site(tmp_path / "lost", products=[delivered("under way"), delivered("unknown")])
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert [fleet.product(key) for key in ("under way", "unknown")] == [
        product_of("under way"),
        product_of("unknown"),
    ]
    assert (fleet.jobs["under way"].fingerprint, fleet.jobs["unknown"].fingerprint) == ("print", "")


def test_a_product_that_the_backup_left_out_comes_from_a_disk(tmp_path: Path) -> None:
    site(tmp_path / "lost", products=[delivered("recent")])
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]), without=["recent"])
    assert fleet.product("recent") == product_of("recent")


def test_a_product_is_put_together_from_damaged_copies_or_from_its_pieces(tmp_path: Path) -> None:
    large, fresh, gone = delivered("large", parts=3), delivered("fresh"), delivered("gone")
    for index, name in enumerate(("one", "two")):
        folder = site(tmp_path / "lost" / name, recent=[large, fresh, gone], products=[large, gone])
        spoil(folder, *place_of("large", large.delivery, index))
        spoil(folder, *place_of("gone", gone.delivery, 0))
    with closing(SqliteDisk(tmp_path / "lost/station")) as disk:
        for piece, data in cut(
            output_of("fresh", fresh.delivery), product_of("fresh"), 2, 1, {"cap": 1}, 9, is_product=True
        ):
            disk.put(PIECES, str(piece.index), codec.encode(Held(str(piece.index), piece, True, [])), data)
        disk.sync()
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert [fleet.product(key) for key in ("large", "fresh")] == [product_of("large"), product_of("fresh")]
    assert fleet.jobs["gone"].status == "failed" and gone.delivery.sha256 in fleet.jobs["gone"].reason
    assert not (fleet.data / "products").exists()


@pytest.mark.parametrize("damage", ["segment", "database", "checkpoint"])
def test_what_one_disk_has_lost_comes_from_another_and_no_disk_is_changed(
    tmp_path: Path, damage: str
) -> None:
    jobs = delivered("old"), delivered("new")
    bad = site(tmp_path / "lost/bad", archived=jobs[:1], recent=jobs[1:], products=jobs)
    shutil.copytree(bad, tmp_path / "lost/good")
    if damage == "segment":
        spoil(bad, SEGMENTS, f"{1:010d}")
    else:
        next(bad.rglob(DATABASE if damage == "database" else damage)).write_bytes(b"garbled" * 999)
    before = {path: path.read_bytes() for path in (tmp_path / "lost").rglob("*") if path.is_file()}
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert [fleet.jobs[job.key] for job in jobs] == list(jobs) and fleet.told.damaged == (str(bad),)
    assert all(path.read_bytes() == data for path, data in before.items() if not path.name.endswith("-shm"))


@pytest.mark.parametrize("offset", [0, 16, 100])
def test_the_only_disk_with_a_product_is_salvaged_and_not_changed(tmp_path: Path, offset: int) -> None:
    jobs = delivered("old"), replace(delivered("large", parts=3), ended_s=41)
    folder = site(tmp_path / "lost", archived=jobs[:1], recent=jobs[1:], products=jobs)
    with (folder / DATABASE).open("r+b") as database:
        database.seek(offset)
        database.write(b"garbled!")
    before = (folder / DATABASE).read_bytes()
    fleet = NewFleet(tmp_path, find_leftovers(disks=[folder]))
    for job in jobs:
        assert (fleet.jobs[job.key], fleet.product(job.key)) == (job, product_of(job.key))
    assert (folder / DATABASE).read_bytes() == before and not list(fleet.data.glob("tmp*"))


@pytest.mark.parametrize("name", [DATABASE, "checkpoint"])
def test_a_file_that_cannot_be_read_for_now_stops_a_restore(tmp_path: Path, name: str) -> None:
    """To go on would free the key of a job that only this folder has."""
    folder = site(tmp_path / "lost", recent=[delivered("new")], archived=[delivered("old")])
    (path := next(folder.rglob(name))).unlink()
    path.mkdir()
    with pytest.raises(InputError, match="lost: cannot be read"):
        NewFleet(tmp_path, find_leftovers(disks=[folder]))
    assert not (tmp_path / "data").exists()


@pytest.mark.parametrize("job", [delivered("recent", era=9), delivered("unheard of")], ids=["same", "other"])
def test_a_folder_that_names_another_fleet_is_refused_whatever_keys_it_has(
    tmp_path: Path, job: JobRecord
) -> None:
    """A fleet that has been restored is in a later era, and would take keys from the backup."""
    folder = site(tmp_path / "lost", recent=[job], products=[job])
    write_owner(folder / OWNER, "theirs")
    with pytest.raises(InputError, match="lost: belongs to another fleet"):
        NewFleet(tmp_path / "first", find_leftovers(disks=[folder]))
    write_owner(folder / OWNER, "ours")
    fleet = NewFleet(tmp_path / "second", find_leftovers(disks=[folder]))
    assert fleet.jobs[job.key] == job and '"fleet_id":"ours"' in (fleet.data / "state.json").read_text()


def nameless() -> Api:
    """Return a fleet whose backups name none, as those of formats 1 and 2 do."""
    api = Api()
    api.fleet_id, api.records["recent"] = "", replace(api.records["recent"], submitted_s=1.2345)
    return api


@pytest.mark.parametrize(("fleet_id", "owner"), [("", ""), ("", "theirs"), ("ours", "")])
@pytest.mark.parametrize("where", ["recent", "archived", "products"])
def test_a_folder_with_nothing_in_common_with_the_backup_is_refused_until_the_operator_vouches_for_it(
    tmp_path: Path, fleet_id: str, owner: str, where: str
) -> None:
    api, lost = nameless(), tmp_path / "lost"
    api.fleet_id = fleet_id
    site(lost / "own", recent=[api.records["recent"], delivered("later")])
    site(lost / "strange", owner=owner, **{where: [delivered("foreign")]})
    with pytest.raises(InputError, match=r"^[^,]*strange: would add jobs.*--same-fleet"):
        NewFleet(tmp_path / "first", find_leftovers(disks=[lost], same_fleet=[lost / "own"]), api)
    assert not (tmp_path / "first/data").exists()
    fleet = NewFleet(tmp_path / "second", find_leftovers(disks=[lost], same_fleet=[lost]), api)
    assert {"later", "foreign"} <= fleet.jobs.keys()


def test_a_job_that_was_submitted_before_the_clock_ran_does_not_show_whose_a_folder_is(
    tmp_path: Path,
) -> None:
    site(tmp_path / "lost", recent=[nameless().records["archived"], delivered("foreign")], owner="")
    with pytest.raises(InputError, match="lost: would add jobs"):
        NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]), nameless())


@pytest.mark.parametrize("second", ["filed", "foreign"])
def test_archives_whose_labels_have_no_digests_are_kin_only_by_their_content(
    tmp_path: Path, second: str
) -> None:
    api, lost = nameless(), tmp_path / "lost"
    site(lost / "own", recent=[api.records["recent"]], archived=[delivered("filed")], owner="")
    site(lost / "other", archived=[delivered(second)], products=[delivered("later")], owner="")
    for folder in lost.iterdir():
        with closing(SqliteDisk(folder)) as disk:
            for name, label in list(disk.labels(SEGMENTS)):
                disk.relabel(SEGMENTS, name, codec.encode(replace(codec.decode(label, Summary), digest=b"")))
            disk.sync()
    if second == "filed":
        assert "later" in NewFleet(tmp_path, find_leftovers(disks=[lost]), api).jobs
    else:
        with pytest.raises(InputError, match="other: would add jobs"):
            NewFleet(tmp_path, find_leftovers(disks=[lost]), api)


@pytest.mark.parametrize("with_backup", ["recent job", "archived job", "token", "time of the backup"])
@pytest.mark.parametrize("with_first", ["name", "job", "segment"])
def test_what_folders_have_in_common_with_a_nameless_backup_or_with_each_other_shows_whose_they_are(
    tmp_path: Path, with_backup: str, with_first: str
) -> None:
    api, shared, filed = nameless(), replace(delivered("shared"), submitted_s=2.5), delivered("filed")
    first = {
        "recent job": {"recent": [shared, api.records["recent"]]},
        "archived job": {"archived": [filed, api.records["recent"]]},
        "token": {"also": initial_records(api.snapshot().tokens)},
        "time of the backup": {"also": {BACKED_UP: codec.encode(10.0)}},
    }[with_backup]
    site(tmp_path / "lost/a", **{"recent": [shared], "archived": [filed]} | first)
    second = {"name": {"owner": "ours"}, "job": {"recent": [shared]}, "segment": {"archived": [filed]}}
    site(tmp_path / "lost/b", products=[delivered("later")], **{"owner": ""} | second[with_first])
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]), api)
    assert fleet.product("later") == product_of("later")


@pytest.mark.parametrize("shown_by", ["nothing", "a job", "a disk beside them"])
def test_logs_add_to_a_nameless_backup_only_if_something_shows_whose_they_are(
    tmp_path: Path, shown_by: str
) -> None:
    api, events = nameless(), [{"event": "admitted", "job": "later", "submitted_s": 20}]
    if shown_by == "a job":
        events.append({"event": "admitted", "job": "recent", "submitted_s": 1.2345})
    if shown_by == "a disk beside them":
        site(tmp_path / "lost/disks/nodes/one", recent=[api.records["recent"]], owner="")
    left = log(tmp_path / "lost", *events, start={})
    if shown_by == "nothing":
        with pytest.raises(InputError, match="lost: would add jobs"):
            NewFleet(tmp_path, left, api)
    else:
        assert NewFleet(tmp_path, left, api).told.admitted_later == ("later",)


@pytest.mark.parametrize("start", [{}, {"fleet_id": "theirs"}])
@pytest.mark.parametrize("job", [{"job": "foreign"}, {"job": "recent", "era": 1}])
def test_strange_logs_add_nothing_to_a_backup_that_names_its_fleet_until_the_operator_vouches_for_them(
    tmp_path: Path, start: dict[str, object], job: dict[str, object]
) -> None:
    lost = tmp_path / "lost"
    left = log(lost, {"event": "admitted", "submitted_s": 20} | job, start=start)
    with pytest.raises(InputError, match=r"lost: would add jobs.*--same-fleet"):
        NewFleet(tmp_path / "first", left)
    assert not (tmp_path / "first/data").exists()
    fleet = NewFleet(tmp_path / "second", find_leftovers(events=[lost], same_fleet=[lost]))
    assert fleet.told.admitted_later == (job["job"],)


def test_logs_that_name_another_fleet_are_not_taken_for_those_of_a_disk_beside_them(tmp_path: Path) -> None:
    site(tmp_path / "lost/host/disks/nodes/one")
    left = log(tmp_path / "lost", {"event": "admitted", "job": "foreign"}, start={"fleet_id": "theirs"})
    with pytest.raises(InputError, match="lost: would add jobs"):
        NewFleet(tmp_path, left)


def test_a_restore_does_not_guess_between_two_jobs_of_an_id_that_the_backup_lacks(tmp_path: Path) -> None:
    site(tmp_path / "lost/first", recent=[delivered("new")])
    site(tmp_path / "lost/second", archived=[replace(delivered("new"), submitted_s=3)])
    with pytest.raises(InputError, match=r"second and .*first: have different jobs under the key 'new'"):
        NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))


def test_a_failed_job_s_product_that_a_station_has_kept_is_set_aside_if_it_is_whole(tmp_path: Path) -> None:
    def pieces_of(key: str, attempt: int) -> list[tuple[Piece, bytes]]:
        return cut(
            Output(key, "cap", attempt), product_of(key) * attempt, 2, 1, {"cap": attempt}, 9, is_product=True
        )

    kept = [
        *pieces_of("failed", 1),
        *pieces_of("failed", 2),
        pieces_of("failed", 3)[0],
        *pieces_of("recent", 2),
    ]
    with closing(SqliteDisk(tmp_path / "lost")) as disk:
        for number, (piece, data) in enumerate(kept):
            disk.put(UNCLAIMED, str(number), codec.encode(piece), data)
        disk.sync()
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert [path.read_bytes() for path in (fleet.data / "products").iterdir()] == [product_of("failed") * 2]
    assert list(fleet.told.set_aside.values()) == ["failed"]


@pytest.mark.parametrize("key", ["recent", "under way"])
def test_an_admission_that_a_cut_off_leader_never_got_committed_does_not_stop_a_restore(key: str) -> None:
    saved = Api().records
    first_try = replace(saved[key], status="accepted", ended_s=None, delivery=None, submitted_s=-3)
    assert news_in([Mention.of_record(Path("old leader"), first_try, b"")], saved, 0) == {}


def test_a_folder_without_disks_is_refused_as_disks(tmp_path: Path) -> None:
    log(tmp_path / "lost")
    with pytest.raises(InputError, match=r"--disks.*no node's disk"):
        find_leftovers(disks=[tmp_path / "lost"])


@pytest.mark.parametrize("key", ["archived", "recent", "under way"])
@pytest.mark.parametrize("era", [5, 9])
def test_a_job_on_a_disk_takes_a_key_from_the_backup_only_if_its_era_is_later_than_the_backup_s(
    tmp_path: Path, key: str, era: int
) -> None:
    """The backup's own job is of the first era."""
    api, other = Api(), delivered(key, era=era)
    api.era = 7
    site(tmp_path / "lost", recent=[other], products=[other])
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]), api)
    assert fleet.jobs[key].era == (9 if era == 9 else 0)
    assert (fleet.jobs[key].delivery == other.delivery) == (era == 9)
    assert list(fleet.told.set_aside.values()) == [key] * (era == 5)


def test_a_restore_begins_an_era_after_all_that_it_has_met(tmp_path: Path) -> None:
    site(
        tmp_path / "lost",
        products=[replace(delivered("a"), delivery=replace(delivered("a").delivery, era=2**40))],
    )
    assert NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"])).era > 2**40


@pytest.mark.parametrize("key", ["archived", "recent", "under way"])
def test_a_disk_with_another_job_under_an_id_of_the_backup_is_refused(tmp_path: Path, key: str) -> None:
    site(tmp_path / "lost/theirs", recent=[replace(delivered(key), submitted_s=3)])
    with pytest.raises(InputError, match=f"theirs: has another job under the key '{key}'"):
        NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert not (tmp_path / "data").exists()


@pytest.mark.parametrize("key", ["archived", "recent", "under way"])
@pytest.mark.parametrize("submitted_s", [-2, 29])
def test_a_log_with_another_job_under_an_id_of_the_backup_is_refused(
    tmp_path: Path, key: str, submitted_s: float
) -> None:
    with pytest.raises(InputError, match=f"site.jsonl: has another job under the key '{key}'"):
        NewFleet(
            tmp_path, log(tmp_path / "lost", {"event": "admitted", "job": key, "submitted_s": submitted_s})
        )


@pytest.mark.parametrize("field", ["owner", "sha256"])
def test_an_event_without_the_time_of_submission_shows_another_job_by_its_owner_or_product(
    tmp_path: Path, field: str
) -> None:
    left = log(tmp_path / "lost", {"event": "delivered", "job": "recent", field: "another"})
    with pytest.raises(InputError, match="has another job under the key 'recent'"):
        NewFleet(tmp_path, left)


@pytest.mark.parametrize("is_its_own", [True, False])
def test_a_job_that_was_found_again_is_told_from_another_by_its_product(
    tmp_path: Path, is_its_own: bool
) -> None:
    api = Api()
    record = api.records["recent"] = replace(api.records["recent"], fingerprint="", submitted_s=9)
    sha256 = record.delivery.sha256 if is_its_own else "another"
    left = log(tmp_path / "lost", {"event": "delivered", "job": "recent", "submitted_s": 4, "sha256": sha256})
    if is_its_own:
        assert NewFleet(tmp_path, left, api).jobs["recent"] == record
    else:
        with pytest.raises(InputError, match="has another job under the key 'recent'"):
            NewFleet(tmp_path, left, api)


@pytest.mark.parametrize("kind", ["stored", "ordered", "captured", "replanned", "cancelled", "failed"])
def test_a_key_stays_taken_though_the_log_of_the_leader_that_admitted_it_is_lost(
    tmp_path: Path, kind: str
) -> None:
    events = [{"event": kind, "job": key} for key in ("later", "archived", "recent", "under way")]
    for other in ("planned", "planner_hung", "planner_died", "refused"):
        events.append({"t": 31, "event": other, "job": "never admitted"})
    fleet = NewFleet(tmp_path, log(tmp_path / "lost", *events))
    assert (fleet.told.admitted_later, fleet.told.products, fleet.told.mission_s) == (("later",), 2, 30)
    assert fleet.jobs["later"].status == "failed"


def test_a_restore_tells_of_a_key_s_latest_job_alone_though_mission_time_has_gone_back(
    tmp_path: Path,
) -> None:
    earlier = {
        "t": 50,
        "event": "delivered",
        "owner": "ada",
        "sha256": "earlier",
        "submitted_s": 40,
        "era": 3,
    }
    left = log(
        tmp_path / "lost",
        *(earlier | {"job": key} for key in ("twice", "booked again", "once")),
        {"event": "admitted", "job": "twice", "owner": "bob", "submitted_s": 2, "era": 4},
        {"event": "booked", "job": "booked again", "owner": "bob", "submitted_s": 2, "era": 4},
    )
    jobs = NewFleet(tmp_path, left).jobs
    for key in ("twice", "booked again"):
        assert jobs[key].owner == "bob" and "earlier" not in jobs[key].reason
    assert "SHA-256 earlier" in jobs["once"].reason


@pytest.mark.parametrize("key", ["archived", "recent", "under way"])
@pytest.mark.parametrize("is_reused", [True, False])
@pytest.mark.parametrize("kind", ["admitted", "delivered"])
def test_a_job_of_the_backup_is_not_restored_under_a_key_that_a_later_job_has_taken(
    tmp_path: Path, key: str, is_reused: bool, kind: str
) -> None:
    event = {"event": kind, "job": key, "owner": "bob", "submitted_s": 0, "era": 5 * is_reused}
    fleet = NewFleet(tmp_path, log(tmp_path / "lost", event))
    assert fleet.told.admitted_later == (key,) * is_reused
    assert (fleet.jobs[key].owner == "bob") == is_reused
    assert (fleet.jobs[key].delivery is None) == (is_reused or key == "under way")


@pytest.mark.parametrize("era", [3, 5])
def test_a_job_of_the_backup_is_told_of_no_delivery_but_its_own(tmp_path: Path, era: int) -> None:
    api = Api()
    api.era, api.records["under way"] = 5, replace(api.records["under way"], era=5)
    left = log(tmp_path / "lost", {"event": "delivered", "job": "under way", "sha256": "abc", "era": era})
    assert ("SHA-256 abc" in NewFleet(tmp_path, left, api).jobs["under way"].reason) == (era == 5)
