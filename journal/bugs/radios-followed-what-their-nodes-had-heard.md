# Radios followed what their nodes had heard

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

## The problem

After orbits changed by kilometres without notice, two jobs that were admitted a minute later got a `plan_broken` and no `orbit_changed`.
That was seen on real processes, and in none of 54 simulations.

## The cause

The first guess was a plan that was made under the old version and committed under the new. The logs ruled that out. The version began at 6,055 s, and the jobs were planned at
6,116 and 6,120 s. They broke at a contact of `a-006` and `b-004`, which the new orbits had just taken from another job. Those two heard of the version at 6,500 and 6,231 s.

A simulation, like a run with `--changes`, gives every radio and camera the true orbits. A fleet that got its orbits through the API had no such thing, so each radio went by its own node's almanac.
A hop names its contact by its start, so a contact whose start had been trimmed matched none that such a radio opened. A camera likewise judged by the old orbit whether its target was in view.

## The rule

The world waits for no word. The leader writes a *notice* of the committed versions, hosts pass it on with the contact plan, and every radio and camera follows it.
No core reads it, so satellites still hear only through contacts. A radio reads the plan five minutes ahead, so it now also trims what it has pointed for.
Orbits that are to hold at once begin two wall seconds later, so that hosts can follow in time.

The first fix also let a core take any open contact that enclosed a hop's start. Pieces then left before their contact had opened, which a test caught.
Now the radio renames the open contact when its later start comes.

It costs each node one `stat` in half a second. A contact that is open when its end is trimmed still runs to its old end.

## The check was too lenient

It accepted an `orbit_changed` if the job had merely booked that satellite. A record does not have a plan's hops, so the event now lists what is `lost`.
The check holds that against its own geometry: it must have been possible, and now be beyond a limit or within the margin that plans keep from it.
Of 81 such events in 120 seeds, the first version of this rule refused one. That was a booked pass which was still legal, but whose opening had lost its last tick of ten seconds.
A later seed had a crosslink trimmed 1.24 km short of its range. The margin that plans keep grows with the range, and the check's now does too.
