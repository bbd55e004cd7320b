# A piece had one holder for nearly three hours in a surge

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** In a tight fleet with faults, noise and a surge, a piece lost its copy on s-002 at 4,800 s, and had only s-007 until 15,118 s.

**Found by.** The swarm, seed 4921893.

**Cause.** The custody signal for that copy had been lost. So s-007 took the piece for one that was never copied, though its siblings had been, and others got the scarce room for spares first.

**Fix.** A piece counts as never copied only if no piece of its output is known to have been.

**Test.** `test_a_lone_piece_gets_a_spare_in_a_tight_fleet_under_a_surge`.

**Cost.** Some pieces that really were never copied now rank with those that lost a holder. An output whose every signal was lost is still ranked too low.

**A bug that the fix made.** It looked at all of an output's pieces for each of them. A tester of the fix, on real processes, saw a satellite with a cloudy look of
15,000 pieces do nothing for 35 s of wall time, and be called down. It now looks once for each output:
`test_the_work_of_wanting_spares_does_not_grow_with_the_square_of_an_outputs_pieces`.
