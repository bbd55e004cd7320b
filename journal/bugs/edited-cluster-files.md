# `cluster update` took edits that it could not make safe

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed.** It accepted two control sites on one host, and another `speed` or `starts`, which makes mission time jump. It put satellites on a ground host whose stations were all retired. And the guide said that a renewal answers leaked keys, though the first token, which is in the same bundle, stayed valid.

**Found by.** A tester of the operator's tools.

**Cause.** Only `cluster init` kept sites apart, and an update took the clock as it found it. A host's kind was judged by the nodes that stayed.

**Fix.** The first two are refused. The earlier fleet counts for a host's kind. The guide says how to replace the token, which was tried on real processes, and a token file with under 32 characters is refused. A renewal does not replace it unasked, since clients use it and the seals of jobs under way derive from it.

**Test.** `test_an_update_puts_no_two_control_sites_on_one_host`, `test_an_update_does_not_make_mission_time_jump`, `test_a_ground_host_whose_stations_are_retired_gets_the_new_ones_and_no_satellite` and `test_the_first_token_is_replaced_through_its_file_but_not_by_a_weak_one`.

**Cost.** A cluster whose file was edited to have two sites on a host must move one before it starts again.
