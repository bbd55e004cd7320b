from itertools import permutations

import numpy as np
from msgspec.structs import replace

from overfly.model.jobs.plan import Point, Reservations
from overfly.resources import timelines as tl
from overfly.resources.exposures import flags_for
from overfly.resources.ledger import Ledger
from tests.fleets import small

CAMERA_IDS = [f"{name}/camera/0" for name in small().names[1:3]]
CAMERA = Ledger(small()).resources.number[CAMERA_IDS[0]]
AIM = 10.0001, 20.0001


def holding(owner: str, *starts_s: int, aim: Point = AIM) -> Reservations:
    rows = [tl.Row(CAMERA, at, at + 15, 0, tl.CAPTURE, i, flags_for(aim)) for i, at in enumerate(starts_s)]
    aims = tuple((CAMERA_IDS[0], at, aim) for at in starts_s)
    return replace(Ledger(small()).pack(owner, tl.to_array(rows)), aims=aims)


def arrays(ledger: Ledger) -> list[np.ndarray]:
    return [ledger.timelines.busy, ledger.camera_s, ledger._camera_weight]


def test_only_a_job_with_the_same_slot_and_exactly_the_same_aim_joins_an_exposure() -> None:
    ledger = Ledger(small())
    ledger.apply([holding("a", 100)])
    assert ledger.fits([holding("b", 100)])
    assert not ledger.fits([holding("b", 101)])
    assert not ledger.fits([replace(holding("b", 100), aims=())])
    assert flags_for(near := (10.0002, 20.0001)) == flags_for(AIM)
    assert not ledger.fits([holding("b", 100, aim=near)])
    assert ledger.fits([holding("b", 100, aim=near), holding("a", 200), holding("c", 200)])


def test_a_step_that_is_booked_again_for_the_same_second_on_another_camera_keeps_both_aims() -> None:
    ledger, aims = Ledger(small()), [AIM, (10.05, 20.0)]
    rows = [tl.Row(CAMERA + i, 100, 115, 0, tl.CAPTURE, 0, flags_for(aim)) for i, aim in enumerate(aims)]
    ledger.apply([ledger.pack("a", tl.to_array(rows), zip(CAMERA_IDS, (100, 100), aims, strict=True))])
    assert [tuple(ledger.exposures.joinable(CAMERA + i)[0, 2:]) for i in range(2)] == aims


def test_the_camera_stays_reserved_until_the_last_holder_has_left_in_any_order() -> None:
    jobs = holding("a", 100), holding("b", 50, 100), holding("c", 100, 300, 400)
    for order in permutations(jobs):
        ledger = Ledger(small())
        ledger.apply(jobs)
        for gone, job in enumerate(order, 1):
            assert not ledger.fits([holding("other", 105)])
            ledger.apply([Reservations(job.owner)])
            afresh = Ledger(small())
            afresh.apply(order[gone:])
            assert all(map(np.array_equal, arrays(ledger), arrays(afresh)))
        assert ledger.fits([holding("other", 105)])


def test_an_urgent_job_cannot_take_an_exposure_from_one_of_its_holders() -> None:
    ledger = Ledger(small())
    ledger.apply([holding("a", 100, 200), holding("b", 100)])
    with ledger.ignoring(ledger.steps_of({"a"})):
        assert tl.first_gap(ledger.timelines.busy, CAMERA, 100, 110, 1000) == 115
        assert ledger.exposures.joinable(CAMERA).tolist() == [[100, 115, *AIM]]
