# The order desk acted on a clock that had just stepped ahead

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by.** Independent testing of the core (model-run), at `0096d7f5`.

**How it showed.** A host's clock stepped 12 hours ahead a tenth of a second before its clerk's round. A waiting order failed for good, and a standing order opened twelve periods early.

**Cause.** A site knew that its clock was wrong only from the next heartbeats, and told the time until then.

**Fix.** To the site, a step ahead looks like a pause. So after either it tells the time only once it has listened for a second.

**Test.** `test_a_site_whose_clock_has_just_stepped_ahead_does_not_tell_that_time`.

**Cost.** For a second after a pause, a call for the time waits, and with it the site's order desk.
