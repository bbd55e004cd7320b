"""Overlapping orders of several customers on real processes, through a lost leader."""

from pathlib import Path

import pytest
import shapely
from msgspec.structs import replace

from overfly.client import Client, Terms
from overfly.imaging.footprints import ground_of
from overfly.imaging.product import describe
from overfly.model.calls.principal import POOL, Principal
from overfly.model.errors import InputError, OverflyError, Refused
from overfly.orders.recipes import write_job
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, three_site_fleet
from tests.cluster.test_desk import assert_no_bugs, connect, kill, leader, terms
from tests.cluster.test_up import Up, up
from tests.simulation.reading import reader

FIELD = shapely.Point(23.03, 37.9).buffer(0.06)
NEXT_FIELD = shapely.Point(23.06, 37.9).buffer(0.06)
HOLD = "hold_s = 86400", "hold_share = 0.08333"
"""Cells start after two hours, and may wait for any overflight of this small fleet."""
POLICY = "[policy.pool]", "repeats = 1", "reuse = 0", "span_s = 86400", *HOLD
SCALE = "byte_scale = 100"
"""At this, even the `change` of a field has enough pixels to share."""


def admitted(client: Client, recipe: str, area: shapely.Polygon, given: Terms) -> tuple[str, list[str]]:
    """Place an order of one part, and return the key of its job and those of its cells."""
    client.place_order(recipe, area, given)
    [part] = eventually(lambda: [it for it in client.order_status(given.key).parts if it.expected])
    job = client.history(part.job).job
    return job.key, [step.job for step in job.product_steps]


def kill_the_leader(fleet: Up, data: Path) -> None:
    terms_before = len(events(data, "elected"))
    kill(fleet, leader(data))
    eventually(lambda: events(data, "elected")[terms_before:], fleet.launcher)


def test_customers_share_cells_but_see_only_their_own_ground_through_a_lost_leader(tmp_path: Path) -> None:
    """The orders are placed on a slow clock, on which their cells would start only after 24 minutes."""
    path = three_site_fleet(tmp_path, SCALE, "[ground]", "speedup = 10", "backhaul_mbps = 1000", *POLICY)
    path.write_text(path.read_text().replace("control = true", "control = true, processors = 2"))
    with up(path, data := tmp_path / "data", "--speed", "5") as fleet, connect(data) as operator:
        tokens = [operator.add_token(Principal(name, "analyst")) for name in ("ada", "bob", "cyd")]
        ada, bob, cyd = (connect(data, token) for token in tokens)
        with pytest.raises(InputError, match="no token has `merges_cells`"):
            operator.add_token(Principal("eve", "analyst", merges_cells=True))
        assert [admitted(ada, "mosaic", FIELD, terms(key))[1] for key in ("first", "second")] == [[], []]
        bobs, cells = admitted(bob, "mosaic", FIELD, terms("bobs"))
        cyds, same_cells = admitted(cyd, "change", NEXT_FIELD, terms("cyds"))
        dropped, its_cells = admitted(bob, "mosaic", FIELD, terms("dropped"))
        bob.cancel_order("dropped")
        assert cells and set(cells) & set(same_cells) and its_cells == cells
        assert bob.wait(dropped).status == "cancelled"
        assert admitted(bob, "mosaic", FIELD, replace(terms("own"), own_captures=True))[1] == []
        assert operator.status(cells[0]).owner == POOL.owner
        with pytest.raises(OverflyError):
            bob.status(cells[0])
        with pytest.raises(Refused, match="is the key of no job of yours"):
            bob.submit(reader(cells[0], key="theirs"))
        kill_the_leader(fleet, data)
        assert not any(operator.status(cell).ended for cell in cells)
        fleet.launcher.terminate()
        assert fleet.launcher.wait(PATIENCE_WALL_S) == 0

    terms_before = len(events(data, "elected"))
    with up(path, data) as fleet:
        eventually(lambda: events(data, "elected")[terms_before:], fleet.launcher)
        kill_the_leader(fleet, data)
        bob, cyd = (connect(data, token) for token in tokens[1:])
        for client, key, job, area in ((bob, "bobs", bobs, FIELD), (cyd, "cyds", cyds, NEXT_FIELD)):
            order = client.wait_for_order(key)
            assert (order.status, order.parts[0].job) == ("delivered", job)
            shown = shapely.union_all([ground_of(shot) for shot in describe(client.product(job)).shots])
            assert shapely.symmetric_difference(shown, area).area < 0.1 * area.area
            assert client.download(job, tmp_path / key).product.stat().st_size
        assert bob.status(dropped).status == "cancelled"
        first_s = min(shot.time_s for shot in describe(bob.product(bobs)).shots)
        assert bob.since(bobs).baseline_s == pytest.approx(first_s, abs=1)
        since = bob.since(bobs, terms("later"))
        assert write_job("change", FIELD.__geo_interface__, since).steps[0].baseline_s is not None
        bob.delete_product(bobs)
        assert bob.since(bobs, terms("later")) == since
    assert_no_bugs(data)
