# A part that shared tiles waited until the morning

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by.** Independent testing of the order desk (model-run).

**How it showed.** A dry run said 36 minutes, and the part was planned for 981, on an idle fleet.

**Cause.** Its cells were held past the day's last overflight. Nothing compared their arrival with that of the part's own captures, and a dry run knew nothing of the hold.

**Fix.** A part shares only if dry runs show that it arrives at most the hold later than with its own captures. An order's dry run adds the hold where the books show a crowd.

**Tests.** `test_an_order_has_its_own_captures_if_cells_would_miss_its_overflight`, `test_an_order_whose_merging_would_come_over_a_hold_later_has_its_own_captures` and `test_a_dry_run_counts_the_hold_only_where_others_crowd_its_place_and_time`.

**Cost.** Cells wait 30 minutes for further orders in place of 45, so fewer orders share each.
