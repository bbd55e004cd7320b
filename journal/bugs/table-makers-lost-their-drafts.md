# Makers of contact tables crashed when their drafts were deleted

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** In a fleet with batteries and updated orbits, the makers of tables died of `FileNotFoundError` at a start.

**Cause.** Mending a block looks four hours back, and thinning those blocks looks back as far again. The keeper dropped all that was over six hours old, drafts included.

**Fix.** The plan without batteries is kept for that much longer. Whoever loses a draft all the same makes the table again.

**Test.** `tests/contacts/test_discarded_drafts.py`.

**Cost.** A fleet with batteries keeps eight more hours of blocks.
