"""Products in a real S3 server."""

import asyncio
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest
import tomli_w
from msgspec.structs import asdict, replace

from overfly.aio.bridge import awaited
from overfly.ground.products.bin import BIN_WALL_S
from overfly.ground.products.tenancy import MARK, RENEW_WALL_S, Mark
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.ports import PRODUCTS
from overfly.runtime.node.disk import holds
from overfly.runtime.node.object_store import S3ObjectStore
from tests.cluster.fleets import events, eventually, three_site_fleet
from tests.cluster.test_catalogue import answer
from tests.cluster.test_desk import PORTS, assert_no_bugs, command, connect, terms
from tests.cluster.test_up import up
from tests.s3 import KEY_ID, SECRET, Server, s3_server, write_keys


@pytest.fixture
def server() -> Iterator[Server]:
    with s3_server() as running:
        yield running


def have_all_uploaded(data: Path) -> bool:
    return not any(holds(folder, PRODUCTS) for folder in (data / "disks/nodes").iterdir())


def let_a_week_pass(server: Server, name: str, started_s: float) -> None:
    """Wait until a fleet's sites have deleted this object, once its mark says that their week is nearly over.

    The sites must count the rest themselves, and by the wall clock: the fleet has run since `started_s` at most.
    """
    mark_name = f"{name.partition('/')[0]}/{MARK}"

    def mark() -> Mark:
        return codec.decode_json(bytes(server.store.get(mark_name).bytes()), Mark)

    assert name in server.names() and mark().held_wall_s <= time.monotonic() - started_s
    nearly_wall_s = mark().held_wall_s + BIN_WALL_S - RENEW_WALL_S / 2

    def has_gone() -> bool:
        if (found := mark()).held_wall_s < nearly_wall_s:  # A renewal may have written over it.
            server.store.put(mark_name, msgspec.json.encode(replace(found, held_wall_s=nearly_wall_s)))
        return name not in server.names()

    eventually(has_gone)
    assert 0 < mark().held_wall_s - nearly_wall_s <= time.monotonic() - started_s


def test_a_replaced_object_has_another_tag_and_no_error_tells_the_keys(
    server: Server, tmp_path: Path
) -> None:
    async def scenario() -> None:
        store = S3ObjectStore(server.settings)
        await awaited(store.put("a", data := bytes(6_000_000)))
        assert await awaited(store.get("a")) == data
        tag = await awaited(store.tag("a"))
        server.store.put("a", b"x" * len(data), attributes=server.store.get("a").attributes)
        assert tag and await awaited(store.tag("a")) not in (None, tag)
        with pytest.raises(Unavailable):
            await awaited(S3ObjectStore(replace(server.settings, bucket="another")).get("a"))
        for _ in range(2):
            await awaited(store.delete("a"))
        assert await awaited(store.get("a")) is None

        write_keys(str(tmp_path / "wrong"), f"not-{SECRET}")
        (tmp_path / "garbled").write_text(f"{KEY_ID} {SECRET}")
        for name in ("wrong", "garbled", "missing"):
            with pytest.raises(Unavailable) as failure:
                await awaited(
                    S3ObjectStore(replace(server.settings, keys_file=str(tmp_path / name))).get("a")
                )
            assert KEY_ID not in str(failure.value) and SECRET not in str(failure.value)

    asyncio.run(scenario())


def test_a_product_moves_to_the_store_once_that_works_and_is_served_saved_and_deleted(
    server: Server, tmp_path: Path
) -> None:
    fleet_file = three_site_fleet(tmp_path, "[overfly.product_store]", tomli_w.dumps(asdict(server.settings)))
    write_keys(server.settings.keys_file, f"not-{SECRET}")
    started_s = time.monotonic()
    with up(fleet_file, data := tmp_path / "data") as fleet, connect(data) as client:
        assert client.wait(client.order("mosaic", PORTS.geoms[0], terms("a")).key).status == "delivered"
        eventually(lambda: events(data, "store_failing"))
        product = client.product("a")
        write_keys(server.settings.keys_file)
        eventually(lambda: have_all_uploaded(data))
        assert [bytes(server.store.get(name).bytes()) for name in server.names()] == [product]
        headers = {"Authorization": f"Bearer {fleet.token}", "Range": "bytes=10-"}
        for url in fleet.urls:
            assert answer("GET", f"{url}/v1/jobs/a/product", headers=headers).content == product[10:]
        assert [item["id"] for item in client.search()] == ["a"]
        command("backup", tmp_path / "backup", "--data", data)
        assert [path.read_bytes() for path in tmp_path.glob("backup/products/*")] == [product]
        names = server.names()
        command("restore", tmp_path / "backup", "--fleet", fleet_file, "--data", copy := tmp_path / "copy")
        with up(fleet_file, copy), connect(copy) as rehearsal:
            eventually(lambda: len(server.names()) == 2)
            eventually(lambda: have_all_uploaded(copy))
            rehearsal.delete_product("a")
            eventually(lambda: server.names_outside_bin() == names)
            [copied] = {*server.names()} - {*names}
            let_a_week_pass(server, copied, started_s)
        assert server.names() == names
        assert client.product("a") == product
        client.delete_product("a")
        eventually(lambda: not server.names_outside_bin())
        let_a_week_pass(server, *names, started_s)
        assert_no_bugs(data)
    assert server.names() == []
    (tmp_path / "plain").mkdir()
    refusal = command("up", "--fleet", three_site_fleet(tmp_path / "plain"), "--data", data, code=2)
    assert server.settings.url in refusal
    written = b"".join(path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    assert KEY_ID.encode() not in written and SECRET.encode() not in written
