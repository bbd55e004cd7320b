"""The parameters of jobs, orders and standing orders."""

from types import SimpleNamespace

import httpx
import pytest
from msgspec.structs import replace

from overfly.desk.routes.requests import identity_of, terms_of
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import OpCost
from overfly.model.jobs.job_format import fingerprint, job_for_any_fleet, job_to_json, parse_job
from overfly.orders.areas import Tile
from overfly.orders.order import OrderRequest
from overfly.orders.recipes import Terms, collection_of, job_over
from overfly.orders.resolution import resolutions_m
from tests.desk.test_clerk import HOUR_S, played
from tests.desk.test_edits import ask
from tests.desk.world import World
from tests.fleets import small

DECLARED = {"contrast": 20, "gain": 1.5, "label": "", "strict": False}
SHIPS = OpCost(40, 0.01, yields="detections", each_tile=True, parameters=DECLARED)
FLEET = replace(small(), ops=small().ops | {"ships": SHIPS})
BOX = [4, 52, 4.1, 52.1]
BAD = [
    ({"contrst": 1}, "did you mean 'contrast'"),
    ({"contrast": 1.5}, "`contrast` must be a whole number, not 1.5"),
    ({"contrast": True}, "`contrast` must be a whole number, not true"),
    ({"strict": 1}, "`strict` must be true or false"),
    ({"gain": "1"}, "`gain` must be a number"),
    ({"gain": 2**60}, "`gain` must be true, false, a finite number"),
    ({"label": "a\nb"}, "printable text"),
    ({"label": "a" * 201}, "up to 200 characters"),
    ({"a b": 1}, "no name for a parameter"),
]


def with_parameters(given: object, step: str = "ships-0") -> dict:
    job = job_to_json(job_over([Tile(52, 4)], "ships", Terms(key="k"), ["ships"]))
    return job | {"steps": [it | {"parameters": given} if it["id"] == step else it for it in job["steps"]]}


def world_with_ships() -> World:
    world = World()
    facts = {"each_tile": ("ships",), "parameters": {"ships": DECLARED}}
    world.fleet = replace(world.fleet, resolution_m=world.fleet.resolution_m | {"ships": 10}, **facts)
    return world


@pytest.mark.parametrize(("given", "said"), [*BAD, ({"gain": [1]}, "not .1."), ([], "must be an object")])
def test_a_job_with_a_bad_parameter_is_refused(given: object, said: str) -> None:
    with pytest.raises(InputError, match=f"^step 'ships-0': .*{said}"):
        parse_job(with_parameters(given), FLEET)


@pytest.mark.parametrize("step", ["mask0", "downlink"])
def test_a_built_in_step_takes_none(step: str) -> None:
    with pytest.raises(InputError, match="has no parameters"):
        parse_job(with_parameters({"gain": 1}, step), FLEET)


def test_only_other_values_make_another_job_or_order() -> None:
    ways = {"gain": 2, "contrast": 5}, {"contrast": 5.0, "gain": 2.0}, {"gain": 2, "contrast": 6}, {}
    jobs = [fingerprint(parse_job(with_parameters(given), FLEET)) for given in ways]
    orders = [
        identity_of(OrderRequest(key="k", recipe="ships", parameters={"ships": given})) for given in ways
    ]
    assert jobs[0] == jobs[1] and orders[0] == orders[1] and len(set(jobs)) == len(set(orders)) == 3
    assert fingerprint(job_for_any_fleet(with_parameters(ways[1]))) == jobs[0]


def test_a_detector_on_each_tile_is_its_own_recipe_with_the_pixels_of_a_tile() -> None:
    job, usual_m = parse_job(with_parameters({}), FLEET), resolutions_m(FLEET)
    assert collection_of(job, usual_m) == "ships"
    assert usual_m["ships"] == pytest.approx(usual_m["mosaic"] * FLEET.ops["mosaic"].output_ratio ** 0.5)


@played
async def test_an_order_with_a_bad_parameter_is_refused() -> None:
    world = world_with_ships()
    cases = [({"ships": given}, said) for given, said in BAD]
    cases += [
        ({"shps": {}}, "no step 'shps'; did you mean 'ships'"),
        ({"mosaic": {"a": 1}}, "has no parameters"),
    ]
    for parameters, said in cases:
        with pytest.raises(httpx.HTTPStatusError) as refusal:
            await ask(world, "POST", "/v1/orders", key="k", recipe="ships", area=BOX, parameters=parameters)
        assert refusal.value.response.status_code == 422 and said in refusal.value.response.json()["reason"]


@played
async def test_each_period_of_a_standing_order_has_the_parameters_of_its_time() -> None:
    world, path = world_with_ships(), "/v1/standing-orders"
    first = {"key": "k", "recipe": "ships", "area": BOX, "parameters": {"ships": {"contrast": 5}}}
    await ask(world, "POST", path, schedule="FREQ=DAILY", **first)
    for changes in ({"priority": "urgent"}, {"parameters": {"ships": {"contrast": 6}}}):
        await world.play(HOUR_S)
        await ask(world, "PATCH", f"{path}/k", **changes)
        await world.play(24 * HOUR_S)
    given = [dict(job.step["ships-0"].parameters) for job in world.admitted.values()]
    assert given == [{"contrast": 5}, {"contrast": 5}, {"contrast": 6}]


@played
async def test_an_order_of_a_detector_always_states_its_resolution_and_stays_the_same_order() -> None:
    desk = SimpleNamespace(
        ground=SimpleNamespace(fleet=replace(world_with_ships().fleet, detectors=("ships",)))
    )
    asked = OrderRequest(key="k", recipe="ships", tile_mb=750)
    assert terms_of(desk, asked).pixel_m == 20
    assert terms_of(desk, replace(asked, recipe="mosaic")).pixel_m is None
    assert identity_of(replace(asked, pixel_m=20)) == identity_of(asked)
