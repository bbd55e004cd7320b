"""Sets up `stapi-fastapi` with a product for each recipe, and validates the input that the library cannot handle."""

import logging
import warnings
from typing import Any

import msgspec
from fastapi import Request, Response
from fastapi.exceptions import RequestValidationError
from pydantic import AnyHttpUrl, BaseModel
from stapi_fastapi.conformance import PRODUCT
from stapi_fastapi.models.product import Product
from stapi_fastapi.routers.product_router import ProductRouter
from stapi_fastapi.routers.root_router import RootRouter
from stapi_pydantic import Link, OpportunityPayload, OrderPayload
from stapi_pydantic.constants import STAPI_VERSION
from starlette.datastructures import URL
from starlette.exceptions import HTTPException
from starlette.responses import RedirectResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.description import MEANINGS, offline_app, with_token
from overfly.api.guards.limits import replaying
from overfly.api.replies import as_http_errors, as_json, json_body, refuse_other_parameters, segment_of
from overfly.api.stapi.filters import Constraints
from overfly.api.stapi.geometry import GeometryWorker
from overfly.api.stapi.opportunities import Opportunities, PlanSummary
from overfly.api.stapi.orders import Orders
from overfly.api.stapi.requests import FILTER, Failure, Parameters, closed
from overfly.ground.service.jobs import JobService
from overfly.model.inputs.fields import suggestion
from overfly.orders.geojson import WGS_84, bbox_of, crs_of
from overfly.orders.recipes import RECIPES

MAX_POSITIONS = 2000
"""The most positions in a request's geometry. The library checks and re-encodes them on the site's event loop."""

_INTRODUCTION = """An order's `datetime` is the time in which it is to be both captured and delivered, on the fleet's
clock. It is captured in daylight, unless its `filter` sets another `view:sun_elevation`; -90 allows any light.
Its geometry, in answers, is what its product is clipped to.

Orders are also jobs in the [native API](/docs)."""
_GEOMETRIES = [link for link in PRODUCT.all() if "geojson.org" in link]
_ERRORS = (400, 401, 403, 404, 409, 413, 503)
"""The status codes that the library's OpenAPI description leaves out."""


class _Product(ProductRouter):
    def order_link(self, request: Request, opp_req: OpportunityPayload) -> Link:
        """Return a link whose body can be sent as it is. The library's lacks a field that an order must have."""
        link = super().order_link(request, opp_req)
        link.body["order_parameters"] = {}
        return link

    async def search_opportunities_sync(self, search: OpportunityPayload, *args: Any, **kwargs: Any) -> Any:
        """Give each opportunity the three fields that STAPI requires and the library's model lacks."""
        page = (await super().search_opportunities_sync(search, *args, **kwargs)).model_dump(mode="json")
        required = {"stapi_type": "Opportunity", "stapi_version": STAPI_VERSION}
        for found in page["features"]:
            found |= required | {"bbox": bbox_of(search.geometry.model_dump_json())}
        return as_json(200, page)


class _Root(RootRouter):
    def add_product(self, product: Product, *args: Any, **kwargs: Any) -> None:
        self.product_routers[product.id] = router = _Product(product, self, *args, **kwargs)
        self.product_ids = list(self.product_routers)
        self.include_router(router, prefix=f"/products/{product.id}")

    def generate_order_href(self, request: Request, order_id: str) -> URL:
        """Return an order's address. The library would put its id into that as it is."""
        return super().generate_order_href(request, segment_of(order_id))

    def generate_order_statuses_href(self, request: Request, order_id: str) -> URL:
        return super().generate_order_statuses_href(request, segment_of(order_id))


