"""Changes to the tokens through a proxy, which keeps every try alive and may pass it on at any later time."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import httpx
import pytest

from overfly.client import Client
from overfly.model.calls.principal import Principal, QuotaChange
from overfly.model.errors import NoAnswer
from tests.api.test_api import EchoService, on_any_machine, with_api

__all__ = ["on_any_machine"]

ADA = {"name": "ada", "role": "analyst"}
PROXIED = {"Authorization": "Bearer secret", "Via": "1.1 proxy"}


@pytest.mark.parametrize("sign", ["Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP"])
@pytest.mark.parametrize("any_version", [{}, {"If-Match": "*"}])
def test_a_forwarded_change_must_name_a_version(sign: str, any_version: dict[str, str]) -> None:
    async def scenario(_: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        headers = {sign: "proxy"} | any_version
        for method, path, body in (("POST", "", ADA), ("PATCH", "/ada/quota", {}), ("DELETE", "/ada", None)):
            async with session.request(
                method, f"{url}/v1/tokens{path}", json=body, headers=headers
            ) as response:
                assert response.status == 428 and "ETag of GET /v1/tokens" in await response.text()
        async with session.get(f"{url}/v1/tokens", headers=headers) as response:
            assert await response.json() == []

    with_api(scenario)


def test_a_try_that_a_proxy_passes_on_late_undoes_nothing() -> None:
    def operate(url: str) -> None:
        with httpx.Client(base_url=f"{url}/v1", headers=PROXIED, timeout=None) as plain:

            def request(method: str, path: str, body: object = None) -> httpx.Request:
                version = {"If-Match": plain.get("/tokens").headers["ETag"]}
                return plain.build_request(method, path, json=body, headers=version)

            late = request("POST", "/tokens", ADA)
            assert plain.send(request("DELETE", "/tokens/ada")).status_code == 404
            assert plain.send(late).status_code == 412
            assert plain.send(request("POST", "/tokens", ADA)).status_code == 201
            late = request("DELETE", "/tokens/ada")
            assert plain.send(late).status_code == 200
            assert plain.send(request("POST", "/tokens", ADA)).status_code == 201
            assert plain.send(late).status_code == 412
            assert [holder["name"] for holder in plain.get("/tokens").json()] == ["ada"]

    with_api(lambda service, session, url: asyncio.to_thread(operate, url))


def test_our_own_clients_all_get_their_changes_through_a_proxy_at_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    send = httpx.Client.send

    def through_proxy(self: httpx.Client, request: httpx.Request, **more: object) -> httpx.Response:
        request.headers["Via"] = "1.1 proxy"
        response = send(self, request, **more)
        if "ETag" in response.headers:
            response.headers["ETag"] = f"W/{response.headers['ETag']}"
        return response

    def operate(url: str) -> None:
        def manage(name: str) -> None:
            with Client([url], "secret", retry_for_s=0, timeout_s=3600) as operator:
                operator.add_token(Principal(name, "analyst"))
                assert operator.change_quota(name, QuotaChange(jobs=7)).quota.jobs == 7
                operator.revoke_token(name)

        with ThreadPoolExecutor(8) as operators:
            list(operators.map(manage, "abcdefgh"))
        assert httpx.get(f"{url}/v1/tokens", headers=PROXIED).json() == []

    monkeypatch.setattr(httpx.Client, "send", through_proxy)
    with_api(lambda service, session, url: asyncio.to_thread(operate, url))


def test_a_client_gives_up_on_a_proxy_that_serves_an_old_version(monkeypatch: pytest.MonkeyPatch) -> None:
    send, cache = httpx.Client.send, {}

    def through_cache(self: httpx.Client, request: httpx.Request, **more: object) -> httpx.Response:
        response = send(self, request, **more)
        return cache.setdefault(request.url, response) if request.method == "GET" else response

    def operate(url: str) -> None:
        with Client([url], "secret", timeout_s=3600) as operator:
            operator.add_token(Principal("ada", "analyst"))
            with pytest.raises(NoAnswer, match="old ETag"):
                operator.revoke_token("ada")

    monkeypatch.setattr(httpx.Client, "send", through_cache)
    with_api(lambda service, session, url: asyncio.to_thread(operate, url))
