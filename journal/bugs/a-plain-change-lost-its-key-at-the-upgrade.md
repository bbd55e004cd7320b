# A plain `change` could not be sent again after the upgrade from 0.3.0

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** The command that had ordered a `change` with 0.3.0 was told afterwards that its key was another job's.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Release 0.3.0 gave each capture of a `change` a list of earlier looks, even an empty one, and that went into the stored fingerprint.

**Fix.** `has_fingerprint` also knows that form, for ground control and STAPI alike.

**Dropped.** A migration cannot rewrite the fingerprints, since the archive's digests cover them, and an expired job no longer has its steps.

**Test.** `test_a_plain_change_is_the_same_job_as_when_its_captures_listed_no_earlier_looks`, with fingerprints that 0.3.0 has made.
