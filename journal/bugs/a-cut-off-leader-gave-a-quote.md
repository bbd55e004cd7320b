# A leader that was cut off gave a quote

**Mechanism.** Leaders and shards. **Harm.** Wrong answer.

**How it showed.** In the outside fault check on eight hosts, a leader answered a dry run with 200 a second after it had been cut off from the majority. A site without a majority must answer 503.

**The cause.** A dry run writes nothing and reads no record. A leader resigns only when a call to the records has timed out, and until then it answered from its own ledger.
A refusal already waited for a read that confirms the term, but a quote did not.

**The fix.** Every answer to a dry run now waits for that read. It costs one round trip between the sites.

**The test** is `test_a_leader_that_has_just_been_cut_off_answers_no_dry_run`.
