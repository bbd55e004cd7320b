# One station that could not read its pieces failed jobs

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** A station took a product's pieces and went on beating, but every read of them gave an error. The job failed four hours after its deadline, with the product whole at another site, or still in orbit.

**Found by.** A tester of faults on real processes, reading the code. The second case by its mender, in the simulator.

**Cause.** The station stayed one of the product's two sites, and the leader was no third if it was one of them itself. If the product had landed there, each repair sent it there again.

**Fix.** A station that has every piece, and has led to neither a checksum nor a further copy for 20 s of wall time, counts as unable for that job. Other sites are preferred to it, and once it has given the pieces up, the job's repairs avoid it.

**Tests.** `test_a_product_is_delivered_though_one_of_its_two_sites_cannot_read_its_pieces` and `test_a_product_comes_down_elsewhere_if_its_station_cannot_read_it`.

**Cost.** A product whose checksum takes over 20 s may be sent to a further site.

**Limited lines.** There a plain station was at first never judged so, since it may only be slow. In the simulator, the repair then sent the product to it again, and the job failed.
It now counts as unable once no site has had a piece for 600 s of mission time as well. One that was only slow keeps its pieces, and is avoided only when the plan can do without them:
`test_no_repair_over_limited_lines_goes_back_to_a_plain_station_that_could_not_read`.

**It landed there again.** A tester of this fix, on real processes with limited lines, saw the product go back to that station each time that it was given up, and the job fail. Repairs kept the station
while it had the pieces, and a holder in orbit offers a spare on any contact. Now a repair avoids it at once if satellites still hold every piece:
`test_a_product_is_delivered_though_its_spare_goes_to_the_station_that_could_not_read_it`. If the station was only slow, that costs a second downlink.
Where lines are not limited, no repair is made until the station gives the pieces up, after half an hour and two minutes of wall time. With one such station, the job was delivered in each of 54 simulated runs, with and without limited lines.
