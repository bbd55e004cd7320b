"""Lists a job's previews, and serves each as a PNG, which is drawn on request in a thread."""

import asyncio

from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import holder_of
from overfly.api.replies import key_in, respond
from overfly.ground.service.previews import PreviewService
from overfly.model.jobs.job import Answer
from overfly.model.messaging.previews import Picture


def preview_routes(service: PreviewService) -> APIRouter:
    routes = APIRouter(prefix="/v1/jobs/{key}/previews", tags=["jobs"])

    @routes.get("")
    async def previews(request: Request, key: str) -> Response:
        """List the previews that have come down, if the job asked for them with `preview`.

        They are provisional, since a capture may be taken again, and any of them may be lost.
        """
        return respond(await awaited(service.listed(key_in(key), holder_of(request))))

    @routes.get("/{step}")
    async def preview(request: Request, key: str, step: str) -> Response:
        """Get the provisional picture of one capture: a PNG that fills its `bbox`, and is clear outside the order."""
        picture = await awaited(service.picture(key_in(key), key_in(step), holder_of(request)))
        if isinstance(picture, Answer):
            return respond(picture)
        png = await asyncio.to_thread(_png_of, picture)
        return Response(png, headers={"Cache-Control": "no-store"}, media_type="image/png")

    return routes


def _png_of(picture: Picture) -> bytes:
    from overfly.imaging.quicklook import preview_png  # loads Pillow, which satellites can do without

    return preview_png(picture)
