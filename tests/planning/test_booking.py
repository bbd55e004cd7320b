"""Plans that book passes on demand."""

from msgspec.structs import replace

from overfly.model.jobs.plan import Plan
from tests.planning.bench import Bench, tiled
from tests.swarm.fleets import contacts_of, fleet_of


def crowded(booking: float = 20) -> Bench:
    """A bench on which every job's latency counts alike, so that none is slower in order to save link time."""
    fleet = fleet_of("crowded-slow")
    costs = replace(fleet.policy.costs, latency=(1.0, 1.01), booking=booking)
    policy = replace(fleet.policy, costs=costs)
    return Bench(replace(fleet, policy=policy), contacts_of("crowded-slow"))


def admit_many(bench: Bench) -> list[Plan]:
    return [bench.admit(tiled(f"j{i}", 1 + i % 3, lon=9 * i - 170, hours=6), 20 * i) for i in range(40)]


def test_booked_passes_share_the_antennas_and_radios_and_deliver_sooner() -> None:
    bench, standing_only = crowded(), crowded(booking=1_000_000)
    plans, others = admit_many(bench), admit_many(standing_only)
    bench.validator.check_shares()
    assert sum(bool(plan.booked_passes()) for plan in plans) > 10
    assert not any(plan.booked_passes() for plan in others)
    assert sum(plan.delivery_s for plan in plans) < sum(plan.delivery_s for plan in others)


def test_the_pieces_of_a_product_share_a_pass() -> None:
    plans = admit_many(crowded())
    pieces = sum(bool(transfer.booked_pass) for plan in plans for transfer in plan.transfers)
    assert pieces > sum(len(plan.booked_passes()) for plan in plans)


def test_a_repair_frees_the_antenna_of_a_pass_that_it_gives_up_and_keeps_the_others() -> None:
    bench = crowded()
    jobs = [tiled(f"j{i}", 1 + i % 3, lon=9 * i - 170, hours=6) for i in range(40)]
    freed = 0
    for job, plan in zip(jobs, admit_many(bench), strict=True):
        if old := [booked for booked in plan.booked_passes() if booked.start_s > 1500]:
            mended = bench.mend(job, plan, {old[0].satellite}, 800)
            held = [r for r in bench.ledger.describe(mended.reservations) if r.purpose == "pass"]
            at_its_start = {r.resource.split("/")[0] for r in held if r.start_s == old[0].start_s}
            assert old[0].satellite in at_its_start, "a node that seems down may not hear, and still point"
            freed += old[0].station not in at_its_start
            for booked in mended.booked_passes():
                ends = {r.resource.split("/")[0] for r in held if r.start_s <= booked.start_s < r.end_s}
                assert booked.end_s < 800 or {booked.satellite, booked.station} <= ends
    assert freed > 5
