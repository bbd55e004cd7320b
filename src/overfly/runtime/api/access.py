"""Who may come in at the API, and the calls with which operators decide that."""

from typing import Any, cast
from urllib.parse import unquote

import msgspec
from fastapi import APIRouter, Request
from starlette.exceptions import HTTPException
from starlette.responses import JSONResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.model.errors import InputError, NotFound, Refused, Unavailable
from overfly.model.principal import Principal, QuotaChange
from overfly.runtime.api.replies import json_body
from overfly.runtime.security.rejections import Rejections
from overfly.runtime.security.tokens import Tokens

_HOW = "send the token from endpoints.json as 'Authorization: Bearer <token>'"
_UNSURE = "this site cannot read the tokens just now; ask again, here or at another site"


def guard(app: ASGIApp, tokens: Tokens, reject: Rejections) -> ASGIApp:
    async def guarded(scope: Scope, receive: Receive, send: Send) -> None:
        scope["path"] = scope["raw_path"].decode("latin-1")
        answer = app
        if scope["path"].startswith(("/v1", "/metrics")):
            scheme, _, token = dict(scope["headers"]).get(b"authorization", b"").partition(b" ")
            try:
                scope["holder"] = await tokens.holder(token.strip() if scheme.lower() == b"bearer" else b"")
            except Unavailable:
                answer = JSONResponse({"reason": _UNSURE}, 503)
            else:
                if scope["holder"] is None:
                    reject("api", (scope.get("client") or ("?",))[0], "no valid token")
                    answer = JSONResponse({"reason": _HOW}, 401, {"WWW-Authenticate": "Bearer"})
        await answer(scope, receive, send)

    return guarded


def holder_of(request: Request) -> Principal:
    return cast(Principal, request.scope["holder"])


def require_operator(request: Request) -> None:
    if not holder_of(request).is_operator:
        raise HTTPException(403, "only an operator's token may do this")


def token_routes(tokens: Tokens) -> APIRouter:
    routes = APIRouter(prefix="/v1/tokens", tags=["operators"])

    @routes.post("", status_code=201)
    async def add(request: Request) -> dict[str, str]:
        """Make a token. It is shown only this once."""
        require_operator(request)
        try:
            holder = msgspec.json.decode(await request.body(), type=Principal)
            return {"name": holder.name, "role": holder.role, "token": await tokens.add(holder)}
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, InputError) as error:
            raise HTTPException(422, str(error)) from None
        except Refused as error:
            raise HTTPException(409, str(error)) from None
        except Unavailable:
            raise HTTPException(503, _UNSURE) from None

    @routes.get("")
    async def holders(request: Request) -> list[dict[str, Any]]:
        """Who has a token, and with what quota."""
        require_operator(request)
        try:
            return [msgspec.to_builtins(holder) for holder in await tokens.holders()]
        except Unavailable:
            raise HTTPException(503, _UNSURE) from None

    @routes.patch("/{name}/quota")
    async def change_quota(request: Request, name: str) -> JSONResponse:
        """Change an analyst's quota. A limit that is left out stays as it is."""
        require_operator(request)
        try:
            change = msgspec.convert(await json_body(request), QuotaChange)
            return JSONResponse(msgspec.to_builtins(await tokens.change_quota(unquote(name), change)))
        except msgspec.ValidationError as error:
            raise HTTPException(422, str(error)) from None
        except NotFound as error:
            raise HTTPException(404, str(error)) from None
        except Refused as error:
            raise HTTPException(409, str(error)) from None
        except Unavailable:
            raise HTTPException(503, _UNSURE) from None

    @routes.delete("/{name}")
    async def revoke(request: Request, name: str) -> dict[str, str]:
        """Revoke a token. Its jobs go on."""
        require_operator(request)
        try:
            await tokens.revoke(unquote(name))
        except NotFound as error:
            raise HTTPException(404, str(error)) from None
        except Unavailable:
            raise HTTPException(503, _UNSURE) from None
        return {"name": unquote(name)}

    return routes
