# The fortnight recorded contacts that were not flown

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** running `python -m benchmarks fresh_orbits` to its end on the small fleet.

**How it showed.** The closing check failed, since crosslinks of the first days were faster than their range allowed.

**Cause.** The simulated world copied ground control's almanac, in which versions are squashed after eleven days. At the end, every block was mended again from that almanac, which no longer had the first days' orbits.

**Fix.** The world keeps every version. The benchmark keeps each block as it was flown, so writing the record mends nothing.

**Tests.** The benchmark itself, whose check failed before and passes now. It takes minutes, and is not among the tests.

**Cost.** The benchmark needs room on disk for its blocks.
