# `explain` said that a delivered order was never admitted

**Found by.** Independent testing of the clients (model-run), at `0096d7f5`.

**How it showed.** For the key of an order in parts, it advised ordering again.

**Cause.** It replaced the site's answer, which points to `overfly orders`, with words of its own.

**Fix.** It passes the site's answer on.

**Test.** `test_explain_passes_on_what_the_site_says_of_an_unknown_key`.

**Cost.** None.
