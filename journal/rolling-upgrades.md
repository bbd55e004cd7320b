# Upgrades one host at a time

The code of this page was [never released](a-change-that-ci-refused.md). It is in commit `e03468f4`.

Much was added after 0.2.0 that its hosts cannot follow, and the two releases had never run together.

## The design

The fleet has a *level*, and `model/releases.py` has the one table of what each level allows.

- **A node's release is the format in its stamps.** A field would have added bytes to all telemetry, and the stamp is there anyway.
- **The level is the same all through a term.** The leader records the rise and renews its term, so no part of it has to change its ways while it runs.
- **Every node is heard twice.** An idle satellite is silent, so its host could go back to 0.2.0 unheard. Once all hosts seem upgraded, each node must confirm that.
- **A node that is down is vouched for by its host.** Under churn some satellite is always down. Only a host that is down as a whole needs the operator.
- **A new cluster's file states its first level,** so it waits for nothing.
- **Keeping 0.2.0 out uses what 0.2.0 already does.** It opens folders up to format 4, so a host with a station marks its folder 5 once the level has risen.
  Satellites never learn the level. Ground control drops an earlier release's heartbeats and telemetry.

## What running both together showed

- A new client took the 405 of a 0.2.0 site as final. It now asks the other sites first.
- A site of 0.2.0 logs some calls of new hosts as messages that it cannot read: 19 in a run of two minutes. These seem to be the calls that offer planners and fetch contact plans. That was left as it is.
- The first refusal of a call crashed its site, because the API process awaited the records on the wrong loop. No simulation has that process.

One more fault was found by reading. A leader of 0.2.0 that borrows a new planner does not know to forbid shared exposures, so the lender now does.

## What is tested

`tests/cluster/test_rolling_upgrade.py` upgrades three real hosts of the small fleet under 60 jobs, and takes one back on the way. It took 228 s on a loaded machine.
In the swarm, a node of the earlier release is only a new one with the earlier stamp. So the swarm tests how the level rises, and not how the two releases work together.
No large fleet has been upgraded.
