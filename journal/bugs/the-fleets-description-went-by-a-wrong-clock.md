# The fleet's description went by a wrong clock

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by** reading the calls that [a wrong clock](silent-sites-vouched-for-a-wrong-clock.md) could still reach.

**How it showed.** A site that answered 503 to `/v1/fleet/clock` told its wrong time in `/v1/fleet`, and judged by it which nodes had retired.
`/v1/fleet/doubts` was of the wrong hour.

**Cause.** Neither call asked whether the site knows the time.

**Fix.** `/v1/fleet/doubts` answers 503 there. `/v1/fleet` must still answer, since it tells the console which sites are unheard, and clients the epoch.
It gives null for what goes by the clock, and the console says "time unknown".

**Tests.** `test_a_site_with_a_wrong_clock_describes_the_fleet_without_what_goes_by_that_clock`, and `test_a_page_shows_no_time_until_its_site_knows_it`.

**Cost.** A program that reads `clock` or `retired` must allow for null. Just after a pause, the call waits for the other sites' heartbeats.
