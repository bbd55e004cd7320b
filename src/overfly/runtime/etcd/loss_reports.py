"""Tells an operator why the job records count as lost (rules 9 to 11 in `rules.py`), and what can be done."""

from overfly.runtime.etcd import rules

_WAYS_OUT = (
    "Clients get 503 until you bring those disks back, restore a backup, or run `overfly accept-loss`. If the disks "
    "only give read errors, the sites go on once those pass"
)


def describe_loss(statuses: rules.Statuses, sites: int) -> tuple[list[str], str]:
    """Return the sites that are to blame, and the reason that the alarm and the 503 answers give."""
    if not rules.is_lost(statuses, sites) and not all(status.doubted for status in statuses.values()):
        return sorted(statuses), (
            "all control sites have restarted, and no plain station answers that has kept its own disk, so nothing "
            "shows whether theirs are current. Clients get 503 until such a station is up. If none can be, and the "
            "sites' disks are the latest, run `overfly accept-loss`, which then gives nothing up"
        )
    if len(about := rules.without_whole_copy(statuses)) > sites // 2:
        finding = f"the job records of {', '.join(about)} are missing or damaged, so the latest may be lost"
    elif about := rules.with_foreign_copy(statuses, sites):
        finding = (
            f"the job records of {', '.join(about)} do not descend from those of most sites, so that folder seems to "
            "be another cluster's. If it is, move it aside and start its host again, and nothing is lost"
        )
    else:
        about = sorted(statuses)
        finding = (
            "the job records had got further than any control site now has them, so most sites are on old or empty "
            "disks"
        )
    return about, f"{finding}. {_WAYS_OUT}"
