# A standing `change` forgot its last product

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Desk 2 and user 6: after 1,000 other orders, or an edit of its area, it compared with old imagery and reported old change again.

**Found by.** Independent testing of the order desk (model-run), and of an analyst's work.

**Cause.** The earlier product was looked for among the kept orders, by an equal box.

**Fix.** `desk/last_looks.py` says which periods a standing order still needs, and the clerk keeps those. Where no part has the same box, the parts
nearby count. Since each job carries the looks before it, the latest product is enough, and no new record or migration is needed.

**Failed attempts.** A look at first counted for all of its tile, and the nearest for the ground beyond. Independent testing of this fix (model-run) showed
that an area which grew then read "no change" on fellings that no product had shown. A standing order's looks now carry the box that each covered, which adds up to
2.4 kB a tile, and other ground has the order's first baseline: `test_ground_that_a_standing_order_gains_is_compared_with_its_first_baseline`.
Ground that is gained within such a box still counts as seen.

**Test.** `test_a_standing_change_keeps_its_last_look_however_many_orders_end` in `tests/desk/test_clerk.py`, and
`test_a_standing_change_keeps_its_looks_through_an_edit_of_its_area` in `tests/desk/test_edits.py`.

**Cost.** Beyond an owner's 1,000 orders, up to one period is kept for each part.
