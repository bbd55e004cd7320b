# A copy that was set aside could excuse a late job

**Mechanism.** The check and the tests. **Harm.** Lost data.

**How it showed.** The check let a fault at a node excuse a late job, though that node had set its only piece of the job aside. Likewise a large output that was set aside still counted as in the way.

**Found by.** A tester of [an earlier fix](kept-without-a-start.md), reading the code.

**Cause.** Such a copy used to be logged as `released`. The replay of holdings learned the new events, but two rules of promise 5 kept sums of their own.

**Fix.** Both now take their sums from `usable_changes`, for which a copy ends at `set_aside`, and begins again when it is `read_again`, `stored` or `kept`.

**Test.** `test_a_copy_that_is_set_aside_makes_no_holder_whose_fault_is_an_excuse` and `test_a_large_output_that_is_set_aside_is_in_nobodys_way`.

**Cost.** None.
