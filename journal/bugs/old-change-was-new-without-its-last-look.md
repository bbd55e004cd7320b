# An old change was marked as new when its last look could not be read

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** `overfly orders download --new` marked a felling again once the product that first showed it had been removed, was over 64 periods back, or had left the desk's books.

**Found by.** A review of the project's own records (model-run).

**Cause.** A pixel without a readable look was compared with an older product or the baseline, as if no later one had seen it.

**Fix.** Such a pixel has no data, and 8 in the fifth band. When the desk forgets a period that had products, it notes that on the next one, so the gap is stated. To keep the pixels that equal an older look was considered, but a crop that went and came back would then read as no change.

**Test.** `tests/desk/test_series.py`.

**What is left.** A removal still costs the next comparison its data, even if the removed product was all cloud. Only a stored raster of last looks would avoid that, and it would keep pixels that their owner has deleted. `tests/known_issues/test_old_change.py` shows it.
