# A bin in the object store, and records of which store has the products

**The problem.** For the third release in a row, a copy of a fleet could destroy the original's products, since a deletion was final and each guard had another gap.
And only each host's fleet file said which store had the products, so an edit that differed between hosts, or over time, made sound products "lost".

## Deletions

The options were weighed on paper, and only the last was built.

| option | what it gives, and what it costs |
|---|---|
| A better guard alone | It had failed twice. A snapshot with its memory cannot be told from its original at all. |
| Move the objects to a folder `bin/`, and let reads fall back on it | Each removal moves every byte twice for each site, or needs a copy on the server. A restore, and an original that still runs 0.4.0, would have to know the folder. An original that puts an object back races with a second site of the copy that moves it again. |
| Only wait for a week | It is cheap, but it still rests on the mark alone: a rival that is overlooked for a week loses its product. |
| **Leave the objects in place, put a notice beside them, and wait for a week** | No byte moves, and no reader changes. The original's sweep takes the notice away, which saves the product even if no mark is ever disputed. |

The week is counted in the mark, by the wall clock, and only while the fleet runs and renews an undisputed mark. Mission time would not do: at 600 times the speed, a trial copy would have its week in 17 minutes.

A place no longer depends on the boot or the device, so a reboot needs nobody. It still has the folder's inode and path, so a copy of the files is stopped for good, as before.

**What it costs.**

- The store holds seven days of removed products. With a policy of 30 days that is 23% more.
- A removed product's bytes go after seven days of running and up to two minutes, where it was about 20 s. A dispute starts the days again.
- A sweep makes one more small call for each product, and a look at the mark makes one more call to the store and one more to the records.
- A product that a rival has taken out of the bin stays in the store, even if that rival is then given up.
- **An image of a whole disk now passes for a reboot.** In 0.4.0 it could never delete. Now it can, if it runs for seven days after a removal while the original never runs. The same holds for a copy of a fleet of 0.4.0 that is upgraded before its original, since the places of 0.4.0 cannot be worked out again.

## Stores

| option | what it gives, and what it costs |
|---|---|
| Refuse every start on another store | The operator would need a way to say that all is copied, and a pause to make it true. A new name for the same server would be refused too. |
| Tell each site's store in heartbeats | After a restart, a site would free nothing while any other is down. Nothing would remember an earlier store. |
| **Keep each site's store, and every store with products, in the records** | A change needs no pause and no copying by hand, and the fleet says when the old store may go. Only a start with no store at all has to be refused. |

**What it costs.** After a store is added or changed, and once after the upgrade, no room is freed and nothing is deleted until every site has read from the store. The sites need the old store's keys until they are done with it.

**A wrong guess.** The first check of the hosts' edits refused any difference, also in a file on which no host could start. Tests of older bundles showed that this blocks the repair of a damaged bundle. Such a file is now put aside in `earlier/`.

**Later.** [A place got a second name](bugs/an-image-emptied-its-originals-bin.md), from the hardware, so an image on other machines is stopped again.
