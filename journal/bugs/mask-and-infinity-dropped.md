# A plug-in's mask and an infinite `--from` were dropped without a word

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Pixels that a plug-in had masked in a NumPy masked array became data. `overfly outage remove NODE --from inf` called off all of that node's outages.

**Found by.** A tester of the clients' tools, reading the code.

**Cause.** Making a plain array drops the mask. And the client leaves an infinite parameter out, since in a filter it means no limit.

**Fix.** Masked values become no data, and such a start is refused.

**Tests.** `test_what_a_plug_in_has_masked_is_no_data`, `test_an_outage_that_starts_at_infinity_does_not_stand_for_all`.

**Cost.** Such a plug-in's products have other bytes.
