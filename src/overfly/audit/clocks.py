"""Works out how far apart the clocks of a run's hosts were, from what its nodes have measured.

Two nodes' events about one piece can be out of order by as much as one clock is ahead of the other. The rules on
holders allow for the greatest lead that was measured, within the limit of `Tolerance.at`. No other rule does,
so where a record breaks any, the verdict names clocks that were further apart than `SKEW_S`.
"""

from overfly.audit.context import Audit
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule, Verdict


def name_clocks(audit: Audit, verdict: Verdict) -> None:
    """Add the greatest lead to the verdict's figures, and flag it if it may be why the record breaks a rule."""
    if (worst := audit.record.greatest_lead) is None:
        return
    verdict.figures["clock_lead_s"] = worst.lead_s
    if worst.lead_s > SKEW_S and not verdict.ok:
        verdict.flag(
            Rule.CLOCKS,
            f"the clock of {worst.peer} was {worst.lead_s:.1f} mission seconds ahead of that of {worst.node} at "
            f"{worst.t:.1f} s, which may be why other rules are broken; keep the hosts' clocks within "
            f"{SKEW_S / (audit.record.summary.speed or 1):.2g} s of each other, or lower the speed",
        )
