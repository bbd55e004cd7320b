"""Serves the catalogue as a STAC API, through `stac-fastapi`. There is one collection for each recipe.

A condition that it cannot apply is refused, since to ignore it would find products that were not asked for.
"""

import math
from collections.abc import Callable
from typing import Any, Self
from urllib.parse import quote, unquote

import msgspec
import shapely
from fastapi import APIRouter, Request, Response
from fastapi.exceptions import RequestValidationError
from pydantic import ConfigDict, ValidationError, model_validator
from shapely.geometry.base import BaseGeometry
from stac_fastapi.api.app import StacApi
from stac_fastapi.api.models import ItemCollectionUri, create_get_request_model
from stac_fastapi.extensions import QueryExtension, TokenPaginationExtension
from stac_fastapi.types.config import ApiSettings
from stac_fastapi.types.core import AsyncBaseCoreClient
from stac_fastapi.types.search import BaseSearchPostRequest
from starlette.exceptions import HTTPException
from starlette.responses import RedirectResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.app import faults_in
from overfly.api.description import offline_app, with_token
from overfly.api.desk import CATALOGUE, CATALOGUE_DOCS
from overfly.api.guards.access import holder_of
from overfly.api.replies import as_http_errors, as_json, key_in, refuse_other_parameters, segment_of
from overfly.desk.catalogue.index import COMPARISONS, QUERYABLE, Item, Search, place_of
from overfly.desk.catalogue.keeper import OTHER, CatalogueKeeper
from overfly.desk.ground_control import FleetFacts
from overfly.imaging.footprints import cut_at_antimeridian
from overfly.model.errors import InputError
from overfly.orders.geojson import plain_parts_of
from overfly.orders.recipes import recipe_named

MAX_PER_PAGE = 500
_JSON, _GEOJSON = "application/json", "application/geo+json"


class _Asked(BaseSearchPostRequest):
    model_config = ConfigDict(extra="forbid", title="Search", allow_inf_nan=False)
    query: dict[str, dict[str, float]] | None = None
    token: str | None = None
    _ground: BaseGeometry | None = None

    @model_validator(mode="before")
    @classmethod
    def _require_object(cls, body: object) -> object:
        """The library's own check takes this for granted."""
        if not isinstance(body, dict):
            raise ValueError("give a JSON object in braces")
        return body

    @model_validator(mode="wrap")
    @classmethod
    def _read_area(cls, body: Any, validate: Callable[[Any], Self]) -> Self:
        """Read `intersects` as an order's area is, and as it was sent: the library's own types drop a `crs`."""
        if (asked := validate(body)).intersects is not None:
            try:
                parts = plain_parts_of(body["intersects"])
            except InputError as error:
                raise ValueError(f"intersects: {str(error).removeprefix('area: ')}") from None
            asked._ground = shapely.GeometryCollection(list(map(cut_at_antimeridian, parts)))
        return asked

    @property
    def ground(self) -> BaseGeometry | None:
        return self._ground


class _Catalogue(AsyncBaseCoreClient):
    def __init__(self, keeper: CatalogueKeeper, fleet: FleetFacts) -> None:
        super().__init__(landing_page_id="overfly")
        self._keeper, self._fleet = keeper, fleet
        self._collections = {
            name: recipe_named(name, fleet.each_tile).description for name in fleet.resolution_m
        }
        self._collections[OTHER] = "The products of jobs that follow no recipe."

    async def all_collections(self, **given: Any) -> Any:
        root = _root_of(given["request"])
        collections = [await self.get_collection(quote(name), **given) for name in self._collections]
        return {
            "collections": collections,
            "links": [_link("root", root), _link("self", f"{root}collections")],
        }

    async def get_collection(self, collection_id: str, **given: Any) -> Any:
        if (name := unquote(collection_id)) not in self._collections:
            raise HTTPException(404, f"there is no such collection; there are {', '.join(self._collections)}")
        url = f"{(root := _root_of(given['request']))}collections/{segment_of(name)}"
        return {
            "type": "Collection",
            "stac_version": "1.1.0",
            "id": name,
            "title": f"{self._fleet.name} {name}",
            "description": self._collections[name],
            "license": "other",
            "extent": {
                "spatial": {"bbox": [[-180, -90, 180, 90]]},
                "temporal": {"interval": [[msgspec.to_builtins(self._fleet.epoch), None]]},
            },
            "links": [
                _link("self", url),
                _link("root", root),
                _link("parent", root),
                _link("items", f"{url}/items", _GEOJSON),
            ],
        }

    async def get_item(self, item_id: str, collection_id: str, **given: Any) -> Any:
        page = await self._page(
            _Asked(collections=[unquote(collection_id)], ids=[key_in(item_id)], limit=1), given["request"]
        )
        if not page["features"]:
            raise HTTPException(404, "this collection has no such product of yours")
        return page["features"][0]

    async def item_collection(self, collection_id: str, *_: Any, **given: Any) -> Any:
        collection = await self.get_collection(collection_id, **given)
        return await self._page_by_get(given, collections=[collection["id"]])

    async def get_search(self, *_: Any, **given: Any) -> Any:
        return await self._page_by_get(given)

    async def post_search(self, search_request: BaseSearchPostRequest, **given: Any) -> Any:
        assert isinstance(search_request, _Asked)
        return _as_geojson(await self._page(search_request, given["request"]))

    async def _page_by_get(self, given: dict[str, Any], **more: object) -> Response:
        request = given.pop("request")
        # pystac-client names a collection in the query too, where the path has it already.
        repeated = [name for name, value in more.items() if request.query_params.getlist(name) == value]
        refuse_other_parameters(request, [*given, *repeated])
        try:
            given |= {
                name: msgspec.json.decode(given[name]) for name in ("intersects", "query") if given.get(name)
            }
            asked = _Asked.model_validate(given | more)
        except ValidationError as error:
            raise RequestValidationError(error.errors()) from None
        except (ValueError, RecursionError) as error:
            raise HTTPException(400, f"`intersects` and `query` must be JSON: {error}") from None
        return _as_geojson(await self._page(asked, request))

    async def _page(self, asked: _Asked, request: Request) -> dict[str, Any]:
        who, limit, root = holder_of(request), min(asked.limit or 10, MAX_PER_PAGE), _root_of(request)
        if who.is_read_only:
            raise HTTPException(403, "an observer's token gets no products")
        with as_http_errors():
            items = await self._keeper.search(
                _search_for(asked, None if who.sees_all else who.owners), limit + 1
            )
        links = [_link("root", root), _link("self", str(request.url), _GEOJSON)]
        if len(items) > limit:
            token = "{:.0f}:{}".format(*place_of(items[limit - 1]))
            if request.method == "POST":
                body = await request.json() | {"token": token}
                links.append(_link("next", str(request.url), _GEOJSON) | {"method": "POST", "body": body})
            else:
                links.append(_link("next", str(request.url.include_query_params(token=token)), _GEOJSON))
        features = [_with_links(item, request) for item in items[:limit]]
        return {
            "type": "FeatureCollection",
            "features": features,
            "links": links,
            "numberReturned": len(features),
        }


