# Light and cloud

The README's sunny port was captured with the Sun 65° below the horizon, and an order for tomorrow was at the mercy of every
reboot until then. No capture was ever spoiled by weather.

## When a job starts

An order at dusk cannot be delivered in three hours, so its deadline has to count from the morning.

- *The client works out `not_before_s`.* It needs no change on the ground. But the same order a minute later is then another job,
  so a repeated key would be answered with 409, and a job file could not say it at all.
- **The job says `"start": "when_possible"`, and the leader works out the time.** Its `booked` events give that time, and the check
  holds it to its own model of the Sun. STAPI has absolute times, so it works out the start itself.

A job with under two hours of daylight left waits for the next morning, since a small fleet may have no overflight in less.
The first test showed that a job which did not wait was told "too few satellites pass over its targets". It is now told of the night.

## Commands that wait on the ground

A restart voids every command on a satellite ([why](orders-and-incarnations.md)), so a plan that was sent up eight hours ahead was
broken by most of that night's reboots.

- *Admit on an estimate, and plan late.* Then nothing is reserved, and "admitted means feasible" would be a guess.
- *Send the commands again after a reboot.* A satellite cannot tell an attempt that it has never run from one that it has forgotten.
- **Plan and reserve at once, and hold back the commands.** An attempt dates from the time at which they leave, so the rule for restarts
  stands as it was. The search does not change either: the time is chosen afterwards, for the satellites that the plan has.

Three seeds of 30 jobs on the swarm's `dense` fleet, each ordered eight hours ahead, under 5% churn:

| the commands leave | jobs planned again, of 90 | new plans | latency p50 / p95, min |
|---|---|---|---|
| at admission | 29 | 50 | 21.6 / 63.4 |
| 60 min before the first step | 11 | 12 | 21.4 / 63.4 |
| **30 min before** | 10 | 11 | 21.4 / 63.4 |
| 15 min before | 9 | 10 | 21.4 / 63.4 |

Half an hour costs next to nothing against a quarter, and leaves time to replace a satellite that is still down. We had expected shorter
latencies too. On so idle a fleet there were none, since a repair that comes hours ahead finds as good a plan.

Only first plans are held back. A repair must call off old commands at once, so it would need two sets. That is why a job that waits a day
for a clear look is still repaired several times.

## The weather

The cover is a sum of three drifting patterns, of 2,000, 550 and 130 km, on a climate that depends on latitude. Of 40,000 random points it
covers 58%, and 29% have under 20%; the Earth has 52 to 67%, and about 28%. Its correlation with itself is 0.68 after six hours, 0.34 after a day
and 0.14 after two. The mask's figure for a tile has a correlation of 0.99 with it.

GRIB files are read with GDAL, which Overfly has anyway. ecCodes would have added 330 MB. GDAL read all five kinds of file that we wrote with
ecCodes: GRIB 1, and GRIB 2 with CCSDS, JPEG and complex packing, and with ECMWF's own code for the field. None came from a weather service.

The forecast is the truth plus an error of the same sizes and speeds. An error that was new at each asking would average out over a few
re-plans. Its default skill, a correlation of 0.7 a day ahead, is our choice of a realistic figure, and was not measured on real forecasts. Of the looks
that it gave a chance of 0 to 20%, 20 to 40% and so on, 8, 33, 48, 75 and 86% were clear.

## A tile that is too cloudy

- *The mask stores its output with a verdict.* A reboot forgets the verdict and keeps the output, which a repair would then use.
- **The mask yields nothing.** An output that exists has passed. The best of the cloudy captures stays as a raw capture, and the mask runs
  again without a limit if the job settles for it. A satellite keeps a cloudy capture only if it is the clearest so far.

The swarm found two things. As dusk or the deadline came near, no time was left to prefer, and a tile was captured again in every overflight:
one job reached its 53rd plan. Looks are now half an hour apart. And the check took a deleted capture, which a restart had brought back and
which was then sent as a spare, for a breach of custody by the first deletion.

## What the forecast saves

`python -m benchmarks cloud`: three seeds of 150 jobs with one to four tiles on the small fleet, a limit of 20%, five days' deadline and 5% churn.
Every promise held. Without a forecast the planner uses the same rule with an even chance, so it still waits some hours after a cloudy look.

| forecast's skill | clear products, of 450 | latency p25 / p50 / p75, h | captures | for each product | for each tile |
|---|---|---|---|---|---|
| none | 401 | 0.5 / 24.4 / 72.6 | 5,262 | 13.1 | 5.0 |
| **0.7** | 417 | 0.5 / 18.8 / 56.3 | 2,944 | **7.1** | 2.7 |

That is 46% fewer captures for each product, and the products come sooner. A planner without a forecast can also save captures by
waiting longer, so both were run again with `--patience-h 200`. They then took 11.0 and 6.5 captures for each product, which is 41% fewer,
with a median of 24.6 and 24.2 hours and with 397 and 414 products. The default of 24 hours was kept for its shorter waits.
The planner looks only 30 hours ahead, so under a week of cloud
it still takes the best look of each day.

On an empty Kestrel, a first plan with a limit takes 32 ms at the median and 99 ms at p95, against 18 and 46 without one.
No day of Kestrel has been played with cloud.

## The design as of 8 January 2027

A job for tomorrow has a whole plan, with all its reservations, from its admission on. The ledger's window of time grows to hold it
(`resources/window.py`), so it takes nothing from any other day. But a restart voids a satellite's commands, so
those of a job that begins over two hours ahead stay on the ground until half an hour before its first step (`planning/uplink.py`).
The plan is reviewed only then, and a fault that is over by that time has cost it nothing.

Only the world knows the true cloud (`weather/truth.py`), which it draws into captures (`imaging/conditions.py`). The planner has a forecast
(`weather/forecast.py`). For a capture with a limit on cloud it searches only the times whose chance of being clear, discounted for the wait, is near the
best (`planning/candidates/clear_looks.py`), and all times only if those miss the deadline. A mask that finds too much cloud yields no output,
so no fault can let such a tile through. Ground control then has it captured again, settles for its clearest capture, or gives up
(`ground/jobs/retakes.py`). `settling.py` finds out which of several cloudy tiles still have time.

The mask on board measures each capture that has a `max_cloud_percent`, within its tile or its outline. One with more cloud goes no further: its satellite logs a
`failure` of kind `cloudy`, and that tile alone is captured again, half an hour later at the soonest. The planner chooses the time by
the forecast, and waits up to 30 hours for a better chance. A job is admitted if one capture of each tile can meet its deadline, whatever the forecast.

Once no further capture could be delivered by the deadline, or the tile's `window` has closed, the job fails with a reason that begins `too cloudy`. With
`"if_cloudy": "deliver_best"` it is instead made from each such tile's clearest capture, which two satellites have kept. If both have lost it, the next best is used.
A tile that can still be captured in time is not settled for because another cannot. If no plan can mask the clearest capture and bring it down,
for lack of a pass or of room, the job fails as `too cloudy` after all.

In a fleet with `[weather]`, the STAC item has `eo:cloud_cover`, and each capture's own in `overfly:captures`. Both are of the ground that has data. For a large capture that is delivered without any processing, they are estimates from a thumbnail. It is left out if a capture was too dark to tell,
and for that reason a limit on cloud in a `dark` fleet needs a `min_sun_elevation_deg` of 5 or more.
