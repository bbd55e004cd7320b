# A standing order opened an hour off

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing with inputs from public reports (model-run).

**How it showed.** A start in a zone of pytz lost its summer time. One in the hour that the clocks skip moved every later period.

**Cause.** The client read only the name of a `zoneinfo` zone. The desk kept a start's instant, which is the same for a skipped hour and the next.

**Fix.** The client reads either name, and refuses a zone that has summer time and no name. A standing order keeps the offset in which its start was written.

**Test.** `tests/desk/test_summer_time.py`.
