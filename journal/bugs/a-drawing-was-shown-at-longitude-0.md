# A shape that was being drawn was shown near longitude 0

**Mechanism.** The console and reports. **Harm.** Other broken promise.

**How it showed.** At Athens, a polygon, a line or a rectangle under way changed no pixel of the map. The order had the right place, so the tests passed.

**Found by.** Independent testing of the clients (model-run).

**Cause.** The sketch counts longitude from a meridian near the view, and added it back in the adapter's `render`. Terra Draw gives most shapes to the map from its store, without that call.

**Fix.** The meridian is added in `renderFrame`, through which every shape passes.

**Test.** `test_a_shape_is_shown_while_it_is_drawn` in `tests/desk/test_console.py`.
