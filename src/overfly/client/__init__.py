"""A Python client for the HTTP API of a running fleet.

    with Client.from_folder("fleet-data") as client:
        job = client.wait(client.order("mosaic", shapely.box(23.6, 37.92, 23.66, 37.96)).key)
        client.download(job.key, "out")

Any control site can answer any call, and every call is safe to repeat. So the client stays with a site that
answers, and moves to the next after a timeout or a 503. It gives up after `retry_for_s`, but waits longer for a
product that a site must first fetch from another. A try that it has given up undoes nothing, even behind a proxy: it
confirms that it is still waiting for a change to a job, and names the version that an operator's change is for.
"""

from overfly.client.batches import BatchCalls
from overfly.client.catalogue import CatalogueCalls
from overfly.client.jobs import Update
from overfly.client.operators import OperatorCalls
from overfly.client.orders import OrderCalls
from overfly.client.previews import PreviewCalls
from overfly.client.products import Files, files_for
from overfly.client.removals import RemovalCalls
from overfly.client.schedules import ScheduleCalls
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.calls.batch import BatchAnswer
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import Principal, QuotaChange
from overfly.model.errors import Gone, InputError, NoAnswer, NotFound, OverflyError, Refused
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.schedule import DeniedPass
from overfly.orders.recipes import Terms

__all__ = [
    "BatchAnswer",
    "Client",
    "DeniedPass",
    "Files",
    "Gone",
    "InputError",
    "NoAnswer",
    "NotFound",
    "OverflyError",
    "PlannedOutage",
    "Principal",
    "Query",
    "QuotaChange",
    "Refused",
    "Terms",
    "TrailQuery",
    "Update",
    "files_for",
]


class Client(
    BatchCalls, PreviewCalls, OrderCalls, CatalogueCalls, RemovalCalls, OperatorCalls, ScheduleCalls
):
    """A connection to a fleet's control sites, which fails over between them."""
