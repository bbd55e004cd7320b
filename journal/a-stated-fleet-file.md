# A stated fleet file

## The problem

The fleet had two owners: the file that hosts start with, and the versions in the records. Each leader compared its file with the last one, and guessed from the
difference whether the operator had meant a change. A restore that finds newer weather looks the same as a stop for newer weather, so one of the two had to be wrong.
Each satellite made the same guess by itself, and set its versions aside in case the sites refused the file. Seventeen pages of `bugs/` are of this kind.
`overfly up` avoided the guess by refusing every other file, so a new operation cost a fleet all its jobs and tokens.

## The options

| option | what is wrong with it |
|---|---|
| The first nodes and orbits stay for good, and a stop changes only the rules. No version would ever end. | A station's place, more terminals and batteries are part of the standing contact plan, so they cannot be versions. A restore on other control sites still needs the orbits moved to another file. |
| The change is a call to the leader, which records the next file. | It needs a running fleet, and an operator whose fleet cannot start needs a second mechanism. The documented steps stop the cluster before `cluster update`. The next file would also be in the records, while each launcher has to decide before any record is served. |
| **The operator's command dates the file, and the hosts carry that date to the leader.** | It is chosen. One mechanism serves a running and a stopped fleet, `overfly up` and a cluster. |

None of the first two was built, so there are no figures. A start that changes nothing reads the same records as before.

## The design

- The records say which world the fleet runs in, and when that file was stated. A leader on another world does not lead, unless its file was stated later. The launchers make the same check first, so that the operator sees a refusal and not a silent fleet.
- The date is a Unix time and not a counter or the digest of the file that it replaces. With either of those, bundles that were lost and made again, or updated twice, had no way through. Now every refusal ends by giving the command again.
- A stated file is the whole fleet. The command for `overfly up` refuses to leave out a node that has joined without `--give-up`, since that is what a copy of the first file does.
- A restore records its own file, and takes no version back. So it need not know what the lost fleet ran on, and `--ran-on` is gone.
- Satellites work nothing out. The host installs the kept orbits with the new file, from the last notice that a leader sent it. That notice stays until a leader on the new file replaces it, so a return to the earlier bundles needs nothing set aside.
- What only earlier releases wrote is converted in `runtime/migrations/versions.py`.

## What stayed, against the first plan

- The rule for which orbits a new file keeps, now `model/kept_orbits.py`. Any design needs it, since a file has to list an orbit for every satellite. So does `_without_repeats`, which is that rule for a running fleet.
- `first_fittings`. Without it, an old refit would shape the roster until the version that takes it back has settled, and stored versions would open as other rosters.

## Wrong guesses

- I expected that a moved scene, another object store, a policy or a scene's offset would need the command. None is part of the world, and a test now holds that.
- A satellite first took the installed versions only when its disk had another file's. One to which the refused file had left no orbit had an empty disk by then, and lost all on the way back. It now notes for which file it gave versions up.

## A cluster whose epoch is ahead

Its mission time is negative, and no site leads before 0. Starting its clock at once would silently put every contact of a real fleet at the wrong time. Moving the example's epoch
would break each date in the manual. So `cluster init` refuses, and the manual has the command that dates the example. Its test now deploys the fleet of `overfly init`.
