"""What the sequencer and a shard say to each other about a new job, and about a client's call."""

import math

from overfly.ground.network import messages as msg
from overfly.ground.records.schema import LiveJob
from overfly.ground.stream.requests import Answered, Request
from overfly.model.codec import Message
from overfly.model.jobs.job import JobRecord


class NewJob(Message, frozen=True):
    """Hands over a job that has just been saved with its first plan."""

    record: JobRecord
    live: LiveJob


class Call(Request[Answered], frozen=True):
    call: msg.Cancel | msg.AskRuns


class Pace(Message, frozen=True):
    """Says how well a shard keeps up. It answers each of the sequencer's heartbeats."""

    behind_s: float = 0.0
    """How long the sequencer's messages wait for the shard."""
    stood_s: float = 0.0
    """How much time the shard's clock of repeats has lost: see `network/repeat_clock.py`."""
    asked_s: float = 0.0
    """When the sequencer sent that heartbeat."""
    passed_on_s: float = -math.inf
    """As that heartbeat has it."""
    unopened_s: float = 0.0
    """How long the oldest telemetry has waited for the shard. All that came before it is in earlier batches."""


ToSequencer = Pace
ToShard = NewJob
