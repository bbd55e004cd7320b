"""How easily a late job would be excused.

Takes the delivered jobs of a record that were never planned again, moves each one's deadline to just before its
delivery, and counts those that `overfly check` would still pass. Few of them were set back, so few should pass.
"""

import argparse
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from overfly.audit.case import Case
from overfly.audit.events import Replanned
from overfly.audit.feasibility import explained, overran
from overfly.audit.record import read_record
from overfly.audit.story import Story, gather_stories

LATE_BY_S = 60


def made_late(story: Story) -> Story:
    deadline_s = story.wait_s - LATE_BY_S
    lines = [line._replace(job=line.job and replace(line.job, deadline_s=deadline_s)) for line in story.lines]
    return Story(story.key, lines, story.calls, story.events)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", type=Path)


def run(args: argparse.Namespace) -> bool:
    case = Case(read_record(args.record))
    stories = [s for s in gather_stories(case.record) if s.ending == "delivered" and not s.all(Replanned)]
    excused = [s for s in map(made_late, stories) if explained(case, s) or overran(case, s)]
    named = sum(bool(case.setbacks[story.key]) for story in stories)
    print(
        f"{len(stories)} jobs were delivered on their first plan, and a failure event names {named} of them."
    )
    print(f"{len(excused)} ({len(excused) / len(stories):.1%}) would pass the check had they been late.")
    kinds = Counter(kind for story in excused for kind in {f.kind for f in case.setbacks[story.key]})
    for kind, count in kinds.most_common():
        print(f"  {count} of those have a {kind} event")
    return True
