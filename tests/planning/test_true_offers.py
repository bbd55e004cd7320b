"""A job is admitted with the deadline that it was just offered, however busy the fleet."""

import random

import pytest
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Plan
from overfly.model.jobs.refusals import Refusal
from overfly.orders.areas import Tile
from overfly.orders.recipes import Terms, job_over
from overfly.planning.moves import Proposer
from tests.fleets import EXAMPLES
from tests.planning.bench import Bench
from tests.planning.test_offers import request_for

PLACES = (38, 23), (48, 11), (5, 120), (-30, -60), (35, 140), (60, -100)


def hasty_job(key: str, draw: random.Random) -> Job:
    (lat, lon), count = draw.choice(PLACES), draw.choice([1, 2, 4, 9])
    tile_mb, sun_deg = draw.choice([3000, 4000, 8000]), draw.choice([None, 10])
    tiles = [Tile(lat + 0.18 * (number // 3), lon + 0.2 * (number % 3)) for number in range(count)]
    terms = Terms(key=key, min_sun_elevation_deg=sun_deg, tile_mb=tile_mb, deadline_s=900)
    return job_over(tiles, "mosaic", terms)


@pytest.mark.parametrize("is_triggered", [True, False])
def test_an_offer_that_is_taken_at_once_is_admitted(is_triggered: bool) -> None:
    """The fleet becomes busy with the jobs that are admitted. In the control, it stays idle."""
    fleet = load_fleet(EXAMPLES / "tutorial.toml")
    planner, draw, offers = Bench(fleet, ContactPlan(fleet)).planner, random.Random(2), 0
    for number in range(120 if is_triggered else 20):
        job = hasty_job(f"j{number}", draw)
        if isinstance(answer := planner.plan(request_for(job)), Refusal):
            if (offer_s := planner.with_offer(request_for(job), answer).earliest_deadline_s) is None:
                continue
            answer, offers = planner.plan(request_for(replace(job, deadline_s=offer_s))), offers + 1
            assert isinstance(answer, Plan), f"{job.key} was offered {offer_s} s, and got {answer}"
        if is_triggered:
            planner.ledger.apply([answer.reservations])
    assert offers >= 5


def test_a_job_that_finds_the_stores_full_is_offered_a_deadline_with_which_it_is_put_off() -> None:
    fleet = load_fleet(EXAMPLES / "tutorial.toml")
    proposer, draw = Proposer(fleet, ContactPlan(fleet)), random.Random(2)
    for number in range(90):
        lat, lon = 37 + draw.random(), 23 + draw.random()
        tiles = [Tile(lat + 0.18 * (tile // 3), lon + 0.2 * (tile % 3)) for tile in range(9)]
        terms = Terms(key=f"j{number}", min_sun_elevation_deg=None, tile_mb=3000, deadline_s=3 * 3600)
        answer = proposer.propose(request_for(job := job_over(tiles, "mosaic", terms)))
        if answer.plan is None:
            break
        proposer.ledger.apply([answer.plan.reservations])
    assert answer.refusal and answer.refusal.is_for_room
    assert (offer_s := answer.refusal.earliest_deadline_s) and offer_s <= fleet.policy.patience.deadline_s
    assert proposer.propose(request_for(replace(job, deadline_s=offer_s))).plan
