"""Finds the incident that has cost a job most, from how far each new plan put off its delivery."""

from collections import Counter
from collections.abc import Sequence
from itertools import pairwise

from overfly.model.jobs.history import Revision
from overfly.model.operations.incident import Incident
from overfly.reports.explanation import Cost
from overfly.reports.incident_text import headline

_LEAST_S = 6
"""A smaller cost would be shown as no minutes."""


def costliest(revisions: Sequence[Revision], incidents: Sequence[Incident] = ()) -> Cost | None:
    """Return what has put the job off most in sum. Plans that gained time again count against that sum.

    `incidents` are those that name the job. Without one that fits, the cause is told by the nodes that were blamed.
    """
    costs_s, plans, ids = dict[str, float](), Counter[str](), dict[str, str | None]()
    for before, revision in pairwise(revisions):
        incident = _behind(revision, incidents)
        if what := (headline(incident) if incident else _in_words(revision)):
            costs_s[what] = costs_s.get(what, 0) + revision.expected_s - before.expected_s
            plans[what] += 1
            ids[what] = incident.id if incident else None
    worst = max(costs_s, key=costs_s.__getitem__, default=None)
    return (
        Cost(worst, costs_s[worst], plans[worst], ids[worst])
        if worst and costs_s[worst] >= _LEAST_S
        else None
    )


def _behind(revision: Revision, incidents: Sequence[Incident]) -> Incident | None:
    """Return the latest incident that had begun, of those about the nodes that the revision blames."""
    if revision.cause in ("moved", "cloudy", "outage"):
        return None
    fitting = (it for it in incidents if it.since_s <= revision.at_s and set(it.about) & set(revision.about))
    return max(fitting, key=lambda it: (it.kind != "unexplained", bool(it.host), it.since_s), default=None)


def _in_words(revision: Revision) -> str | None:
    nodes = ", ".join(sorted(revision.about))
    match revision.cause:
        case "cloudy":
            return "a tile was too cloudy"
        case "outage":
            return f"the planned outage of {nodes or 'a node'}"
        case "moved":
            return "its slots were rearranged to make way for other jobs"
        case "improved" if not nodes:
            return None
    return f"a failure at {nodes}" if nodes else "a failure at no known node"
