"""Collects the routes that a site serves to operators."""

from fastapi import APIRouter

from overfly.api.console import console_routes
from overfly.api.monitoring.health import monitoring_routes
from overfly.api.monitoring.metrics import Metrics
from overfly.api.operations.admission import admission_routes
from overfly.api.operations.audit_log import trail_routes
from overfly.api.operations.cloud_chances import cloud_chance_routes
from overfly.api.operations.fleet import fleet_routes
from overfly.api.operations.forecast import forecast_routes
from overfly.api.operations.incidents import incident_routes
from overfly.api.operations.loss import loss_routes
from overfly.api.operations.orbits import orbit_routes
from overfly.api.operations.outages import outage_routes
from overfly.api.operations.schedules import schedule_routes
from overfly.api.operations.status import status_routes
from overfly.api.products.expiry import expiry_routes
from overfly.contacts.plan import ContactPlan
from overfly.ground.site import SiteCore


def operator_routes(site: SiteCore, contacts: ContactPlan, metrics: Metrics) -> list[APIRouter]:
    fleet, outages = fleet_routes(site, contacts), outage_routes(site.operators)
    return [
        fleet,
        status_routes(site),
        outages,
        orbit_routes(site.operators, contacts, site.host.fleet_file),
        schedule_routes(site.operators),
        forecast_routes(site.operators, contacts.fleet.epoch),
        cloud_chance_routes(site.operators, contacts.fleet),
        incident_routes(site.operators),
        admission_routes(site.operators),
        expiry_routes(site),
        loss_routes(site.operators),
        trail_routes(site.operators),
        monitoring_routes(site, metrics),
        console_routes(),
    ]
