# Lists stopped at their limit without a word

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** `overfly search` gave 20 of 34 products. `orders list` and `trail` did the like.

**Cause.** Only `overfly list` looked for one more.

**Fix.** All four take their entries through `newest`, which says when there are more.

**Tests.** `test_a_search_says_when_it_is_cut_short`.

**Cost.** Now and then one more page is read.
