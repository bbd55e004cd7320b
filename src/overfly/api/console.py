"""Serves the console's static files. They contain nothing about the fleet, so they need no token."""

from importlib.resources import files

from fastapi import APIRouter, Response
from starlette.exceptions import HTTPException
from starlette.responses import RedirectResponse

from overfly.model.errors import NO_SUCH_PAGE

_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "json": "application/json",
    "svg": "image/svg+xml",
    "txt": "text/plain",
}
_HEADERS = {
    # This policy makes the browser refuse any resource from another origin.
    "Content-Security-Policy": "default-src 'self'; img-src 'self' blob:; frame-ancestors 'none'; form-action 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def console_routes() -> APIRouter:
    routes, root = APIRouter(include_in_schema=False), files("overfly") / "console"
    pages = {
        prefix + file.name: file
        for prefix, folder in (("", root), ("vendor/", root / "vendor"))
        for file in folder.iterdir()
        if file.name.rpartition(".")[2] in _TYPES
    }

    @routes.get("/")
    @routes.get("/console")
    async def redirect() -> Response:
        return RedirectResponse("console/")

    @routes.get("/console/{name:path}")
    async def page(name: str) -> Response:
        if (file := pages.get(name or "index.html")) is None:
            raise HTTPException(404, NO_SUCH_PAGE)
        return Response(file.read_bytes(), headers=_HEADERS, media_type=_TYPES[file.name.rpartition(".")[2]])

    return routes
