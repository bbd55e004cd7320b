# Plug-ins that each kept to their limits could fail a job

**Mechanism.** Imaging. **Harm.** Other broken promise.

**Found by.** A review of the documents (model-run), as K65.

**How it showed.** Each plug-in may return `size_limit` times what it declares. In a row that multiplies, and a later step failed because its inputs were more than its node would read.

**Cause.** Whether they were too much was found out only in orbit, and depended on the host's free memory.

**Fix.** The most that a chain can grow follows from the fleet file. A job that could outgrow what every node reads is now refused, with the step and the setting. Past that size a node still reads what fits a quarter of its free memory, which is the share that it gives any sender's pieces. It had a share of its own, an eighth. That serves jobs which were admitted before a limit was raised.

**Tests.** `test_a_chain_of_plug_ins_is_refused_just_if_it_could_outgrow_what_a_node_reads` shows the rule. The earlier expected failure, `test_a_step_reads_an_input_that_has_grown_to_a_fifth_of_the_free_memory`, passes only through the larger share.

**Cost.** A job is refused even if its plug-ins would not have used their limits. With the default limit that takes at least ten in a row.
