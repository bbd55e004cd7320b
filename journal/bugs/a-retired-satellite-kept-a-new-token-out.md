# A retired satellite kept a new first token out

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the operator's tools (model-run), by reading. It was then shown with a host's folder.

**How it showed.** A host refused a bundle with a new first token, and advised letting the jobs end, though none was under way.

**Cause.** The host looks for pieces in its satellites' folders. A satellite that was given up is never run again, so it keeps its pieces for good.

**Fix.** The host leaves out the satellites that have retired, by the versions that it last heard of.

**Tests.** `test_the_pieces_of_a_satellite_that_was_given_up_keep_no_new_first_token_out`.

**Cost.** None.
