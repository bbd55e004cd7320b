"""Chooses where and when other jobs' products are taken, before the search places the steps that read them.

A product lies at two sites or more, and taking it at the one that runs those steps saves its time on the lines. So the
site with processors that has most of the job's inputs takes all that it has, and the search is left to route the rest.
Of several such sites, it is the one that would be done first. To the search, each input is then data that exists
already, as in a repair.
"""

import math
from collections import Counter
from dataclasses import replace

from overfly.model.jobs.job import Step
from overfly.model.jobs.plan import Task
from overfly.planning.problem.job_graph import Taking, Work
from overfly.planning.problem.problem import Problem
from overfly.resources.kinds import LINE_OUT, PROCESSOR
from overfly.resources.timelines import NEVER, first_gap_among


def with_takings(problem: Problem, work: Work) -> Work | None:
    """Return `work` with its `product` steps placed, or None if one of them has no site."""
    if not (steps := [step for step in problem.graph.job.product_steps if step.id in work.steps]):
        return work
    choices = {step.id: _sites(problem, step) for step in steps}
    if not all(choices.values()):
        return None
    held_mb, processors = Counter[int](), problem.stations.processors
    for step in problem.graph.job.product_steps:
        held_mb.update(dict.fromkeys(choices.get(step.id) or _holders(work, step), math.ceil(step.size_mb)))
    done_s = {
        site: _done_s(problem, work, site, max(_ready_s(problem, step, site) for step in steps))
        for site in set[int]().union(*choices.values())
        if processors[site]
    }
    takings = {}
    for step in steps:
        site = max(
            choices[step.id],
            key=lambda site: (processors[site] > 0, held_mb[site], -done_s.get(site, 0), -site),
        )
        takings[step.id] = Taking(site, _ready_s(problem, step, site))
    taken = {step: problem.graph.artifacts[step].made_at(*taking) for step, taking in takings.items()}
    return replace(
        work,
        steps=set(work.steps) - takings.keys(),
        available=work.available | taken,
        lasting=work.lasting | taken,
        takings=takings,
    )


def _holders(work: Work, step: Step) -> set[int]:
    """Return the stations that have, or will have, all of a product that a repair need not take again."""
    artifact = work.available.get(step.id)
    return set.intersection(*map(set, artifact.holders)) if artifact else set()


def _done_s(problem: Problem, work: Work, site: int, from_s: int) -> int:
    """Return about when a site that has all inputs at `from_s` could have merged them, and sent the product on."""
    graph, stations, ledger = problem.graph, problem.stations, problem.ledger
    slots = [(PROCESSOR, graph.slot_at(step, problem.speedup(site))) for step in work.merge]
    batches_mb = problem.batches_mb([graph.job.product])[:: stations.lanes]
    slots += ((LINE_OUT, math.ceil(size_mb / stations.lane_mb_per_s)) for size_mb in batches_mb)
    for kind, slot_s in slots:
        units = ledger.resources.first.item(kind, site), ledger.resources.count.item(kind, site)
        from_s = first_gap_among(ledger.timelines.busy, *units, from_s, slot_s, problem.last_s)[1] + slot_s
        if from_s >= NEVER:
            return NEVER
    return from_s


def _sites(problem: Problem, step: Step) -> list[int]:
    """Return the sites that may take a product. A delivered one can also be fetched by a site that lacks it."""
    source, index, is_site = problem.request.sources[step.job], problem.fleet.index, problem.stations.is_site
    sites = [index[site] for site in source.sites if is_site[index[site]]]
    if not source.is_delivered:
        return sites
    old = _old_task(problem, step)
    failed = index[old.node] if old and source.ready_s < old.start_s < problem.now_s else None
    return [site for site in sites if site != failed] or sites or is_site.nonzero()[0].tolist()


def _old_task(problem: Problem, step: Step) -> Task | None:
    progress = problem.request.progress
    return progress.plan.tasks[problem.graph.position[step.id]] if progress else None


def _ready_s(problem: Problem, step: Step, site: int) -> int:
    request, fleet, policy = problem.request, problem.fleet, problem.policy.stations
    source = request.sources[step.job]
    from_s = max(source.ready_s, request.start_s, problem.commanded_s.item(site))
    if not source.is_delivered and source.ready_s + policy.taking_s < problem.now_s:
        from_s += policy.source_wait_s
    if fleet.names[site] not in source.sites:
        from_s += fleet.line_s(step.size_mb)
    return math.ceil(from_s + policy.taking_s)
