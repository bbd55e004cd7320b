"""The policy: the tuning values of the planner and of ground control, each with its default and its meaning.

The fleet carries one, as `fleet.policy`, from the optional `[policy]` table of its file. The
defaults were measured on Kestrel, and `journal/` has the figures.
Times are mission seconds unless their name says `wall`. The values trade one job's latency against another's, or
latency against work. The promises are tested with the defaults.
"""

from typing import Annotated

from msgspec import Meta

from overfly.model.fields import Positive, Table

_HOUR_S = 3600


Count = Annotated[int, Meta(ge=1, le=10**6)]
Whole = Annotated[int, Meta(ge=0, le=10**6)]
Number = Annotated[float, Meta(ge=0, le=10**6)]
Share = Annotated[float, Meta(ge=0, le=0.5)]


class Effort(Table, frozen=True):
    """How far ahead and how widely one tier of the search looks.

    The spans count from the time at which every capture has had its first access window.
    """

    capture_s: Count
    """Captures are placed within this span."""
    gather_s: Count
    """The tiles reach the aggregator within this span."""
    deliver_s: Count
    breadth: Count
    """A factor on the number of opportunities that are estimated, and of aggregators that are tried."""
    thorough: bool = True
    """Whether to search the whole fleet, for single batches, so that no way through is overlooked."""


class SearchPolicy(Table, frozen=True):
    """How much work the planner spends on a job."""

    efforts: Annotated[tuple[Effort, ...], Meta(min_length=1)] = (
        Effort(capture_s=3000, gather_s=5400, deliver_s=9000, breadth=1, thorough=False),
        Effort(capture_s=3 * _HOUR_S, gather_s=4 * _HOUR_S, deliver_s=5 * _HOUR_S, breadth=2),
        Effort(capture_s=8 * _HOUR_S, gather_s=10 * _HOUR_S, deliver_s=12 * _HOUR_S, breadth=3),
        Effort(capture_s=20 * _HOUR_S, gather_s=24 * _HOUR_S, deliver_s=24 * _HOUR_S, breadth=4),
    )
    """The tiers of the search. The next one runs only if the last found no plan in time."""
    command_delays_s: Annotated[tuple[Whole, ...], Meta(min_length=1)] = (0, 64, 256, 1024)
    """The delays that are tried in turn when an uplink has no room for a plan's commands."""
    reference_satellites: Count = 500
    """The fleet size that these values suit. A larger fleet searches a smaller share of itself."""
    near_nodes: Count = 96
    """A search from one scene reaches this many satellites."""
    wide_nodes: Count = 600
    """The same, for inputs that may lie far apart."""
    scene_deg: Number = 1.5
    """Captures this close together are one scene."""
    opportunities_per_tile: Count = 7
    """How many opportunities are estimated for each tile of a scene."""
    early_opportunities_per_tile: Count = 2
    """Later access windows are not computed once each tile has this many opportunities before them."""
    fallback_factor: Count = 4
    """Trials may fall back on this many times as many opportunities as were estimated."""
    block_batches: Count = 3
    """An estimate asks for room for this many batches in a row, so that slivers of link time do not attract it."""
    gather_slack_s: Count = 900
    """An aggregator whose inputs arrive this much later than the best one's is not considered."""
    downlink_slack_s: Count = 600
    """The same, for its product's arrival on the ground."""
    ranked_aggregators: Count = 24
    """The downlink is estimated for this many aggregators."""
    trials: Count = 8
    """This many aggregators are placed on trial, and `trials_per_tile` more for each tile."""
    trials_per_tile: Number = 0.4
    slow_job_s: Count = 2400
    """A new job that expects a longer latency than this gets more trials."""
    typical_downlink_s: Count = 300
    """The time that a product is assumed to take to the ground, before its route is known."""
    estimate_error_s: Whole = 400
    """A wide search also tries aggregators whose estimate is this far behind the best trial."""
    requeue_gain_s: Whole = 45
    """An overflight that is slower than its estimate gives way only to one that promises to be this much sooner."""


