# A mirrored scene was not shown, and an unanswered order did not tell its key

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A scene whose columns run westward gave captures without data. And an order without a key that got no answer could not be sent again safely.

**Found by.** A tester of the clients' tools, in a unit run and by reading.

**Cause.** Such a scene was taken to cross the antimeridian. The key that the client had made was not in its error.

**Fix.** A scene's edges are sorted first, and the error has the key.

**Tests.** `test_a_scene_whose_columns_run_westward_is_shown` and `test_an_order_that_gets_no_answer_tells_the_key_that_was_made_for_it`.

**Cost.** None.
