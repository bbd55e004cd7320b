# A shape that was let go beside the map was not quoted again

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A shape was dragged, and released over the side panel. The button still ordered its former place.

**Found by.** Independent testing of the clients (model-run).

**Cause.** Terra Draw ends a drag only if the map hears the release, and only that end asked for a new quote.

**Fix.** The map captures the pointer for as long as its button is down.

**Test.** `test_a_shape_that_is_let_go_beside_the_map_is_quoted_again` in `tests/desk/test_console.py`.
