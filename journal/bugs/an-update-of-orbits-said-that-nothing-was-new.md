# An update of the orbits said that nothing was new

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of ground control at its limits (model-run).

**How it showed.** With 3,000 live jobs, `overfly orbits update` made version 2 and printed that nothing in the file was new. Its dry run got no answer in a minute.

**Cause.** After the commit, the leader held every live plan against the new orbits, under the mutex of all operators' changes. That took longer than the site waits, and nothing was kept.
The next try began the dry run again, or found the orbits known.

**Fix.** The review runs outside the mutex, and belongs to the change and not to a try. A try that cannot have the answer is told whether the change is made, and to ask again.
The site keeps the review, so it outlasts the term that a change of nodes ends. A change or a schedule whose turn comes after its site has given up is dropped. See [slow answers](../slow-answers.md).

**Test.** `test_a_slow_review_of_new_orbits_answers_a_later_try` and the three tests after it in `tests/simulation/test_slow_answers.py`.

**Cost.** None.

**A second fix.** If the leader was lost between the commit and the answer, the next try still heard that nothing was new. The commit now has a note of the answer, which the next leader gives to the same change, once and within a minute of wall time.
The jobs that lose something have been planned again by then, so the answer says that they are not known. The test is `test_an_update_of_the_orbits_says_what_it_changed_though_the_leader_is_lost`.
