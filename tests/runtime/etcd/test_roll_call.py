"""A roll call has a result only if every site gives a fresh answer from the same generation."""

import asyncio
import socket
from collections.abc import Awaitable, Callable

import pytest

from overfly.aio.rpc import Channel
from overfly.model.round_trip import RoundTrip
from overfly.runtime.etcd import roll_call as module
from overfly.runtime.etcd.roll_call import Applied, AskApplied, RollCall

Sites = dict[str, Channel[AskApplied]]


def play(scenario: Callable[[RollCall, Sites], Awaitable[None]], *trips_s: float) -> None:
    async def main() -> None:
        sites, connected = Sites(), asyncio.Event()

        async def call(site: str) -> Channel[Applied]:
            near, far = socket.socketpair()
            sites[site], channel = await Channel.open(far, AskApplied), await Channel.open(near, Applied)
            if site == "c":
                connected.set()
            return channel

        roll_call = RollCall(others := {site: RoundTrip() for site in "bc"}, call)
        for trip, trip_s in zip(others.values(), trips_s, strict=False):
            trip.note(trip_s)
        assert await roll_call.highest(7) is None
        running = asyncio.create_task(roll_call.run(lambda: True))
        await connected.wait()
        await asyncio.wait_for(scenario(roll_call, sites), 30)
        running.cancel()
        for channel in sites.values():
            channel.close()

    asyncio.run(main())


async def begin(roll_call: RollCall, sites: Sites) -> asyncio.Task[int | None]:
    calling = asyncio.create_task(roll_call.highest(7))
    assert [await channel.receive() for channel in sites.values()] == [AskApplied()] * 2
    return calling


@pytest.fixture(autouse=True)
def _patient(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(module, "SAMPLE_WALL_S", 60)
    monkeypatch.setattr(module, "CALL_WALL_S", 60)


def test_calls_that_overlap_each_get_the_highest_of_their_own_answers() -> None:
    async def scenario(roll_call: RollCall, sites: Sites) -> None:
        calls = [await begin(roll_call, sites) for _ in range(3)]
        for site, revisions in ("c", (2, 5, 5)), ("b", (3, 4, 9)):
            for revision in revisions:
                sites[site].send(Applied(7, revision))
        assert await asyncio.gather(*calls) == [3, 5, 9]

    play(scenario)


@pytest.mark.parametrize("fault", ["silence", "hanging up", "another generation", "cancellation"])
def test_one_missing_answer_spoils_a_call_and_no_later_call_takes_what_is_left_of_it(
    monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    async def scenario(roll_call: RollCall, sites: Sites) -> None:
        with monkeypatch.context() as impatient:
            if fault == "silence":
                impatient.setattr(module, "SAMPLE_WALL_S", 0.05)
            first = await begin(roll_call, sites)
        second = asyncio.create_task(roll_call.highest(7))
        sites["c"].send(Applied(7, 2))
        if fault == "hanging up":
            sites["b"].close()
        elif fault == "another generation":
            sites["b"].send(Applied(8, 2))
        elif fault == "cancellation":
            first.cancel()
        await asyncio.wait([first])
        sites["b"].send(Applied(7, 2))
        assert first.cancelled() or first.result() is None
        assert await second is None and await roll_call.highest(7) is None

    play(scenario)


def test_a_far_site_has_its_round_trip_to_answer_in(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(module, "SAMPLE_WALL_S", 0)
    monkeypatch.setattr("overfly.model.round_trip.SILENT_WALL_S", 60)

    async def scenario(roll_call: RollCall, sites: Sites) -> None:
        call = await begin(roll_call, sites)
        await asyncio.sleep(0.15)
        for channel in sites.values():
            channel.send(Applied(7, 2))
        assert await call == 2

    play(scenario, 0, 60)


def test_etcds_leader_reads_through_the_log_if_a_majority_is_nearer_than_the_farthest_site() -> None:
    async def scenario(roll_call: RollCall, sites: Sites) -> None:
        roll_call.leads = True
        assert await roll_call.highest(7) is None
        roll_call.leads = False
        (await begin(roll_call, sites)).cancel()

    play(scenario, 0.1, 0.2)
