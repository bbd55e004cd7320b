# Which benchmarks are kept

`benchmarks/` had grown to 3,200 lines. Most scripts had answered one design question once, each read its arguments in
its own way, and all had to be edited whenever the code moved.

We kept those that a figure in the README, a test or a planned measurement depends on, and gave them
[one entry point](../benchmarks/README.md). An older entry of this journal that says `python -m benchmarks.NAME` is now
run as `python -m benchmarks NAME`; `--help` shows the arguments.

Commit `1170729` has the rest, together with the code that they measured. `git worktree add ../then 1170729` gets them.

| script | its figures |
|---|---|
| `codec`, `radio` | [wire and radio](wire-and-radio.md) |
| `console` | [console](console.md) |
| `contact_plan` | [contact plan](contact-plan.md), [scale](scale.md) |
| `disk_sync` | [processes and disks](processes-and-disks.md) |
| `etcd_speed`, `etcd_torture` | [ground records](ground-records.md) |
| `imaging` | [imaging](imaging.md) |
| `lending` | [lending](lending.md) |
| `status_reads` | [status reads](status-reads.md) |
| `tls` | [security](security.md) |
| `who_hears` | [scale](scale.md) |
