# The map placed orders that it had not quoted

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** Enter in a field placed the order before its quote. A cloud limit cleared the chosen opportunity without a word. An order that could only fail was placed with no offer of a deadline. An uploaded line was 20 km wide beside a width of "none", and a quote kept an arrival that had passed.

**Cause.** The form had no notion of what had been quoted. Its button read the fields afresh, and was enabled by an area alone.

**Fix.** The button sends the very request whose quote is shown, and is off until then, or if every part would fail. A choice of opportunity outlasts a cloud limit, and is otherwise said to be cleared. Quotes carry `earliest_deadline_s`, and are marked as old after 15 mission minutes. Fields are checked in the form's own words.

**Test.** `tests/desk/test_console.py`, and `test_a_refused_order_s_quote_offers_a_deadline`.

**Options not taken.** To renew a quote by itself would cost a dry run every few seconds on a fast clock.

**Cost.** An order cannot be placed before its quote has come, which takes up to a minute for hundreds of parts.
