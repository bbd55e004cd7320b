"""The catalogue, teams and links on real processes, with the programs that analysts use."""

from pathlib import Path

import httpx
import pystac_client
import pytest
import rasterio
import shapely
from pystac_client.stac_api_io import StacApiIO
from urllib3 import Retry

from overfly.model.calls.principal import Principal, QuotaChange
from overfly.model.errors import InputError, Refused
from tests.cluster.fleets import PATIENCE_WALL_S, eventually, three_site_fleet
from tests.cluster.test_desk import PORTS, assert_no_bugs, command, connect, kill, terms
from tests.cluster.test_up import up

FIJI = shapely.box(179.97, -16.8, 180.03, -16.75)


def answer(method: str, url: str, **more: object) -> httpx.Response:
    def sure() -> httpx.Response | None:
        response = httpx.request(method, url, timeout=PATIENCE_WALL_S, trust_env=False, **more)
        return None if response.status_code == 503 else response

    return eventually(sure)


def test_a_team_finds_and_opens_its_own_products_at_every_site_and_nobody_elses(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with up(three_site_fleet(tmp_path), data := tmp_path / "data") as fleet, connect(data) as operator:
        token = command("token", "add", "ada", "--team", "ports", "--jobs", 3, "--data", data).strip()
        ada, headers = connect(data, token), {"Authorization": f"Bearer {token}"}
        mate = connect(data, operator.add_token(Principal("eve", "analyst", team="ports")))
        bob = connect(data, operator.add_token(Principal("bob", "analyst")))
        assert [holder.quota.jobs for holder in operator.token_holders()] == [3, 10_000, 3]
        ours = {"rotterdam / <b>": PORTS.geoms[0], "singapore": PORTS.geoms[1], "fiji": FIJI}
        for client, (key, area) in zip(
            (ada, mate, mate, bob), [*ours.items(), ("bobs", PORTS.geoms[0])], strict=True
        ):
            client.order("mosaic", area, terms(key))
        operator.change_quota("eve", QuotaChange(jobs=0))
        with pytest.raises(Refused, match=r"over quota.*team:ports"):
            ada.order("mosaic", FIJI, terms("more"))
        assert {operator.wait(key).status for key in (*ours, "bobs")} == {"delivered"}
        assert {job.key for job in ada.jobs()} == ours.keys() and [it["id"] for it in bob.search()] == [
            "bobs"
        ]

        # The mask cannot judge the cloud by night.
        by_day = [
            key for key in sorted(ours) if "eo:cloud_cover" in ada.download(key, tmp_path).stac.read_text()
        ]

        def check_searches(url: str) -> None:
            retry = Retry(
                PATIENCE_WALL_S, status_forcelist=[503], allowed_methods=None, backoff_factor=1, backoff_max=1
            )
            catalogue = pystac_client.Client.open(
                f"{url}/stac", stac_io=StacApiIO(headers, max_retries=retry)
            )

            def found(**conditions: object) -> list[str]:
                by_get, by_post = (
                    catalogue.search(method=how, limit=1, **conditions) for how in ("GET", "POST")
                )
                keys = [item.id for item in by_get.items()]
                assert keys == [item.id for item in by_post.items()]
                return sorted(keys)

            assert found() == found(datetime="2027-01", collections="mosaic") == sorted(ours)
            assert (
                found(intersects=PORTS.geoms[0])
                == found(ids=["bobs", "rotterdam / <b>"])
                == ["rotterdam / <b>"]
            )
            assert found(query=["eo:cloud_cover<=100"]) == by_day
            assert found(bbox=(170, -20, -170, 0)) == found(bbox=(-180, -20, -170, 0)) == ["fiji"]
            assert (
                found(bbox=(0, -20, 10, 0))
                == found(datetime="2026")
                == found(query=["eo:cloud_cover>100"])
                == []
            )
            assert found(collections="change") == found(datetime="2027-01-04T00:00:00Z") == []
            for item in catalogue.get_collection("mosaic").get_items():
                assert answer("GET", item.get_self_href(), headers=headers).json()["id"] == item.id
                assert answer("GET", item.assets["product"].href, headers=headers).content == ada.product(
                    item.id
                )
            for path, code in [
                ("collections/mosaic/items", 200),
                ("collections/mosaic/items/bobs", 404),
                ("search?bbox=1,2", 400),
                ("search?filter=a", 422),
            ]:
                assert answer("GET", f"{url}/stac/{path}", headers=headers).status_code == code
            assert answer("POST", f"{url}/stac/search", headers=headers, json=[0]).status_code == 400
            assert answer("GET", f"{url}/stac/search").status_code == 401

        for url in fleet.urls:
            check_searches(url)
        assert command("search", "--bbox", "100,0,105,5", "--since", "2027-01-04", "--data", data).startswith(
            "singapore  mosaic  2027-"
        )
        day = next(ada.search((100, 0, 105, 5)))["properties"]["datetime"][:10]
        assert "singapore" in command("search", "--since", day, "--until", day, "--data", data)
        assert [item["id"] for item in mate.search(FIJI)] == ["fiji"]

        link, brief = (
            ada.link("singapore"),
            command("link", "singapore", "--valid", "1s", "--data", data).strip(),
        )
        with rasterio.Env(GDAL_HTTP_MAX_RETRY=20, GDAL_HTTP_RETRY_DELAY=1), rasterio.open(link.url) as image:
            assert image.read().any() and shapely.box(*image.bounds).intersects(ours["singapore"])
        path = httpx.URL(link.url).path
        assert {answer("GET", url + path).content for url in fleet.urls} == {ada.product("singapore")}
        forged = f"{bob.link('bobs').url.rpartition('/')[0]}/{link.url.rpartition('/')[2]}"
        assert answer("GET", forged).status_code == 404
        with pytest.raises(InputError, match="somebody else"):
            bob.link("singapore")
        eventually(lambda: answer("GET", brief).status_code == 403)

        eventually(
            lambda: not operator.snapshot().jobs
        )  # All are in the archive, from which the index is built again.
        [folder] = data.rglob("catalogues")
        folder.rename(tmp_path / "lost")
        kill(fleet, "overfly desk")
        check_searches(fleet.urls[1])
        operator.revoke_token("ada")
        operator.add_token(Principal("ada", "analyst", team="ports"))
        assert answer("GET", link.url).status_code == 403
        for page in ("orders", "stac"):
            assert answer("GET", f"{fleet.urls[0]}/docs/{page}/openapi.json").json()["paths"]
        assert_no_bugs(data)
