"""Serves the calls with which analysts manage their webhooks, and operators say where those may go."""

import base64
import re
import secrets
from typing import Annotated

from fastapi import APIRouter, Query, Request, Response
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.api.description import Call
from overfly.api.guards.access import OPERATORS_ONLY, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.replies import as_json, refuse_other_parameters
from overfly.desk.books import cursor_key, news_prefix
from overfly.desk.courier import is_allowed, origin_of
from overfly.desk.desk import Desk
from overfly.desk.routes import requests
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.calls.preconditions import require
from overfly.model.errors import InputError, NotFound, Refused
from overfly.orders.webhook import Destinations, Webhook, WebhookRequest, new_salt

MAX_WEBHOOKS = 10
_DESTINATIONS = "/v1/webhook-destinations"
CALLS = {
    "put /v1/webhooks/{name}": Call(Webhook, (200, 201, 403, 409, 413, 422), WebhookRequest),
    "get /v1/webhooks": Call(list[Webhook], (200,)),
    "delete /v1/webhooks/{name}": Call(dict[str, str], (200, 403, 404, 409)),
    f"get {_DESTINATIONS}": Call(Destinations, (200,)),
    f"put {_DESTINATIONS}": Call(Destinations, (200, 403, 413, 422), Destinations, _DESTINATIONS),
}
_NAME = re.compile(r"[\w-]{1,64}", re.ASCII)


def webhook_routes(desk: Desk) -> APIRouter:
    routes, books = APIRouter(tags=["webhooks"]), desk.books

    def version() -> str:
        return f'"{books.era}-{books.revision(Destinations(()))}"'

    @routes.put("/v1/webhooks/{name}")
    async def put(request: Request, name: str) -> Response:
        """Have a URL told of each of your jobs and orders that ends from now on. The answer has its `secret`.

        A webhook that is put again keeps its secret, and the messages that it has not taken yet. It is called at once,
        also if its receiver had asked for a rest or answered 410.
        """
        asked, owner = (
            requests.read_as(WebhookRequest, await requests.fields_of(request)),
            holder_of(request).owner,
        )
        if not _NAME.fullmatch(name):
            raise InputError("name: use 1 to 64 letters, digits, _ or -")
        secret, origin = f"whsec_{base64.b64encode(secrets.token_bytes(24)).decode()}", origin_of(asked.url)
        salt = new_salt()
        await books.refresh()
        while True:
            new = Webhook(name, owner, asked.url, asked.about, secret, by=holder_of(request).name, salt=salt)
            if not is_allowed(asked.url, books.get(Destinations)):
                raise Refused(
                    f"url: webhooks may not go there; ask an operator for `overfly webhook allow {origin}`"
                )
            if old := books.get(Webhook, new.key):
                new = replace(old, url=asked.url, about=asked.about, by=new.by)
                new = replace(new, trouble=None, is_gone=False, rests_until_unix_s=0.0)
            elif sum(hook.owner == owner for hook in books.all(Webhook)) >= MAX_WEBHOOKS:
                raise Refused(f"you may have {MAX_WEBHOOKS} webhooks; remove one")
            from_now = {cursor_key(new): codec.encode((await desk.ground.changes(None)).cursor)}
            await requests.require_waiting(request)
            if await books.swap(
                (old, new), put={} if old and "job" in old.about else from_now, payer=holder_of(request)
            ):
                return as_json(200 if old else 201, new)

    @routes.get("/v1/webhooks")
    async def list_all(request: Request) -> Response:
        """List your webhooks, each with what keeps its latest message from being delivered, if anything does."""
        await books.refresh()
        own = (hook for hook in books.all(Webhook) if hook.owner in holder_of(request).owners)
        return as_json(200, [replace(hook, secret="") for hook in own])

    @routes.delete("/v1/webhooks/{name}")
    async def remove(
        request: Request,
        name: str,
        owner: Annotated[
            str | None, Query(description="Whose it is, if you and your team each have one.")
        ] = None,
    ) -> dict[str, str]:
        """Remove one of your webhooks, and the messages that it has not taken yet."""
        refuse_other_parameters(request, ("owner",))
        await books.refresh()
        owners = sorted(it for it in holder_of(request).owners if owner in (None, it))
        while hooks := [hook for it in owners if (hook := books.get(Webhook, f"{it}/{name}"))]:
            if len(hooks) > 1:
                raise Refused(
                    f"owner: {' and '.join(owners)} each have a webhook called {name!r}; name one of them"
                )
            news = await awaited(books.records.changed(news_prefix(hooks[0]), 0))
            rest = [cursor_key(hooks[0]), *(entry.key for entry in news)]
            await requests.require_waiting(request)
            if await books.swap((hooks[0], None), delete=rest, payer=holder_of(request)):
                return {"name": name}
        raise NotFound(f"you have no webhook called {name!r}")

    @routes.get(_DESTINATIONS)
    async def destinations() -> Response:
        """List where webhooks may go. At first that is nowhere."""
        await books.refresh()
        return with_version(as_json(200, books.get(Destinations) or Destinations(())), version())

    @routes.put(_DESTINATIONS, dependencies=[OPERATORS_ONLY])
    async def allow(request: Request) -> Response:
        """Say where webhooks may go. One whose destination is left out is held until that is allowed again."""
        given = requests.read_as(Destinations, await requests.fields_of(request)).origins
        for url in given:
            if not re.fullmatch(r"\w+://[^/?#*]+/?", url):
                raise InputError(f"origins: give only a scheme, a host and a port, and not {url[:100]!r}")
        new, precondition = (
            Destinations(tuple(sorted(set(map(origin_of, given))))),
            precondition_of(request, _DESTINATIONS),
        )
        now_s = (await desk.ground.now() - desk.ground.fleet.epoch).total_seconds()
        await books.refresh()
        while True:
            old = books.get(Destinations)
            detail = _difference(old or Destinations(()), new)
            act = AnyEntry(now_s, holder_of(request).signature, "destinations_changed", detail=detail)
            require(precondition, version())
            await requests.require_waiting(request)
            if await books.swap((old, new), act=act if detail else None):
                return as_json(200, new)

    return routes


def _difference(old: Destinations, new: Destinations) -> str:
    changes = {
        "allowed": set(new.origins) - set(old.origins),
        "forbidden": set(old.origins) - set(new.origins),
    }
    return "; ".join(f"{word}: {', '.join(sorted(origins))}" for word, origins in changes.items() if origins)
