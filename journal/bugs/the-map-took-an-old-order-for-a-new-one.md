# The map took an old order for a new one, and its own for another's

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** An order under yesterday's name opened yesterday's as delivered. After a lost answer and a changed term, the page advised another key, and so a second order.

**Cause.** The page ignored the difference between 200 and 201, and forgot that a try was in doubt.

**Fix.** `console/map/placing.js` keeps the try that is in doubt, and looks that order up before it sends another. Each answer says who placed the order, and the page gives the date of one that is not new.

**Test.** `test_an_order_under_yesterday_s_name_is_new_or_is_said_to_be_old` and `test_a_lost_answer_leads_to_no_second_order`.

**Options not taken.** To compare the order's date with the time at which the form was opened would rest on the page's guess of a fast clock.
