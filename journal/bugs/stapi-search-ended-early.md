# A STAPI search ended at its first gap

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W21). A search of a week found 3 opportunities of 8, and had no `next` link.

**Found by.** The review at `3e71279`.

**Cause.** A dry run that found no plan ended the search, though it had looked only 30 hours ahead.

**Fix.** The search goes on from the next dawn, to the end of `datetime` or for 30 days. A page takes at most 20 dry runs.

**Test.** `test_a_search_and_an_order_go_on_beyond_days_without_an_opportunity` in `tests/api/test_stapi.py`.

**Cost.** A search over empty days takes one dry run for each, and a page may be empty and still have a `next` link.
