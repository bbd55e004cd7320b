# Every node carried 200,000 needless plugs

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**Found by.** Running the tests of real processes again and again on a busy host.

**How it showed.** `tests/cluster/test_full_size.py` failed once, with a site at 240.3 MB where 240 are allowed. Seven other runs peaked at 234 to 240 MB.

**Cause.** Before it forks, the fork server [plugs the holes in its heap](../a-satellites-memory.md), until its plugs fill a pool in order. It compared addresses after each plug.
Those addresses are integers of 32 bytes, so they disordered the pools of that size, and the plugging went on to its limit. That added 8 MB to the resident memory of every node.

**Fix.** Three pools are filled between two comparisons. Five runs then peaked at 225 to 229 MB. The full-size test is unchanged.

**What failed.** Gathering a long message in one buffer, and not in a list of chunks, left the peak as it was. Filling two pools between comparisons never ended for three other sizes.

**Test.** `test_the_holes_among_integers_take_few_plugs`, which counted 206,340 plugs before the fix.

**Cost.** None. An idle station still has 191 MB of the 240, and a site needs about 30 more for the pieces that pass through it. So 10 MB of new imports would fail that test again.
