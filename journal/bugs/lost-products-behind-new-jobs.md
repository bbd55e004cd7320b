# Lost products waited behind new jobs

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed (L9).** With `[ground]`, 62 of an erased site's 68 products were still on one disk after six hours.

**Found by.** The review at `3e71279`.

**Cause.** A copy had a fixed time, after which it was thrown away and begun again. It got only idle time, and admission left none.
The check excused any time for which the line was full, whatever filled it.

**Fix.** A copy keeps its place and its progress for as long as its site goes on asking (`ground/products/sender.py`), and each part that
has come is kept. A site that is five minutes behind four fifths of its line says so in its heartbeats, and the leader then refuses new jobs,
saying that the lines are kept for repairs. Taking the slots of admitted jobs would have been quicker, and would have made them late.
The check now excuses only the time that other lost products took on the same line.

**Tests.** `test_lost_products_come_before_new_jobs_on_a_full_line` and
`test_a_line_that_is_full_of_a_job_under_way_excuses_no_wait_for_a_second_copy`.

**Cost.** While a site refills its disk over a busy line, most new jobs are refused, urgent ones too. That lasts as long as its
products need of the line, which for a long history is days. Heartbeats have a new field.
