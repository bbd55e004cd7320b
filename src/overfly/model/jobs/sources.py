"""What is known of a *source*: a job whose product is an input of another job, its *reader*.

A reader has a `product` step for each source. A plan gives that step to a site that keeps the product, or will. The
site *takes* the product, which means that it stores the bytes again as that step's output. From there on they are the
reader's own data, and are sent, saved and read like any other output.

| question | answered by |
|---|---|
| May this job name that product, and who keeps it from being removed? | `ground/sequencer/sources.py` |
| Where and when is it taken? | `planning/problem/takings.py` |
| How is it taken? | `ground/products/taker.py` |
| What if its job is late, or fails? | `ground/jobs/supplies.py` |
| When do its readers need it? | `ground/sequencer/needs.py` |
"""

import math

from overfly.model.codec import Extensible, Message
from overfly.model.jobs.job import JobRecord

FAILED_INPUT = "its input "
"""The reason of a reader begins so if it has failed with a source."""


class Source(Extensible, frozen=True):
    key: str
    ready_s: float
    """When its product is expected to be delivered, or when the job ended."""
    sites: tuple[str, ...] = ()
    """The sites that have the product, or are to get it."""
    is_delivered: bool = False
    no_product: str | None = None
    """If the job has ended without a product, the reason with which its readers fail."""
    blamed: tuple[str, ...] = ()
    """The nodes whose faults have set the job back."""
    set_back_s: float = 0
    """When the latest of those did."""
    moved_for: tuple[str, ...] = ()
    """If its latest plan was made for an announced outage, the nodes that are to be away. That is no setback."""
    lacks_plan: bool = False
    """Whether its plan is broken or overdue, so that `ready_s` means nothing."""

    def is_late_for(self, site: str, taken_s: float, now_s: float) -> bool:
        """Return whether a plan by which `site` takes the product at `taken_s` no longer holds."""
        if self.is_delivered:
            return self.ready_s > taken_s
        return max(self.ready_s, now_s) > taken_s or site not in self.sites


class SourcesChanged(Message, frozen=True):
    """The sequencer's word to the job `key`, with the present state of some of its sources."""

    key: str
    sources: tuple[Source, ...]


class Need(Extensible, frozen=True):
    """The two times that a source has from its readers. They stand in for its deadline wherever they are stricter."""

    first_s: float = math.inf
    """If the product comes later than this, some reader may be late."""
    last_s: float = -math.inf
    """The latest deadline of any reader."""

    def needed_by_s(self, record: JobRecord, unseen_s: float) -> float:
        """Return by when the job must deliver, so that neither it nor a reader is late."""
        return min(record.due_s - unseen_s, self.first_s)

    def wanted_until_s(self, record: JobRecord) -> float:
        """Return the deadline from which the time until the job is given up counts."""
        return max(record.due_s, self.last_s)


NO_NEED = Need()


class NeedChanged(Message, frozen=True):
    """The sequencer's word to the source `key`."""

    key: str
    need: Need
