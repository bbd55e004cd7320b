# An output that was several times its declared size fitted no contact

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** A review of the documents (model-run), as K78.

**How it showed.** In a world whose outputs are six times their declared size, a job failed on an idle fleet. The same output came down if it was declared so large.

**Cause.** An output kept the number of pieces that its declared size gave, so each piece grew with it.

**Fix.** A node keeps no output whose pieces would be over twice `piece_mb`, which by default is half of what a typical crosslink carries. It logs `pieces_too_large` and reports the real size. The repair has the step run again, with the number of pieces that this size gives. So no piece with the wrong number ever exists.

**What failed.** Cutting the large pieces into fragments, as is done for a plug-in's excess bytes. The first test passed, because the fragments came down by detours. But plans still went by whole pieces: of 16 variants with oversize outputs, three failed and three broke the bound on repairs. Now all 16 are delivered, with at most four repairs.

**Tests.** `test_an_output_that_is_larger_than_declared_comes_down` and `test_an_output_that_has_outgrown_its_pieces_is_made_again_once_whoever_leads`.

**Cost.** Such a step runs twice, even where its pieces would have fitted.
