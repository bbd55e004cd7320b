"""A relay is a member of the fleet, with a key of its own. It still cannot forge or replay a letter."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.dtn.seals import LIFE_S, Seals, key_of
from overfly.ground.network.notes import Downlinked
from overfly.model.bundles import Letter
from overfly.model.fleet import GROUND
from overfly.model.messages import Bulletin, Dispatch, Silence, encode
from overfly.simulation.air import Air
from overfly.simulation.machine import Machine
from tests.fleets import small
from tests.simulation.stage import Stage, chain

GROUND_KEY = bytes(range(32))


def test_a_forged_or_replayed_letter_is_rejected_and_the_job_goes_on(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def letter_key(machine: Machine) -> bytes:
        return GROUND_KEY if small().is_station(machine.name) else key_of(GROUND_KEY, machine.name)

    letters: list[Letter] = []
    transmit = Air.transmit

    def overhear(air: Air, sender: str, peer: str, bundle: Letter) -> None:
        if isinstance(bundle, Letter):
            letters.append(bundle)
        transmit(air, sender, peer, bundle)

    monkeypatch.setattr(Machine, "letter_key", property(letter_key))
    monkeypatch.setattr(Air, "transmit", overhear)
    stage = Stage(tmp_path, chain())
    victim = stage.until("captured")["node"]
    machines = stage.world.machines
    relay = next(satellite.name for satellite in stage.world.fleet.satellites if satellite.name != victim)
    leader = machines[stage.all("elected")[-1]["node"]].core
    order = next(letter for letter in letters if letter.destination == victim)
    report = next(letter for letter in letters if (letter.source, letter.destination) == (victim, GROUND))

    def why_rejected(body: bytes, by: str) -> str:
        before = len(stage.all("rejected"))
        if by == victim:
            machines[victim].core.receive(relay, replace(order, body=body))
        else:
            leader.heed(Downlinked(body))
        (line,) = stage.all("rejected")[before:]
        return str(line["why"])

    end, accusation = Dispatch(ended=("a",)), Bulletin(victim, 0, stage.now_s, (), (Silence(relay, 0),))
    relays = Seals(machines[relay], on_ground=False)
    assert why_rejected(encode(end), victim)
    assert (
        why_rejected(Seals(machines[relay], on_ground=True).seal(victim, end), victim) == "the seal is forged"
    )
    assert why_rejected(order.body[:-1] + bytes([order.body[-1] ^ 1]), victim) == "the seal is forged"
    assert why_rejected(report.body, victim) == "the seal is forged"
    assert why_rejected(order.body, victim) == "it has been opened before"
    assert why_rejected(relays.seal(victim, accusation), GROUND) == "the seal is forged"
    assert why_rejected(relays.seal(relay, accusation), GROUND) == f"{relay} writes in another's name"
    stage.until("delivered")
    assert why_rejected(report.body, GROUND) == "it has been opened before"
    stage.world.timeline.run_until(stage.now_s + LIFE_S)
    assert why_rejected(order.body, victim) == "it is too old"
    stage.keeps_every_promise()
