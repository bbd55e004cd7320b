# A product stated the cloud of a thumbnail

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** An order with `--max-cloud 16` was delivered with an `eo:cloud_cover` of 19. The true figure was 14.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** A large capture is written as it is drawn, so its header has the cloud of a thumbnail, which blends small clouds with the ground. Its limit is held against all of its pixels.

**Fix.** A step that reads a large capture measures its cloud again, and passes that on.

**Test.** `test_the_cloud_that_a_product_states_of_a_large_capture_is_what_its_limit_was_held_against`.

**Cost.** One more pass over such a capture, and other checksums, in a fleet with `[weather]`. A large capture that is itself the product can have no limit, and keeps the estimate.
