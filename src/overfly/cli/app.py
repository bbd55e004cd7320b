"""Builds the `overfly` Typer application, and registers every command with it."""

from overfly.cli import (
    admission,
    backups,
    cluster,
    contacts,
    demand,
    demo,
    export,
    first_files,
    fleet,
    forecast,
    generate,
    incidents,
    op,
    orbits,
    outages,
    performance,
    removals,
    reports,
    schedules,
    study,
    tokens,
    trail,
)
from overfly.cli.groups import add, add_group, new_app
from overfly.cli.ordering import add_ordering

app = new_app(
    "overfly", "Runs multi-step imaging jobs across a satellite fleet. New here? Try `overfly demo`."
)

_RUNNING = "Run a fleet"
_SPREADING = "Run a fleet on many hosts"
_LOOKING = "Inspect jobs, runs and contact plans"

add(app, demo.demo, first_files.init, first_files.examples, panel=_RUNNING)
add(app, fleet.up, fleet.run, fleet.simulate, fleet.check, panel=_RUNNING)
add(app, study.study, export.export, panel=_RUNNING)
add(app, backups.backup, backups.restore, backups.accept_loss, backups.reclaim, panel=_RUNNING)
add_ordering(app)
add(
    app,
    incidents.incidents,
    trail.trail,
    performance.performance,
    reports.report,
    contacts.contacts,
    contacts.route,
    panel=_LOOKING,
)
add(app, cluster.host, cluster.play, cluster.merge, panel=_SPREADING)
add_group(
    app,
    "generate",
    "Make a workload, churn or changes of the fleet from a seed.",
    generate.workload,
    demand.batch,
    demand.standing,
    demand.disaster,
    generate.churn,
    generate.changes,
    panel=_RUNNING,
)
add_group(
    app,
    "token",
    "Manage the tokens and quotas of a running fleet.",
    tokens.add,
    tokens.list_tokens,
    tokens.quota,
    tokens.revoke,
    panel=_RUNNING,
)
add_group(
    app,
    "outage",
    "Tell a running fleet when a satellite or station will be out.",
    outages.add,
    outages.list_outages,
    outages.remove,
    panel=_RUNNING,
)
add_group(app, "op", "Develop a plug-in.", op.try_, panel=_RUNNING)
add_group(app, "fleet", "Change a running fleet.", orbits.change, orbits.list_versions, panel=_RUNNING)
add_group(
    app, "orbits", "Give a running fleet new orbits.", orbits.update, orbits.list_versions, panel=_RUNNING
)
add_group(
    app,
    "schedule",
    "Hand out each node's schedule, and deny passes.",
    schedules.get,
    schedules.deny,
    schedules.allow,
    schedules.denials,
    panel=_RUNNING,
)
add_group(
    app,
    "forecast",
    "Give a running fleet a cloud forecast.",
    forecast.update,
    forecast.status,
    panel=_RUNNING,
)
add_group(
    app,
    "admission",
    "Pause and resume the admission of new jobs.",
    admission.pause,
    admission.resume,
    admission.status,
    panel=_RUNNING,
)
add_group(
    app,
    "expiry",
    "Say for how long products and jobs are kept.",
    removals.keep,
    removals.off,
    removals.status,
    panel=_RUNNING,
)
add_group(
    app,
    "cluster",
    "Write a cluster file, and each host's keys.",
    cluster.init,
    cluster.update,
    cluster.add_host,
    cluster.add_planner,
    cluster.adopt,
    panel=_SPREADING,
)
