"""A search finds just the products that meet its conditions, in order, whatever has been replaced or removed."""

import operator
import random
import shutil
import struct
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import pytest
import shapely

from overfly.desk.catalogue.index import INDEX_ERRORS, Index, Listing, Search, is_damage, place_of

_COMPARE = {"lt": operator.lt, "gte": operator.ge, "neq": operator.ne}


def drawn(draw: random.Random, key: str) -> Listing:
    lon, lat, start = draw.uniform(0, 10), draw.uniform(0, 10), draw.randrange(40)
    times = [datetime.fromtimestamp(time, UTC).isoformat() for time in (start, start + draw.randrange(5))]
    said = dict(zip(("start_datetime", "end_datetime"), times, strict=True))
    item = {
        "id": key,
        "collection": draw.choice(["mosaic", "change"]),
        "geometry": shapely.Polygon([(lon, lat), (lon + 1, lat), (lon, lat + 1)]).__geo_interface__,
        "properties": said | draw.choice([{}, {"eo:cloud_cover": draw.randrange(5)}]),
    }
    return Listing(draw.choice(["ada", "bob"]), item)


def meets(listing: Listing, search: Search) -> bool:
    item, said = listing.item, listing.item["properties"]
    start, end = (
        datetime.fromisoformat(said[name]).timestamp() for name in ("start_datetime", "end_datetime")
    )
    return (
        (search.owners is None or listing.owner in search.owners)
        and item["collection"] in (search.collections or [item["collection"]])
        and item["id"] in (search.ids or [item["id"]])
        and start <= search.until
        and end >= search.since
        and all(name in said and _COMPARE[how](said[name], value) for name, how, value in search.comparisons)
        and (search.area is None or search.area.intersects(shapely.geometry.shape(item["geometry"])))
    )


@pytest.mark.parametrize("seed", range(10))
def test_the_pages_of_a_search_are_what_a_look_at_every_product_finds(tmp_path: Path, seed: int) -> None:
    draw, index, kept = random.Random(seed), Index(tmp_path, "fleet"), dict[str, Listing | None]()
    for cursor in range(1, 40):
        keys = [f"job {draw.randrange(200)}" for _ in range(15)]
        kept |= (news := {key: drawn(draw, key) if draw.random() < 0.8 else None for key in keys})
        index.update(news, cursor)
        index = Index(tmp_path, "fleet") if draw.random() < 0.2 else index
        points = shapely.MultiPoint(
            [(draw.uniform(0, 11), draw.uniform(0, 11)) for _ in range(draw.randint(1, 3))]
        )
        conditions = {
            "owners": frozenset(["ada", "team:ports"]),
            "collections": ["mosaic", "ships"],
            "ids": [*keys, "none"],
            "area": draw.choice([points, points.envelope, points.convex_hull]),
            "since": draw.randrange(20),
            "until": draw.randrange(20, 40),
            "comparisons": [("eo:cloud_cover", draw.choice(list(_COMPARE)), 2)],
        }
        search = Search(**{name: value for name, value in conditions.items() if draw.random() < 0.4})
        found = []
        while page := index.search(
            search._replace(after=found[-1]) if found else search, draw.randint(1, 20)
        ):
            found += map(place_of, page)
        assert found == sorted(place_of(it.item) for it in kept.values() if it and meets(it, search))
        assert index.cursor == cursor


@pytest.mark.parametrize("fault", ["another era", "a lost header", "a changed number"])
def test_an_index_that_cannot_be_trusted_starts_again_from_the_first_change(
    tmp_path: Path, fault: str
) -> None:
    listing = drawn(random.Random(0), "port")
    with closing(Index(tmp_path, "fleet")) as index:
        index.update({"port": listing}, 7)
    west, file = struct.pack("d", listing.item["geometry"]["coordinates"][0][0][0]), tmp_path / "index.sqlite"
    if old := {"a lost header": b"SQLite f", "a changed number": west}.get(fault):
        assert old in file.read_bytes()
        file.write_bytes(file.read_bytes().replace(old, bytes(8)))
    index = Index(tmp_path, fault if fault == "another era" else "fleet")
    assert index.cursor == 0 and not index.search(Search(), 1)


def test_a_sketch_is_completed_unless_its_product_has_been_removed(tmp_path: Path) -> None:
    index, whole = Index(tmp_path, "fleet"), {key: drawn(random.Random(0), key) for key in "ab"}
    index.update({key: listing._replace(is_sketch=True) for key, listing in whole.items()})
    index.update({"b": None})
    assert index.sketches() == ["a"] and index.search(Search(comparisons=[("gsd", "lt", 1)]), 9)
    for key, listing in whole.items():
        index.complete(key, listing)
    assert not index.sketches() and [item["id"] for item in index.search(Search(), 9)] == ["a"]


def test_products_that_expire_leave_their_room_to_new_ones(tmp_path: Path) -> None:
    index, draw = Index(tmp_path, "ours"), random.Random(0)
    for day in range(20):
        keys = [f"{day}-{number}" for number in range(50)]
        index.update({key: drawn(draw, key)._replace(ended_s=day) for key in keys}, day + 1)
        index.expire(day)
        assert sorted(item["id"] for item in index.search(Search(), 1000)) == sorted(keys)
        if day == 10:
            index.close()
            index = Index(tmp_path, "ours")
    assert index._count <= 101


def test_a_product_that_expiry_has_spared_is_found_until_it_is_spared_no_more(tmp_path: Path) -> None:
    index, draw = Index(tmp_path, "ours"), random.Random(0)
    index.update({key: drawn(draw, key) for key in ("read", "unread")}, 1)
    index.expire(1, {"read"})
    assert [item["id"] for item in index.search(Search(), 9)] == ["read"]
    index.expire(1)
    assert not index.search(Search(), 9)


def test_no_flipped_bit_gives_a_wrong_answer_or_a_lasting_error(tmp_path: Path) -> None:
    def answers(index: Index) -> object:
        index.expire(1)
        searches = (
            Search(owners=frozenset(["ada"])),
            Search(area=shapely.box(0, 0, 6, 6)),
            Search(ids=list(listings)),
        )
        return index.cursor, index.sketches(), [index.search(search, 9) for search in searches]

    draw, folder = random.Random(1), tmp_path / "index"
    listings = {key: drawn(draw, key)._replace(ended_s=2.5) for key in ("port", "farm", "mine", "dam")}
    with closing(Index(folder, "fleet")) as index:
        index.update(listings, 7)
        right = answers(index)
    sound = (folder / "index.sqlite").read_bytes()
    for at in draw.sample([at for at, byte in enumerate(sound) if byte], 400):
        shutil.rmtree(folder)
        folder.mkdir()
        flipped = bytes([sound[at] ^ 1 << draw.randrange(8)])
        (folder / "index.sqlite").write_bytes(sound[:at] + flipped + sound[at + 1 :])
        with closing(Index(folder, "fleet")) as index:
            try:
                assert answers(index) in (right, (0, [], [[], [], []])), at
            except INDEX_ERRORS as error:
                assert is_damage(error), at
