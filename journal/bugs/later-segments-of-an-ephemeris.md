# A later manoeuvre in an ephemeris was ignored

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

Only the first usable segment of an OEM was fitted. An operator who handed in a file with a burn was told that all was well, and the
fleet planned by the old orbit for good. If under an hour of the first segment was left, the orbit after the burn was used too early.

| option | why not |
|---|---|
| Refuse a file with later segments | Flight dynamics systems write exactly such files. |
| Make each segment a version at once | No version can begin before an earlier one, so a burn next week would hold back every refresh until then. |

Each segment is now fitted, and the later ones wait in the records, where they outlast a leader and go into backups. The leader makes a version of
each three hours ahead. A newer ephemeris of the satellite replaces them. A TLE does not, since it says nothing of manoeuvres.

The cost is that a refresh which is handed in during those three hours begins only at the burn.
