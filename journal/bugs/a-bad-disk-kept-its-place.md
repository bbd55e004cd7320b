# A site that could not read a product kept its place

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** A site stored a product and could not read it back. It raised an alarm and was not ready, but no third site
made a copy, so the product was on one good disk for as long as that site stayed up.

**Cause.** A product belonged at the first two sites that were up, and a site's heartbeats said nothing of its disk.

| option | verdict |
|---|---|
| The site asks the next one to make a copy | Nobody would own that copy. A site that had lost it would still say that it was ready. |
| The site gives up its place for all products | One bad sector would copy a site's whole share, which over a limited line takes days. |
| **It gives up its place for each such product, and for all once they are over 64** | Chosen. Every site works out the same places, so repair and readiness follow with no rule of their own. |

**Fix.** Heartbeats name the products that their sender cannot keep, and `Membership.product_sites` puts that site last for those.
The site still serves what it can read, and writes the part again every minute. It has its place back once that can be read.

**Tests.** `test_a_third_site_copies_a_product_that_one_of_its_two_sites_cannot_read`, and
`test_a_site_gives_up_its_place_while_its_disk_is_bad_and_then_takes_it_again`, which replaces all the other disks in turn meanwhile.

**Cost.** Heartbeats have a field, which is empty on a sound disk. Each change of it makes every site check its share again.
The third copy is never deleted.

**The same kind.** A site whose heartbeats arrive, but to which no product can be sent, kept its place too. It now names the products whose
fetches stall once nothing has come for 20 s of wall time (`stalls.py`). A stall may be the sender's fault, and if that alone made a site give up
all its places, each stand-in would do so in turn. So that takes stalls at two senders. The tests are
`test_other_sites_stand_in_for_one_to_which_no_product_can_be_sent` and `test_a_site_that_can_send_no_product_makes_no_other_give_up_its_whole_share`.
