# Repairs crowded out a lone piece

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** In one play of swarm seed 1000306, five of an overloaded fleet's twelve satellites lost their disks, and pieces had one holder for four hours.

**Cause.** A spare had only idle link time. A holder that is crowded out gets no new jobs, but the repairs of jobs whose data lies on it must use its links,
and they booked every contact anew.

**Fix.** A piece that has wanted a spare for an hour, and for which a contact has had no time, is *pressing*. If it would not fit in a contact, the last pieces of jobs
that a fault has set back give up their slots. Each piece says whether its job is one of those. The holder decides alone, so this works while no site leads.

Taking any job's slots was not built, since promise 5 forbids making a job late that no fault has touched. So first plans can still fill a holder's contacts, until those that were
booked before it was crowded out have ended. A piece from a host of release 0.2.0 has no such mark, and keeps its slot.

**Cost.** Each is one run, and every promise held in all. Four lighter seeds had the same figures with and without the rule.

| seed | longest wait for a second copy, h: without, with | the same at p95 | late | failed |
|---|---|---|---|---|
| 1000306 | 2.55, 1.95 | 1.95, 1.91 | 60, 62 | 9, 9 |
| 1800226 | 2.66, 2.26 | 2.52, 2.26 | 55, 64 | 3, 0 |
| 3619319 | 2.03, 2.53 | 1.73, 1.60 | 130, 134 | 13, 11 |
| 13619319 | 1.95, 1.58 | 1.58, 1.52 | 104, 107 | 6, 7 |

The longer wait on seed 3619319 was not traced. Seed 1000306 had stopped showing the bug before the fix, since any change moves what a seed meets.

**Tests.** `test_a_lone_piece_gets_its_second_copy_though_repairs_book_every_contact_of_its_holder`, and those of pressing spares in `tests/dtn/test_pacing.py`.

This rule and its tests were replaced by [one for all jobs](bookings-crowded-out-a-lost-copy.md).