def make_stapi(service: JobService, prefix: str, docs_url: str) -> ASGIApp:
    # The library logs a traceback for each bad page token that a client sends, and warns of odd boxes.
    logging.getLogger("stapi_fastapi").setLevel(logging.CRITICAL)
    warnings.filterwarnings("ignore", module="geojson_pydantic")
    geometry = GeometryWorker()
    orders, opportunities = Orders(service, geometry), Opportunities(service, geometry)
    root = _Root(orders.page, orders.find, orders.statuses, docs_endpoint_name="custom_swagger_ui_html")
    for name, recipe in RECIPES.items():
        if recipe.ops <= service.fleet.ops.keys():
            product = Product(
                id=name,
                title=f"{service.fleet.name} {name}",
                description=recipe.description,
                license="other",
                conformsTo=_GEOMETRIES,
                # Not bound methods: the library deep-copies a product, and would copy the whole site with it.
                create_order=lambda *asked: orders.create(*asked),
                search_opportunities=lambda *asked: opportunities.search(*asked),
                queryables=Constraints,
                opportunity_properties=PlanSummary,
                order_parameters=Parameters,
            )
            root.add_product(product)
    app = offline_app("Overfly: Sensor Tasking API", _INTRODUCTION, docs_url, f"{docs_url}/openapi.json")
    app.include_router(root, prefix=prefix)
    app.add_route(prefix, lambda _: RedirectResponse(f"{prefix}/"), include_in_schema=False)
    for path, operations in with_token(app.openapi())["paths"].items():
        for operation in operations.values() if path.startswith(prefix) else ():
            for code in _ERRORS:
                operation["responses"].setdefault(str(code), {"description": MEANINGS[code]})

    @app.exception_handler(RequestValidationError)
    async def explain_invalid(_: Request, error: RequestValidationError) -> Response:
        faults = [{field: fault[field] for field in ("loc", "msg", "type")} for fault in error.errors()[:10]]
        return as_json(422, {"detail": faults})

    @app.exception_handler(HTTPException)
    async def explain(_: Request, error: HTTPException) -> Response:
        return _explained(error)

    async def vetted(scope: Scope, receive: Receive, send: Send) -> None:
        try:
            body = await _vet(Request(scope, receive))
        except HTTPException as error:
            return await _explained(error)(scope, receive, send)
        await app(scope, replaying(body, receive), send)

    return vetted


def _explained(error: HTTPException) -> Response:
    """Return the response for `error` in the format of `stapi-fastapi`, in which a 422 has a list as its `detail`."""
    faults = [{"loc": ["body"], "msg": error.detail, "type": "value_error"}]
    body: dict[str, object] = {"detail": faults if error.status_code == 422 else error.detail}
    if isinstance(error, Failure) and error.answer.is_refusal:
        more = {"refused": True, "limit": error.answer.limit, "retry_after_s": error.answer.retry_after_s}
        body |= {name: value for name, value in more.items() if value is not None}
    return as_json(error.status_code, body, error.headers)


async def _vet(request: Request) -> bytes:
    """Validate a STAPI request's host, query and body, and return the body as JSON for `stapi-fastapi` to parse.

    The `filter` is moved from the body to the request's scope, because the library's check of it would block the
    event loop.
    """
    try:
        AnyHttpUrl(str(request.base_url))
    except ValueError:
        raise HTTPException(400, "the Host header must be a host name, to make links from") from None
    if request.method != "POST":
        if request.url.path.endswith(("/orders", "/statuses")):
            refuse_other_parameters(request, ("next", "limit"))
        return b""
    if request.url.query:
        raise HTTPException(422, "query: this call takes none; send it without one")
    body = await json_body(request)
    if isinstance(body, dict):
        _refuse_other_fields(
            body, OrderPayload if request.url.path.endswith("/orders") else OpportunityPayload
        )
        request.scope[FILTER] = body.pop("filter", None)
        if (count := _positions_in(body.get("geometry"))) > MAX_POSITIONS:
            raise HTTPException(
                422,
                f"geometry: has {count:,} positions when the most is {MAX_POSITIONS:,}; simplify it, "
                "or give the polygon that encloses it",
            )
        with as_http_errors():
            _refuse_other_crs(body.get("geometry"))
        if "datetime" in body:
            body["datetime"] = closed(body["datetime"])
    return msgspec.json.encode(body)


def _refuse_other_fields(body: dict[str, object], payload: type[BaseModel]) -> None:
    """Raise a 422 for an unknown field. The library would ignore it, and with it a misspelt `filter`."""
    if (name := next((name for name in body if name not in payload.model_fields), None)) is not None:
        raise HTTPException(422, f"there is no field {name[:64]!r}; {suggestion(name, payload.model_fields)}")


def _refuse_other_crs(geometry: object) -> None:
    """STAPI's geometries are on WGS 84. The library would drop a `crs`, and so move the area."""
    if (crs := crs_of(geometry)) != WGS_84:
        raise HTTPException(422, f"geometry: its `crs` is {crs}, but STAPI takes only WGS 84; convert it")
    match geometry:
        case {"geometries": list(members)}:
            for member in members:
                _refuse_other_crs(member)


def _positions_in(value: object) -> int:
    """Count the coordinate positions in a GeoJSON geometry. A malformed value in a position's place counts as one."""
    if isinstance(value, dict):
        return max(1, _positions_in(value.get("coordinates", value.get("geometries"))))
    if isinstance(value, list) and (len(value) > 3 or any(isinstance(item, list | dict) for item in value)):
        return sum(map(_positions_in, value))
    return 1
