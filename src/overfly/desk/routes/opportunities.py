"""Serves the search for opportunities."""

from fastapi import APIRouter, Request, Response

from overfly.api.description import Call
from overfly.api.guards.access import holder_of
from overfly.api.replies import as_json
from overfly.desk.desk import Desk
from overfly.desk.routes import requests
from overfly.orders.opportunity import Opportunities
from overfly.orders.order import OpportunityRequest, OrderRequest
from overfly.orders.recipes import DEFAULT_TERMS

CALLS = {"post /v1/opportunities": Call(Opportunities, (200, 403, 409, 413, 422), OpportunityRequest)}


def opportunity_routes(desk: Desk) -> APIRouter:
    routes = APIRouter(tags=["orders"])

    @routes.post("/v1/opportunities")
    async def search(request: Request) -> Response:
        """List when an area can next be seen, by which satellite, at what angle and with what chance of cloud.

        It goes by the latest orbits and the announced outages, and not by what is booked. Nothing is reserved.
        """
        asked, who = (
            requests.read_as(OpportunityRequest, await requests.fields_of(request)),
            holder_of(request),
        )
        ground = OrderRequest(
            recipe="mosaic", area=asked.area, area_file=asked.area_file, width_km=asked.width_km
        )
        tiles = [
            tile for cut in await requests.cuts_of(desk, ground, DEFAULT_TERMS, who) for tile in cut.tiles
        ]
        now = await desk.ground.now()
        return as_json(200, await desk.lookout.search(tiles, asked, now, who.name, request.is_disconnected))

    return routes
