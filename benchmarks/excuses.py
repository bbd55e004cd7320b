"""Measures how easily the check would excuse a late job.

Takes the delivered jobs of a record that were never planned again, moves each one's deadline to just before its
delivery, and counts those that `overfly check` would still pass. Few of them were set back, so few should pass.
"""

import argparse
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from overfly.audit.context import Audit
from overfly.audit.events import Replanned
from overfly.audit.feasibility import explained
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.overruns import overran
from overfly.audit.record import read_record

LATE_BY_S = 60


def made_late(log: JobLog) -> JobLog:
    deadline_s = log.wait_s - LATE_BY_S
    lines = [line._replace(job=line.job and replace(line.job, deadline_s=deadline_s)) for line in log.lines]
    return JobLog(log.key, lines, log.calls, log.events)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", type=Path)


def run(args: argparse.Namespace) -> bool:
    audit = Audit(read_record(args.record))
    logs = [s for s in gather_job_logs(audit.record) if s.ending == "delivered" and not s.all(Replanned)]
    excused = [s for s in map(made_late, logs) if explained(audit, s) or overran(audit, s)]
    named = sum(bool(audit.setbacks[log.key]) for log in logs)
    print(f"{len(logs)} jobs were delivered on their first plan, and a failure event names {named} of them.")
    print(f"{len(excused)} ({len(excused) / len(logs):.1%}) would pass the check had they been late.")
    kinds = Counter(kind for log in excused for kind in {f.kind for f in audit.setbacks[log.key]})
    for kind, count in kinds.most_common():
        print(f"  {count} of those have a {kind} event")
    return True
