# A misspelt recipe found no products

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** `overfly search --recipe mosiac` said "No products", and exited with 0.

**Cause.** STAC answers a search in an unknown collection with an empty page.

**Fix.** After an empty page, the client checks the recipe against the collections.

**Test.** `test_a_search_for_a_misspelt_recipe_is_an_error` in `tests/cli/test_orders.py`.

**Cost.** An empty search by recipe takes one more request.
