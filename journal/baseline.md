# The baseline

Later versions are measured against commit `eabe79d`, the first on which the reference day ran on real processes.

```
overfly run --fleet kestrel.toml --workload day.jsonl.gz --out out/day --speed 120 && overfly check out/day
```

One run on 32 cores, of which other work took about 20:

| | |
|---|---|
| jobs | 9,000 delivered; none refused, late or failed; every promise held |
| wait p50 / p95 / p99 | 37.7 / 63.3 / 90.5 min |
| exposure p95 | 26.8 min; all stores empty at the end |
| moved | 129 TB, and 0.8 GB of control traffic |
| planning a job, p50 / p99 | 19.7 / 127 ms |
| speed reached | 120.0, on 7,042 s of CPU (nine cores) and 10.4 GB |
| start-up | 101 s, of which about 75 went on compiling kernels that `make setup` now compiles |
| re-planned | 34 jobs, after the busy host had made nodes late (199 `overrun` entries) |

`overfly simulate` on the same day, a few commits earlier, took 655 s and gave 37.7 / 63.1 / 88.4 min.

## The benchmark that versions share

A whole day takes a quarter of an hour, so versions are compared on three busy hours of it, with churn:

```
python -m benchmarks.main_job --workload day.jsonl.gz --faults churn.jsonl --checkout PATH
```

It uses only the command line and the record, so `--checkout` can name any version, the baseline included.
`make bench` runs it on a generated day.

## Against the baseline

Alternating runs of `eabe79d` and `5379c6f` on hours 13 to 16, on a 32-core machine that ran nothing else. None refused
a job, and every promise held in all six. **The baseline stayed under 95% of the speed, so by the contract its three
runs do not count.** Two of its earlier runs, below, do.

| speed 120, with churn | p50 / p95 / p99, min | failed, late | speed reached |
|---|---|---|---|
| baseline | 50.7 / 110.6 / 149.8 | 2, 2 | 108.8 |
| | 51.0 / 114.6 / 161.9 | 4, 6 | 109.0 |
| | 50.4 / 110.9 / 156.5 | 9, 2 | 106.9 |
| `5379c6f` | 43.8 / 79.0 / 109.6 | 0, 0 | 120.0 |
| | 43.6 / 81.0 / 105.7 | 0, 0 | 120.0 |
| | 44.1 / 79.8 / 97.7 | 0, 0 | 120.0 |

## An earlier comparison

Alternating runs on a 32-core machine that ran nothing else, of `eabe79d` and of `5634071`, which has the changes of
`repair.md` and `shorter-waits.md`. Hours 13 to 16 are the day's peak, so waits are longer than the whole day's.

| speed 120, with churn | p50 / p95 / p99, min | failed, late | speed reached | check |
|---|---|---|---|---|
| baseline | 50.0 / 101.4 / 136.9 | 4, 3 | 115 | held |
| | 49.6 / 108.5 / 139.6 | 1, 0 | 116 | held |
| | 50.6 / 110.0 / 149.4 | 6, 3 | 109: does not count | held |
| `5634071` | 46.3 / 89.6 / 117.1 | 0, 0 | 120 | held |
| | 45.5 / 88.4 / 109.9 | 0, 0 | 119 | held |
| | 48.2 / 94.0 / 126.6 | 0, 0 | 113: does not count | held |

In the last run the machine's processors were kept waiting for 811 s by its own host.

Asked for speed 300, without faults, neither version kept up on these hours. The baseline reached 230, 240 and 243,
and `5634071` reached 275, 226 and 269, with no job late or failed.

**The baseline broke a promise there.** In two of its three runs at 300 a job failed with no fault, and the check
reported a violation. We did not keep those records. The likely cause is that a slow leader sent orders too late for
their looks, and each missed look counted against the job's budget of repairs; the budget no longer counts a task
that is known never to have run, and a test holds that.
