# A long overflight was listed as beginning late

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by** independent testing with inputs from public reports (model-run).

**How it showed.** One of 396 s began 63 s late, depending on where the search had begun.

**Cause.** The spans of a search overlapped by 300 s, so a longer window that one had cut off was found only in part by the next.

**Fix.** A span begins no later than the earliest window that the last one cut off.

**Test.** `tests/desk/test_long_overflights.py`.
