# The same OEM made another version

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** a review of the manual (model-run), as K26.

**How it showed.** A repeated call changed the fleet again.

**Cause.** The states that were fitted depended on the time of the call.

**Fix.** A segment of up to two days is fitted whole. A longer one is fitted over two of its own days, so a repeat gives other elements only once the next of those days has begun. One set of elements cannot follow a segment of any length.

**Tests.** `test_the_same_ephemeris_gives_the_same_orbits_when_it_is_handed_in_later`.

**Cost.** The fit must be within 5 km for two days, and not for one.
