# A standing `change` forgot its last product

**How it showed.** Desk 2 and user 6: after 1,000 other orders, or an edit of its area, it compared with old imagery and reported old change again.

**Found by.** Independent testing of the order desk (model-run), and of an analyst's work.

**Cause.** The earlier product was looked for among the kept orders, by an equal box.

**Fix.** `desk/last_looks.py` says which periods a standing order still needs, and the clerk keeps those. Where no part has the same box, the parts
nearby count. Since each job carries the looks before it, the latest product is enough, and no new record or migration is needed.

**Test.** `test_a_standing_change_keeps_its_last_look_however_many_orders_end` in `tests/desk/test_clerk.py`, and
`test_a_standing_change_keeps_its_looks_through_an_edit_of_its_area` in `tests/desk/test_edits.py`.

**Cost.** Beyond an owner's 1,000 orders, up to one period is kept for each part.
