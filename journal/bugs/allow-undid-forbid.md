# Allowing one destination brought another back

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the order desk (model-run), as desk 4. Two operators' commands overlapped, both exited with 0, and a forbidden origin was sent job records.

**Cause.** The command made its list from one read, and the client then took the `ETag` of another.

**Fix.** The body is made from the read whose `ETag` it names, and again after each 412. No other change of the client makes its body from a read.

**Test.** `test_a_change_of_destinations_undoes_no_other_operator_s`.

**Cost.** None.
