"""Promise 5: a failure event names the node that had the fault, and only the jobs that the fault has touched."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.network.messages import Admit
from overfly.ground.network.tickets import Ticket
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.jobs.job_format import parse_job
from overfly.runs.calls import Call
from tests.simulation.stage import Stage, chain
from tests.simulation.test_setbacks import naming, submit


def test_a_silent_plain_station_puts_no_admission_in_doubt(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("first"), shape="dense")
    stage.run(10_000)
    fleet = stage.world.fleet
    stage.strike("reboot", next(s.name for s in fleet.stations if s.name not in fleet.sites), for_s=3000)
    stage.run(2000)
    assert submit(stage, chain(deadline_s=2500), waited_s=None).code == 201
    assert stage.all("failure", kind="station_silent") and not naming(stage)


@pytest.mark.parametrize("call", ["get", "commit"])
def test_a_leader_that_a_short_partition_deposes_names_its_other_side(tmp_path: Path, call: str) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    others = set(stage.world.fleet.sites) - {stage.leader()}
    records = stage.world.machines[stage.leader()].records
    ask = getattr(records, call)

    def ask_in_a_partition(*arguments: object) -> object:
        setattr(records, call, ask)
        stage.isolate(*sorted(others), for_s=1)
        return ask(*arguments)

    setattr(records, call, ask_in_a_partition)
    stage.world.call(stage.leader(), Call("submit", "b", chain("b")))
    stage.until("elected")
    assert submit(stage, chain(deadline_s=2500), waited_s=None).code == 201
    [doubt] = naming(stage)
    assert doubt["kind"] == "admission_in_doubt" and others & set(doubt["about"])


@pytest.mark.parametrize("redated_s", [0, 0.05])
def test_a_try_that_its_site_sends_again_puts_no_later_admission_in_doubt(
    tmp_path: Path, redated_s: float
) -> None:
    """The leader dates each sending by its latest estimate of that site's clock."""
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    site, received_s = stage.world.fleet.sites[-1], stage.now_s
    overtaken = Admit(
        site, "first", parse_job(chain("slow"), stage.world.fleet), received_s, FIRST_OPERATOR, Ticket(0)
    )
    stage.ground_control.handle(overtaken)
    stage.run(150)
    assert submit(stage, chain("hopeless", deadline_s=60), waited_s=0).code == 409
    stage.ground_control.handle(
        replace(overtaken, call_id="again", received_s=received_s + redated_s, ticket=None)
    )
    stage.run(200)
    assert submit(stage, chain(deadline_s=2500), waited_s=None).code == 201
    assert not stage.all("failure")
