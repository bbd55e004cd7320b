# Each satellite has its own timeline

Versions were one chain, ordered both by commit and by effect. That swapped, erased and revived burns, and the work grew with every update.
Kestrel needs 960 updates a day.

## The design

- A version gives its satellites their whole timelines from its start on, with all planned manoeuvres. So it may begin before an earlier version.
- Every node keeps every version, and each costs a mending and a word to every satellite. So their number is bounded: after 20 in a day,
  updates wait in the records and share one version an hour, or one in ten minutes if a satellite moves by over 5 km.
- Adding contacts takes work for the whole fleet, and trimming only for the satellites that moved. About two versions a day add contacts to
  the whole plan. The others only trim, or add for the next 16 hours if they move a satellite by over 50 km.

The rules are in `ground/sequencer/updates.py`. The lines of `--changes`, and changes of nodes, each still make a version that adds contacts everywhere.

## What was not chosen

- A loop in place of the recursion ends the crash. But each node would keep 10,000 versions, and each block would take as many mendings.
- Mending each block straight from the first version takes constant work, but loses contacts that an earlier version added and a job has booked.
