# Freed heap hid a plug-in's memory

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**Found by** CI, where two tests of the limit failed after others had run in the same process (K39, K79).

**Cause.** A worker is forked from its node, and what it inherits is not counted. That included heap which the node had freed and the C library still held, so a plug-in could fill 800 MB unnoticed.

**Fix.** The monitor gives freed heap back before it measures and forks. Counting the worker's private pages instead would also count each page that the node has changed since, and fail plug-ins that keep their limit.
Free places within Python's own arenas are still inherited. They take only objects of up to 512 bytes.

**Test.** `test_heap_that_the_node_has_freed_is_no_room_for_a_plug_in`.

**Cost.** One `malloc_trim` for each step of a plug-in.
