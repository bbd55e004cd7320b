"""Deletes a product, and serves its STAC item and its quick look. Both are made on request, in a thread.

Detections are drawn in a worker process instead. That is Python's own work, so a thread would starve the site's loop.
"""

import asyncio
from collections.abc import Callable
from functools import cache, partial
from importlib import import_module
from typing import TYPE_CHECKING, TypeVar

import msgspec
from fastapi import APIRouter, Request, Response
from starlette.exceptions import HTTPException

from overfly.aio.bridge import awaited
from overfly.api.guards.access import holder_of
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_json, key_in, respond
from overfly.ground.products.descriptions import Description
from overfly.ground.service.jobs import JobService
from overfly.model.errors import InputError, Unavailable
from overfly.model.jobs.history import PlacedStep
from overfly.model.jobs.job import Answer, JobRecord
from overfly.model.jobs.job_format import GEOJSON, product_type

if TYPE_CHECKING:
    from overfly.api.stapi.geometry import GeometryWorker

_T = TypeVar("_T")


async def _made(make: Callable[[], _T]) -> _T:
    """Make something of a product, in a thread. Its bytes are whatever a satellite sent, and may be no image at all."""
    try:
        return await asyncio.to_thread(make)
    except (MemoryError, OSError) as error:
        raise HTTPException(
            503, f"this site cannot read the product just now ({error!r}); ask another"
        ) from None
    except Exception as error:
        raise HTTPException(
            409, f"the product cannot be read ({error!r}); order it under a new key"
        ) from None


def product_routes(service: JobService) -> APIRouter:
    routes = APIRouter(prefix="/v1/jobs/{key}", tags=["jobs"])

    # GEOS and Pillow are imported late, because satellites are forked from the process that loads this module.
    def item_of(
        record: JobRecord, described: bytes, job_url: str, steps: tuple[PlacedStep, ...]
    ) -> dict[str, object]:
        from overfly.orders.stac import stac_item

        description = msgspec.json.decode(described, type=Description)
        return stac_item(
            service.fleet, record, description, f"{job_url}/product", f"{job_url}/quicklook", steps
        )

    def png_of(head: bytes) -> bytes:
        from overfly.imaging.quicklook import quicklook

        return quicklook(head)

    @cache
    def drawer() -> "GeometryWorker":
        from overfly.api.stapi.geometry import DRAWING_LIMITS, GeometryWorker

        return GeometryWorker(DRAWING_LIMITS)

    async def drawn(head: bytes, by: str) -> bytes:
        if product_type(head) != GEOJSON:
            return await _made(partial(png_of, head))
        await _made(partial(import_module, "overfly.api.stapi.geometry"))
        try:
            return await drawer().quicklook(head, by)
        except (Unavailable, OSError) as error:
            raise HTTPException(503, f"this site cannot draw the product just now ({error})") from None
        except InputError as error:
            raise HTTPException(409, f"the product cannot be drawn ({error})") from None

    @routes.delete("/product")
    async def delete_product(request: Request, key: str) -> Response:
        """Delete a product of your own for good. It then answers 410, and its job keeps its record and its key.

        For a failed job, this deletes what the stations have kept of its product.
        """
        who = holder_of(request)
        return respond(await awaited(service.delete_product(key_in(key), who, waiting_for(request))))

    @routes.get("/stac")
    async def stac(request: Request, key: str) -> Response:
        """Get the product's STAC item: satellites, capture times, view angles, checksum and accepted attempts."""
        answer = await awaited(service.describe(key_in(key), holder_of(request)))
        if answer.body is None or answer.record is None:
            return respond(answer)
        history = await awaited(service.history(answer.record.key, holder_of(request)))
        if isinstance(history, Answer) and history.code == 503:
            return respond(history)
        steps = () if isinstance(history, Answer) else history.tasks
        job_url = f"{request.base_url}v1/jobs/{key}"
        item = await _made(partial(item_of, answer.record, answer.body, job_url, steps))
        return as_json(200, item, {"Content-Type": "application/geo+json"})

    @routes.get("/quicklook")
    async def picture(request: Request, key: str) -> Response:
        """Get the product as a PNG with a legend. It is transparent where clouds were cut out."""
        answer = await awaited(service.head(key_in(key), holder_of(request)))
        if answer.body is None:
            return respond(answer)
        return Response(await drawn(answer.body, holder_of(request).name), media_type="image/png")

    return routes
