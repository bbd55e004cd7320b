# Two sites that could not reach each other deposed each other for ever

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed (C13).** With the link between the leader and one other site cut, the two took turns to lead, every 2.5 s of wall time.

**Found by.** The fault check, by its rule `settles`, in the review at `3e71279`.

**Cause.** Each still had the records, heard no claim from the other, and so stood for election.

**Fix.** Sites pass on the claim that they hear, with its age, so a dead leader is replaced as soon as before. That settles the
election, but leaves the far site without a leader. So a claim also says how many sites its claimant is in touch with, and a site that has
been in touch with more for three seconds takes over. Each such change raises that number, so there are few.

**Test.** `test_a_leader_that_is_cut_from_some_sites_gives_way_to_one_that_reaches_all` and `test_a_leader_stays_if_no_site_reaches_more`,
in `tests/simulation/test_partial_cuts.py`.

**Under lags.** In simulation, all five sites stalled again and again for 100 s of wall time, with two seeds. Stalls of up to 1.3 s caused 14
changes of leader before these rules and 2 with them, and stalls of up to 2.5 s caused 31 and 8. With links between sites that failed for
up to 2 s at a time, there were 22 and none.

**Cost.** New fields in the heartbeat, and one change of leader when the leader loses a link. If no site reaches all the others, one that
is cut from the leader answers submissions with 503.
