# After a 503, the map took an old order for the new one

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A mosaic of Piraeus was placed under the name of a `change` of Svalbard, and the first try got 503. The page opened the old order and said that it had been placed, so Piraeus was never ordered.

**Found by.** Independent testing of the console and products (model-run).

**Cause.** After a try in doubt, any order of that name counted as the work of that try.

**Fix.** A name that the user has typed is looked up before it is first sent, so no older order can be in doubt. An order that appears later counts as the page's own only if the site answers the doubted request with 200, which compares fingerprints. Comparing `created` with the page's clock was rejected, since the page may not know the time during just such a fault.

**Test.** The two tests in `tests/desk/test_console.py` that begin with `test_a_503_makes_no`.

**Cost.** An order with a typed name takes one more request.