class CostPolicy(Table, frozen=True):
    """What a plan pays, in seconds of its own latency, for the resources that it takes from other jobs."""

    hop_s: Whole = 15
    """For each hop, since each relay may fail."""
    airtime: Number = 0.7
    """For each second of link time. An urgent job's first plan pays half."""
    processor: Number = 3.5
    """For each second of a processor whose price is 1. Only a routine job's first plan pays it."""
    move_aggregator_s: Whole = 240
    """For a repair that moves the merge stage to another satellite."""
    latencies_s: tuple[Number, Number, Number] = (900, 2100, 3900)
    weights: tuple[Number, Number, Number] = (3.0, 1.0, 0.5)
    """The weight on costs at each of `latencies_s`, so that jobs which will be quick anyway yield to slow ones."""
    repair_weight: Number = 0.35
    """The weight for a repair. A job that has been set back is likely to be among the slowest."""


class PricePolicy(Table, frozen=True):
    """How the price of processor time is forecast from the cameras that are reserved."""

    past_s: Count = 2400
    """Demand is read from this far back, and from `ahead_s` ahead."""
    ahead_s: Count = 1200
    horizon_s: Annotated[int, Meta(ge=600, le=86_400)] = 7200
    """Prices are forecast this far ahead."""
    backlog_s: Count = 900
    """The work that a satellite picks up over a place occupies its processor for this long."""
    notice_s: Count = 1800
    """An access window this far ahead is still open to future jobs. A nearer one is partly lost to them."""
    idle_visits: Count = 4
    """This many idle overflights are counted for every place, so that one capture does not make it expensive."""


class TransferPolicy(Table, frozen=True):
    """How data is routed, and for how long its storage is reserved."""

    batch_mb: Number = 250
    """Small pieces are routed together in batches of up to this size."""
    stall_s: Count = 15
    """A batch that falls this much further behind the one before it searches for its own route."""
    release_s: Count = 30
    """A holder may take this long, after a piece has left, to hear that it arrived and delete it."""
    linger_s: Count = 1200
    """Copies keep their storage at least this long after the delivery, until their holders are told of it."""
    backup_gain_s: Count = 1200
    """A backup is planned only if it saves the output this much sooner than the plan would anyway."""
    product_grace_s: Count = 60
    """A piece of the product may be this late on the ground without setting the job back."""
    backup_grace_s: Count = 1200
    """The same, for a piece of a backup."""


class AdmissionPolicy(Table, frozen=True):
    """What a new job must leave unused, so that urgent jobs and repairs still fit under overload."""

    margin_share: Share = 0.08
    """A plan must end this share of the deadline early, within the two limits below. Urgent jobs keep half."""
    min_margin_s: Number = 60
    max_margin_s: Number = 600
    processor_loads: tuple[Number, Number] = (0.55, 0.75)
    """Between these loads of the processors in the next hour, a routine job's margin grows by the next share."""
    busy_margin_share: Share = 0.2
    storage_share: Share = 0.1
    """A routine job leaves this share of each store free, unless it needs much of one itself."""
    camera_loads: tuple[Number, Number] = (0.3, 0.6)
    """Between these loads of the cameras over a scene, the share of overflights that is kept grows to its full size."""
    urgent_camera_share: Share = 0.1
    """The share of overflights that is kept for urgent jobs."""
    small_camera_share: Share = 0.2
    """The further share that a large job leaves to small ones."""
    large_job_windows: tuple[Number, Number] = (0.7, 1.1)
    """Between these sizes, in access windows of the usual length, a job comes to count as large."""
    camera_release_windows: tuple[Number, Number] = (0, 1.85)
    camera_release_s: tuple[Number, Number] = (4400, 900)
    """An overflight this near is no longer kept from a job of the size in `camera_release_windows`."""
    camera_far_s: Count = 9000
    """Only half as many overflights are kept this far ahead, so a job with a long deadline is served in the end."""

    def __post_init__(self) -> None:
        if not self.processor_loads[0] < self.processor_loads[1]:
            raise ValueError("`processor_loads` must rise; give the lower load first")


