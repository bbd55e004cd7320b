# A change that CI refused

One large change on top of `b34e4619` failed CI. Its commits are gone, so hashes such as `054b10c0` and `d92c3e34` on other pages lead nowhere. Its files were left, and `e03468f4` has all of them.
That is the only commit with its features and its speed work, since only fixes were wanted from then on.

| kept | taken out |
|---|---|
| the manual, its generated reference, and the tests that run its commands | the [map](map.md), with its chance of cloud |
| the check's rules on [lost hardware and withdrawn denials](bugs/the-check-took-any-change-as-an-excuse.md) | [dates in messages, the light client and the finest resolution](habits.md) |
| what keeps [an overloaded sequencer's](an-overloaded-sequencer.md) backlog from feeding itself | that page's "cheaper work", and keeping products off the leader |
| the fixes for [lone pieces](bugs/repairs-crowded-out-a-lone-piece.md), [late stores](bugs/stored-long-after-a-lag.md) and [unsent products](bugs/a-restart-that-named-no-job.md) | [paced batches](paced-batches.md), the [planner's tuning](repairs-in-a-crowded-queue.md) and the benchmark of [a month](weeks-and-months.md) |
| a cancellation that no signal caused is raised, and no longer ends a host with 0 | the [fleet's level](rolling-upgrades.md), which let 0.2.0 serve beside it |

Figures that were measured on that change include its tuning, so they do not describe any release.

The level went because the fixes that followed change the protocol. Hosts on either side of them must refuse each other, and nothing would have been left for the level to allow.