def _search_for(asked: _Asked, owners: frozenset[str] | None) -> Search:
    comparisons = [(name, *pair) for name, pairs in (asked.query or {}).items() for pair in pairs.items()]
    if any(name not in QUERYABLE or comparison not in COMPARISONS for name, comparison, _ in comparisons):
        raise HTTPException(400, f"query: may compare {' and '.join(QUERYABLE)}, by {', '.join(COMPARISONS)}")
    time, _, key = (asked.token or "-inf").partition(":")
    try:
        after = float(time), key
    except ValueError:
        raise HTTPException(400, "token: must be as the page before gave it") from None
    since = asked.start_date.timestamp() if asked.start_date else -math.inf
    until = asked.end_date.timestamp() if asked.end_date else math.inf
    return Search(owners, asked.collections, asked.ids, _area_of(asked), since, until, comparisons, after)


def _area_of(asked: _Asked) -> BaseGeometry | None:
    if asked.intersects is not None:
        return asked.ground
    if not asked.bbox:
        return None
    (west, south), (east, north) = asked.bbox[:2], asked.bbox[len(asked.bbox) // 2 :][:2]
    spans = [(west, east)] if west <= east else [(west, 180), (-180, east)]
    corners = ([(lon, lat) for lon in span for lat in (south, north)] for span in spans)
    return shapely.union_all([shapely.MultiPoint(its).convex_hull for its in corners])


def _with_links(item: Item, request: Request) -> Item:
    root, key = _root_of(request), segment_of(item["id"])
    collection = f"{root}collections/{segment_of(item['collection'])}"
    for name, asset in item["assets"].items():
        asset["href"] = f"{request.base_url}v1/jobs/{key}/{name}"
    above = [_link("root", root), _link("parent", collection), _link("collection", collection)]
    return item | {"links": [_link("self", f"{collection}/items/{key}", _GEOJSON), *above]}


def _root_of(request: Request) -> str:
    return f"{request.base_url}{CATALOGUE[1:]}/"


def _link(relation: str, url: str, media_type: str = _JSON) -> dict[str, Any]:
    return {"rel": relation, "href": url, "type": media_type}


def _as_geojson(page: object) -> Response:
    return as_json(200, page, {"Content-Type": _GEOJSON})


def with_catalogue(others: ASGIApp, keeper: CatalogueKeeper, fleet: FleetFacts) -> ASGIApp:
    about = f"The products of {fleet.name} that your token may see."
    app = offline_app("Overfly: the catalogue", about, CATALOGUE_DOCS, f"{CATALOGUE_DOCS}/openapi.json")
    app.add_route(
        f"{CATALOGUE_DOCS}/",
        lambda _: RedirectResponse(CATALOGUE_DOCS),
        name="swagger_ui_html",
        include_in_schema=False,
    )
    extensions = [QueryExtension(), TokenPaginationExtension()]
    StacApi(
        ApiSettings.model_construct(),
        _Catalogue(keeper, fleet),
        extensions,
        exceptions={},
        title=f"{fleet.name} products",
        description=about,
        app=app,
        router=APIRouter(prefix=CATALOGUE),
        search_get_request_model=create_get_request_model(extensions),
        search_post_request_model=_Asked,
        items_get_request_model=create_get_request_model(extensions, ItemCollectionUri),
        middlewares=[],
    )
    with_token(app.openapi())

    @app.exception_handler(HTTPException)
    async def explain(_: Request, error: HTTPException) -> Response:
        """Answer with the fields of STAC's errors, and the one of Overfly's."""
        return as_json(
            error.status_code,
            {"code": str(error.status_code), "description": error.detail, "reason": error.detail},
        )

    @app.exception_handler(RequestValidationError)
    async def explain_invalid(request: Request, error: RequestValidationError) -> Response:
        return await explain(request, HTTPException(400, faults_in(error)))

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        path = f"{CATALOGUE}/" if scope["path"] == CATALOGUE else scope["path"]
        await (app if path.startswith((CATALOGUE, CATALOGUE_DOCS)) else others)(
            {**scope, "path": path}, receive, send
        )

    return route
