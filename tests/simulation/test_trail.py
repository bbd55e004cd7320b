"""The audit trail of what the leader changes."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.model.calls import audit_log as trail
from overfly.model.calls.audit_log import TrailEntry, TrailQuery
from overfly.model.calls.principal import POOL, Principal
from overfly.model.operations.outage import PlannedOutage
from overfly.model.ports import PRODUCTS
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service

ADA, BO = Principal("ada", "analyst"), Principal("bo", "operator")


def entries(stage: Stage, query: TrailQuery) -> list[TrailEntry]:
    page = answer(stage, service(stage).trail(query))
    return [*page.entries, *(entries(stage, replace(query, after=page.next)) if page.next else ())]


def depose(stage: Stage) -> None:
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("elected")
    stage.run(600)


@pytest.mark.parametrize("dies_after_s", [0, 0.1, 0.2, 0.4, 2])
def test_a_job_is_cancelled_if_and_only_if_the_trail_says_so_whenever_the_leader_dies(
    tmp_path: Path, dies_after_s: float
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=9000))
    stage.until("booked")
    stage.world.machines[stage.leader()].core.service.cancel("a", BO)
    stage.world.timeline.run_until(stage.now_s + dies_after_s)
    depose(stage)
    is_cancelled = stage.ask(stage.leader(), "status", "a").record.status == "cancelled"
    assert is_cancelled or dies_after_s < 2
    assert not is_cancelled or dies_after_s > 0
    told = [(entry.by, entry.action, entry.subject) for entry in entries(stage, TrailQuery())]
    assert told == [("bo", "job_cancelled", "a")] * is_cancelled


def test_the_trail_goes_on_under_a_new_leader_and_a_flood_pushes_out_only_its_own_topic(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(trail, "KEPT", 3)
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    node = stage.world.fleet.satellites[0].name
    assert answer(stage, service(stage).announce(PlannedOutage(node, 1e6, 60), BO)).code == 201
    for number in range(5):
        if number == 3:
            depose(stage)
        jobs = stage.world.machines[stage.leader()].core.service
        assert answer(stage, jobs.submit(chain(f"j{number}", not_before_s=9000), ADA)).code == 201
        assert [answer(stage, jobs.cancel(f"j{number}", who)).code for who in (ADA, BO)] == [200, 200]
    assert [answer(stage, service(stage).withdraw(node, None, BO)).code for _ in range(2)] == [200, 404]

    everything = entries(stage, TrailQuery(limit=2))
    assert [(entry.number, entry.by, entry.action, entry.subject) for entry in everything] == [
        (2, "bo", "outage_withdrawn", node),
        *((number + 1, "ada", "job_cancelled", f"j{number}") for number in (4, 3, 2)),
        (1, "bo", "outage_planned", node),
    ]
    assert len(answer(stage, stage.world.machines[stage.leader()].records.scan("trail/cancellations/"))) == 3
    for query, found in (
        (TrailQuery(by="bo", limit=1), everything[::4]),
        (TrailQuery(subject="j3"), everything[2:3]),
        (TrailQuery(action=("outage_planned",)), everything[4:]),
        (TrailQuery(since_s=everything[3].at_s, until_s=everything[1].at_s), everything[2:4]),
    ):
        assert entries(stage, query) == found


def test_a_cell_that_the_pool_deletes_has_its_entry_and_leaves_the_disks(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    jobs = stage.world.machines[stage.leader()].core.service
    assert answer(stage, jobs.submit(chain("cell"), POOL)).code == 201
    stage.run(3600)

    def holders() -> list[str]:
        return [name for name, it in stage.world.machines.items() if it.disk.label(PRODUCTS, "cell")]

    assert holders()
    assert answer(stage, jobs.delete_product("cell", POOL)).code == 200
    stage.run(1800)
    assert holders() == []
    assert [(it.by, it.action) for it in entries(stage, TrailQuery())] == [(POOL.name, "product_deleted")]


@pytest.mark.parametrize("discards", [2, 3])
def test_the_pool_pushes_no_entry_of_a_person_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, discards: int
) -> None:
    monkeypatch.setattr(trail, "KEPT", 3)
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    jobs = stage.world.machines[stage.leader()].core.service
    for number, who in enumerate([BO, *[POOL] * discards]):
        assert answer(stage, jobs.submit(chain(f"j{number}", not_before_s=9000), who)).code == 201
        assert answer(stage, jobs.cancel(f"j{number}", who)).code == 200
    assert [entry.subject for entry in entries(stage, TrailQuery(by=BO.name))] == ["j0"]


@pytest.mark.parametrize("action", ["job_cancelled", "product_deleted"])
def test_the_pool_and_people_share_their_numbers_through_leaders_and_a_backup(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, action: trail.Action
) -> None:
    monkeypatch.setattr(trail, "KEPT", 2)
    stage, callers = Stage(tmp_path, chain()), [BO, POOL, BO, POOL, POOL, BO, POOL, POOL]
    stage.until("booked")
    for number, who in enumerate(callers, 1):
        if number == 5:
            depose(stage)
        jobs, key = stage.world.machines[stage.leader()].core.service, f"j{number}"
        assert answer(stage, jobs.submit(chain(key), who)).code == 201
        if action == "product_deleted":
            stage.until("delivered", job=key)
            stage.run(60)
        end = jobs.cancel if action == "job_cancelled" else jobs.delete_product
        assert answer(stage, end(key, who)).code == 200
    found = entries(stage, TrailQuery(action=(action,)))
    assert [(entry.number, entry.subject) for entry in found] == [(n, f"j{n}") for n in (8, 7, 6, 3)]
    assert entries(stage, TrailQuery(limit=1)) == found
    records = stage.world.cluster
    records.commit({}, {}, [entry.key for entry in records.changed("trail/", 0)])
    records.commit({}, trail.records_of(found), ())
    assert entries(stage, TrailQuery(limit=1)) == found