class QueuePolicy(Table, frozen=True):
    """How requests wait for the planner workers."""

    delays_wall_s: tuple[Number, Number, Number, Number] = (0.0, 5.0, 5.75, 8.0)
    """Repairs, urgent jobs, routine jobs and dry runs queue as if they had come this much later, so none starves."""
    min_workers: Count = 4
    satellites_per_worker: Count = 150
    behind_per_worker: Whole = 4
    """With more requests than this queued for each worker, the planners are behind."""
    slow_clock_backlog_s: Number = 120
    """A longer wait for a planner slows the clock, if that can be. The loss of a busy node causes a shorter one."""
    refuse_backlog_s: Number = 900
    refuse_backlog_wall_s: Number = 10
    """Once the wait is longer than both of these, routine jobs are refused at once. Urgent ones are at twice that."""
    max_queued: Count = 2000
    max_dry_runs: Count = 2
    """The limit on dry runs that are queued or being planned, so that they cannot take every worker."""
    max_tries: Count = 12
    """A request is planned this often at most, if its plans keep conflicting with others or going stale."""
    lead_wall_s: tuple[Number, Number] = (0.04, 5.0)
    """The least and the most time between a request and the start of its plan."""
    lead_half_life_wall_s: Positive = 3.0
    """After a slow plan, the lead shrinks back at this rate."""


class DetectionPolicy(Table, frozen=True):
    """How ground control finds out that a node is down, or that a command was lost."""

    notice_s: Number = 20
    """A node needs up to this long to notice that a contact carries nothing."""
    lone_witness_misses: Count = 3
    """This many missed contacts show that a node is down even if one witness saw them all, as in a sparse fleet."""
    probe_gap_s: Number = 300
    """A suspected satellite is asked for telemetry at most this often."""
    answer_slack_s: Number = 90
    """A command is sent again once its answer is this much later than the contact plan predicts."""
    no_route_retry_s: Number = 600
    """A command for which there is no route is tried again after this long."""
    detour_slack_s: Number = 20
    """A detour has no reservation, so it is expected this much later than its holder predicts."""
    unreported_s: Number = 90
    """A piece that was due this long ago, and is not reported, is taken to be lost."""


class RepairPolicy(Table, frozen=True):
    """When a job is planned again, and when it is given up."""

    tolerated_delay_s: Number = 120
    """A plan is repaired only if its product would be later than this."""
    overdue_s: Number = 75
    """A job is reviewed, even without any telemetry, once its product is this late."""
    min_gap_s: Number = 45
    """The least time between two repairs of one job."""
    settle_wall_s: Number = 1.0
    """A new leader listens for this long before it repairs anything."""
    too_late_to_copy_s: Number = 300
    """A lost second copy is not made again if the product leaves within this time."""
    min_gain_s: Number = 150
    """A plan that is not broken is replaced only by one that is this much sooner."""
    too_late_to_improve_s: Number = 480
    """No better plan is sought this close to the delivery."""
    max_reruns: Whole = 8
    """A job is given up after this many repairs that ran a step again, and one more for each further capture."""
    many_revisions: Count = 30
    """Beyond this many plans, a job is repaired only when it must be, and at ever longer intervals."""
    retry_s: Number = 300
    """If no repair is found, the next search is this much later."""
    hold_s: Number = 3600
    """While no repair is found, the job's storage stays reserved at least this far ahead."""
    overbooking_check_s: Count = 120
    """While a repaired job overbooks a store, ground control checks this often whether another job will lack room."""
    keep_trying_s: Number = 3600
    """If no repair is found, the job is given up this long after its deadline, or after the first failed search."""
    grace_s: Number = 4 * _HOUR_S
    """Every job is given up this long after its deadline. Until then, a late product is better than none."""
    far_off_s: Number = 5400
    """A repair that ends further ahead than this may rest on a lost copy unnoticed, so lone pieces get a spare copy."""
    spare_retry_s: Number = 900
    """A satellite is asked for spare copies at most this often."""
    report_lifetime_s: Number = 3600
    """A holder reports more often than this, so an older report no longer proves a copy."""


class Policy(Table, frozen=True):
    search: SearchPolicy = SearchPolicy()
    costs: CostPolicy = CostPolicy()
    prices: PricePolicy = PricePolicy()
    transfers: TransferPolicy = TransferPolicy()
    admission: AdmissionPolicy = AdmissionPolicy()
    queue: QueuePolicy = QueuePolicy()
    detection: DetectionPolicy = DetectionPolicy()
    repair: RepairPolicy = RepairPolicy()
