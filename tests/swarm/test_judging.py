"""What a trial must notice, though `overfly check` cannot."""

from pathlib import Path

from overfly.model.ports import PIECES, RELABELLED
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import SignedTrial


def test_a_later_label_does_not_stand_for_a_row_that_has_gone(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    machine = stage.world.machines[stage.until("captured")["node"]]
    key, label = next(iter(machine.disk.labels(PIECES)))
    machine.disk.put(RELABELLED, key, label, b"")
    invariants = stage._invariants
    invariants._watch_store(machine)
    assert not invariants.broken
    machine.disk.delete(PIECES, key)
    invariants._watch_store(machine)
    assert invariants.broken


def test_a_seed_books_no_job_that_none_of_its_clients_has_asked_for(tmp_path: Path) -> None:
    class Seeded(Stage, SignedTrial):
        pass

    stage = Seeded(tmp_path, chain())
    stage.until("delivered")
    assert stage.ask(stage.leader(), "submit", "other", chain("other")).code == 201
    stage.until("delivered", job="other")
    assert stage.judge().problems == ["clients: job other was booked, but nobody asked for it"]
