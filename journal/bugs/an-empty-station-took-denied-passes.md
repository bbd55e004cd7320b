# A station that had lost its disk took denied passes

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K59.

**How it showed.** A station came back empty while it heard no leader, and pointed for passes that its owner had denied.

**Cause.** It took the lack of a record for a lack of denials. A radio also forgot that a pass was dropped if new orbits then moved its start.

**Fix.** A station without that record drops each pass, until a leader sends its schedule. It then takes up those that are allowed, even if they have begun, and logs `link_resumed`.
A start at mission time 0 is exempt, since nothing can have been denied. What new orbits leave of a dropped contact stays dropped.

**Tests.** `test_a_station_that_comes_back_empty_while_cut_off_takes_no_denied_pass` and `test_a_cancelled_contact_stays_off_through_new_orbits_until_it_is_resumed`.

**Cost.** An empty station has no passes while no site leads. Nor has a station that never had a denial, from the upgrade until the first leader.
A station still cannot know of a denial that is made while it is cut off, or that an old disk lacks, until it hears a leader.
