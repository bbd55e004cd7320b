# Every bug, by mechanism

`scripts/bug_index.py` makes this list of 895 bugs from their pages.
Mechanisms and harms are model-labelled. [What the bugs taught](README.md) is the page to read first.

- [Backup and restore](#backup-and-restore): 60
- [Blame](#blame): 37
- [Changes of the fleet](#changes-of-the-fleet): 57
- [Clocks](#clocks): 20
- [Custody and second copies](#custody-and-second-copies): 60
- [Disks and job records](#disks-and-job-records): 51
- [Hosts and input files](#hosts-and-input-files): 32
- [Imaging](#imaging): 95
- [Leaders and shards](#leaders-and-shards): 32
- [Orders and the catalogue](#orders-and-the-catalogue): 85
- [Planning and repair](#planning-and-repair): 104
- [Products on the ground](#products-on-the-ground): 50
- [Retries and the API](#retries-and-the-api): 57
- [Schedules and outages](#schedules-and-outages): 12
- [Security](#security): 28
- [The check and the tests](#the-check-and-the-tests): 46
- [The console and reports](#the-console-and-reports): 35
- [The object store and expiry](#the-object-store-and-expiry): 34

## Backup and restore

| bug | harm |
|---|---|
| [A backup dropped the captures of a job that had just expired](a-backup-dropped-an-expired-jobs-captures.md) | Lost data |
| [A cluster whose bundles were lost could not be restored](no-restore-without-the-bundles.md) | Lost data |
| [A flipped bit in an event log made a restore drop products](a-flipped-bit-in-a-log-expired-products.md) | Lost data |
| [A later accepted loss kept the wrong segments](each-loss-was-judged-apart.md) | Lost data |
| [A product that was left out of one backup stayed out of every increment](a-product-that-was-left-out-stayed-out.md) | Lost data |
| [A restore after an accepted loss dropped a spared product](a-found-again-product-left-the-spared-ones.md) | Lost data |
| [A restore and an accepted loss did not know what the store had](recovery-never-asked-the-store.md) | Lost data |
| [A restore dropped a job for an earlier one](restore-dropped-a-job-for-an-earlier-one.md) | Lost data |
| [A restore dropped a product that expiry had spared](a-restore-dropped-a-spared-product.md) | Lost data |
| [A restore expired new products by an earlier era's horizon](restore-expired-a-later-era.md) | Lost data |
| [A restore forgot orders, and revived what had been cancelled or forbidden](restore-undid-the-desk.md) | Lost data |
| [A restore passed over a store that only receipts named](a-restore-passed-over-a-store.md) | Lost data |
| [A restore replaced the keys of a cluster that still ran](a-restore-replaced-a-live-clusters-keys.md) | Lost data |
| [A restore trusted the logs, and left the disks behind](restore-left-the-disks-behind.md) | Lost data |
| [A restore with the logs of 0.4.0 alone dropped a spared product](old-logs-expired-a-spared-product.md) | Lost data |
| [A restored cluster expired every new product](a-restored-clusters-clock-was-behind-its-expiry.md) | Lost data |
| [A restored fleet erased a spared product](a-restored-fleet-erased-a-spared-product.md) | Lost data |
| [A second accepted loss revived a forgotten job's product](second-loss-revived-a-forgotten-product.md) | Lost data |
| [A second restore dropped a spared product that the first had no disk for](a-second-restore-dropped-a-spared-product.md) | Lost data |
| [A true log was called foreign](a-true-log-was-called-foreign.md) | Lost data |
| [An increment on another copy's backup lacked delivered jobs](an-increment-on-another-copys-backup.md) | Lost data |
| [An increment was called verified although it could not be restored](an-increment-on-nothing.md) | Lost data |
| [An old disk won the recovery after an accepted loss](old-disk-won-after-a-loss.md) | Lost data |
| [Another fleet's loss outvoted the archive](a-foreign-loss-outvoted-the-archive.md) | Lost data |
| [Bug: one old folder undid a restore](one-old-folder-undid-a-restore.md) | Lost data |
| [Foreign records won a recovery](foreign-records-won-a-recovery.md) | Lost data |
| [Restores and upgrades trusted too much](restores-and-upgrades-trusted-too-much.md) | Lost data |
| [`--reuse` ignored the folders that an increment rests on](reuse-ignored-an-increments-earlier-folders.md) | Lost data |
| [A disk from before the backup gave a restore its token](an-earlier-era-gave-a-restore-its-token.md) | Other broken promise |
| [A forgotten product kept out the next large product of its key](a-forgotten-product-kept-out-the-next.md) | Other broken promise |
| [A product that could not be read in the earlier backup stopped the next](an-unreadable-product-stopped-a-backup.md) | Other broken promise |
| [A store that was gone for good blocked every restore with disks](a-lost-store-blocked-every-restore.md) | Other broken promise |
| [`restore --events` missed jobs that its logs told of](restore-missed-jobs-in-the-logs.md) | Other broken promise |
| [A loss could not be accepted in a fleet with a long history](loss-not-accepted-after-months.md) | Security hole, crash or hang |
| [A restore onto a full disk printed a traceback](restore-onto-a-full-disk.md) | Security hole, crash or hang |
| [A restore with every disk revived a revoked token](a-restore-revived-a-revoked-token.md) | Security hole, crash or hang |
| [A restored cluster waited for a station that had retired](a-restored-cluster-waited-for-a-retired-station.md) | Security hole, crash or hang |
| [A restored fleet took sessions for the original's ports](a-restored-fleet-took-sessions-for-old-ports.md) | Security hole, crash or hang |
| [A second restore kept a revoked token, and did not warn](a-second-restore-kept-a-revoked-token.md) | Security hole, crash or hang |
| [A second restore revived a revoked token that was made after the backup](a-second-restore-revived-a-later-token.md) | Security hole, crash or hang |
| [No backup could be taken after an accepted loss](backup-failed-after-a-loss.md) | Security hole, crash or hang |
| [Whoever read a backup could make links to later products](backup-could-sign-links.md) | Security hole, crash or hang |
| [A backup's audit trail told of changes that the backup lacked](a-backups-trail-was-ahead-of-it.md) | Wrong answer |
| [A job that was found again by its product had no owner](a-job-that-was-found-again-had-no-owner.md) | Wrong answer |
| [A nameless backup took any folder](a-nameless-backup-took-any-folder.md) | Wrong answer |
| [A new job was delivered with a forgotten job's product](forgotten-job-s-product-was-delivered.md) | Wrong answer |
| [A product's platform lost its title in a restore](platform-lost-its-title.md) | Wrong answer |
| [A proxy that reached no site was taken for one](a-proxy-was-taken-for-a-site.md) | Wrong answer |
| [A restore guessed that the fleet file was unchanged](a-restore-guessed-the-fleet-file.md) | Wrong answer |
| [A restore guessed which job of a key was the later](restore-guessed-the-later-job.md) | Wrong answer |
| [A restore invented jobs for refusals and quotes](restore-invented-jobs.md) | Wrong answer |
| [A restore passed over event logs without a word](restore-passed-over-logs.md) | Wrong answer |
| [A restore took another fleet's folder of format 1](empty-digest-made-strangers-kin.md) | Wrong answer |
| [An order that had been cancelled went on after a restore](a-cancelled-order-went-on-after-a-restore.md) | Wrong answer |
| [Bug: a restore heard only the leader](restore-heard-only-the-leader.md) | Wrong answer |
| [Cursors fell at a second restore](cursors-fell-at-a-restore.md) | Wrong answer |
| [Products were in no catalogue after an accepted loss](products-were-unlisted-after-an-accepted-loss.md) | Wrong answer |
| [Schedules went by stale orbits just after a restore](stale-schedules-after-a-restore.md) | Wrong answer |
| [`backup --reuse` carried a deleted product into every later backup](reuse-kept-deleted-products.md) | Wrong answer |
| [`restore --events` lost owners, and mixed up the jobs of one key](restore-misread-the-events.md) | Wrong answer |

## Blame

| bug | harm |
|---|---|
| [A cluster's first start was logged as holding up admissions](first-start-blamed.md) | Other broken promise |
| [A fault passed for lateness, and its job was late with no event](fault-passed-for-lateness.md) | Other broken promise |
| [A job was named for a wait from before the fault](named-for-a-wait-before-the-fault.md) | Other broken promise |
| [A job was refused for a crowd that came before it](a-crowd-counted-against-every-job.md) | Other broken promise |
| [A lag of two seconds cost a capture its window, and no overrun was logged](a-short-lag-cost-a-capture-its-window.md) | Other broken promise |
| [A reader blamed the site that waited](a-reader-blamed-the-site-that-waited.md) | Other broken promise |
| [A reader failed with its source, and no failure named it](a-reader-failed-unnamed-with-its-source.md) | Other broken promise |
| [A restart that named no job](a-restart-that-named-no-job.md) | Other broken promise |
| [A restarted relay named no job](a-restarted-relay-named-no-job.md) | Other broken promise |
| [A slow plan made the leader forget the outage that its job had waited out](slow-plan-hid-an-outage.md) | Other broken promise |
| [A try that had waited at the leader was taken for trouble on the ground](wait-at-the-leader-blamed.md) | Other broken promise |
| [A try that its site sent again was taken for a fault of two sites](a-resent-try-was-not-recognised.md) | Other broken promise |
| [An outage put a job off until the next morning, and nothing was logged](start-put-off-unlogged.md) | Other broken promise |
| [Each change of an incident logged all of its evidence again](incidents-logged-their-evidence-again.md) | Other broken promise |
| [Room that was taken while a job closed](room-taken-while-a-job-closes.md) | Other broken promise |
| [Room was called taken after it was free again](room-is-called-taken-after-it-is-free.md) | Other broken promise |
| [Stations that stood still were blamed for a missing copy](standing-stations-were-blamed-for-a-copy.md) | Other broken promise |
| [Taken room had no cause that the check accepted](taken-room-had-no-true-cause.md) | Other broken promise |
| [The distance between stations was taken for a fault](distance-was-taken-for-a-fault.md) | Other broken promise |
| [The leader before the last was not named](leader-before-last-not-named.md) | Other broken promise |
| [The pool's own seconds were put down to a fault](the-pools-own-seconds-were-put-down-to-a-fault.md) | Other broken promise |
| [A failed contact counted against a piece's earlier hops](a-detour-blamed-its-earlier-hops.md) | Wrong answer |
| [A guessed wait was stated as a fact](a-guessed-wait-was-stated-as-a-fact.md) | Wrong answer |
| [A healthy leader doubted its own admissions](a-plain-station-put-admissions-in-doubt.md) | Wrong answer |
| [A job that failed for its slow steps blamed healthy nodes](a-slow-job-blamed-healthy-nodes.md) | Wrong answer |
| [A late command was put down to its satellite](a-late-command-blamed-its-satellite.md) | Wrong answer |
| [A plan that broke while no site led named no site](a-break-without-a-leader-named-no-site.md) | Wrong answer |
| [A site that woke from a pause blamed every site](a-woken-site-blamed-every-site.md) | Wrong answer |
| [An outage that was in doubt named untouched jobs](a-doubtful-outage-named-jobs.md) | Wrong answer |
| [An overrun needed no proof](an-overrun-needed-no-proof.md) | Wrong answer |
| [An overrun was logged with nothing measured](overruns-with-nothing-measured.md) | Wrong answer |
| [Cloud was an unexplained incident](cloud-was-an-unexplained-incident.md) | Wrong answer |
| [False reasons for failing](false-reasons-for-failing.md) | Wrong answer |
| [Lost messages were no fault](lost-messages-were-no-fault.md) | Wrong answer |
| [Short delays added up, and no overrun was logged](short-delays-added-up-unlogged.md) | Wrong answer |
| [The route of a piece that was only late was blamed](late-pieces-blamed-their-routes.md) | Wrong answer |
| [Two broken links looked like an outage](two-broken-links-look-like-an-outage.md) | Wrong answer |

## Changes of the fleet

| bug | harm |
|---|---|
| [A salvage kept to the store of the first fleet file](a-salvage-kept-to-the-first-store.md) | Lost data |
| [A silent node retired with the only copy](a-silent-node-retired-with-the-only-copy.md) | Lost data |
| [A disk that was full for seconds lost a change of the fleet for good](a-full-disk-lost-a-notice-for-good.md) | Other broken promise |
| [A host of satellites took a new world while jobs were under way](a-satellites-host-took-a-new-world-while-busy.md) | Other broken promise |
| [A node that a stop has retired can join again](a-node-that-a-stop-retired-joins-again.md) | Other broken promise |
| [A satellite's first slew limit cost a capture](a-first-slew-limit-cost-a-capture.md) | Other broken promise |
| [Every version's blocks were kept](every-versions-blocks-were-kept.md) | Other broken promise |
| [Radios followed what their nodes had heard](radios-followed-what-their-nodes-had-heard.md) | Other broken promise |
| [The check blamed Overfly for a rollback of a retired satellite](a-retired-satellite-was-rolled-back.md) | Other broken promise |
| [The check let a retired node store a piece as it started](a-retired-node-could-store-as-it-started.md) | Other broken promise |
| [A changed fleet was accepted with jobs under way](changed-fleet-not-refused.md) | Security hole, crash or hang |
| [A large move ignored later denials](a-large-move-ignored-later-denials.md) | Security hole, crash or hang |
| [A large move was timed by a pass in an announced outage](a-move-was-timed-by-a-pass-in-an-outage.md) | Security hole, crash or hang |
| [A retired satellite kept a new first token out](a-retired-satellite-kept-a-new-token-out.md) | Security hole, crash or hang |
| [A satellite kept an orbit that the upgrade's stop had replaced](a-satellite-kept-a-replaced-orbit.md) | Security hole, crash or hang |
| [A satellite that had moved was given the fleet's widest camera](a-moved-satellite-had-the-widest-camera.md) | Security hole, crash or hang |
| [A stop put all satellites out of reach](a-stop-stranded-the-satellites.md) | Security hole, crash or hang |
| [An erased satellite that is far from its first orbit is out of reach](an-erased-satellite-is-out-of-reach.md) | Security hole, crash or hang |
| [Hosts did not follow the roster back](hosts-did-not-follow-the-roster-back.md) | Security hole, crash or hang |
| [Many versions stopped the fleet](many-versions-stopped-the-fleet.md) | Security hole, crash or hang |
| [Retiring a satellite crashed every leader](retired-satellite-crashes-leaders.md) | Security hole, crash or hang |
| [A burn that was called off was flown](a-cancelled-burn-was-flown.md) | Wrong answer |
| [A change of hardware that a stop had ended came back](an-ended-refit-came-back.md) | Wrong answer |
| [A change of the fleet file between starts was not in the audit trail](a-changed-fleet-file-was-not-in-the-trail.md) | Wrong answer |
| [A change of the fleet ignored other scenes and another weather file](a-fleet-change-ignored-other-scenes.md) | Wrong answer |
| [A deposed leader refused the next version of the fleet](a-deposed-leader-refused-the-next-version.md) | Wrong answer |
| [A file of orbits of under 4 MB was refused](a-file-of-orbits-under-4-mb-was-refused.md) | Wrong answer |
| [A host called the sites only under retired names](a-host-called-the-sites-only-under-retired-names.md) | Wrong answer |
| [A large move waited for a pass that was denied](a-move-waited-for-a-denied-pass.md) | Wrong answer |
| [A later manoeuvre in an ephemeris was ignored](later-segments-of-an-ephemeris.md) | Wrong answer |
| [A later orbit kept a move from being put off](a-later-orbit-kept-a-move-from-being-put-off.md) | Wrong answer |
| [A new leader put off a move that its satellite had heard of](a-new-leader-put-off-a-move-that-was-heard.md) | Wrong answer |
| [A new scene counted as a stop](a-new-scene-counted-as-a-stop.md) | Wrong answer |
| [A refit moved old products' capture times](a-refit-moved-old-capture-times.md) | Wrong answer |
| [A refresh erased a planned burn](a-refresh-erased-a-burn.md) | Wrong answer |
| [A repeated fleet file undid fresh orbits](a-repeated-fleet-file-undid-fresh-orbits.md) | Wrong answer |
| [A station took denied passes that new orbits had added](new-orbits-brought-denied-passes.md) | Wrong answer |
| [A stop after the upgrade lost fresh orbits](a-stop-after-the-upgrade-lost-fresh-orbits.md) | Wrong answer |
| [A stop forgot the names of retired nodes](a-stop-forgot-retired-names.md) | Wrong answer |
| [A stop gave `ipn:` numbers out again](a-stop-gave-ipn-numbers-out-again.md) | Wrong answer |
| [A stop revived old versions, or dropped all orbits](a-stop-revived-or-dropped-versions.md) | Wrong answer |
| [A stop went unnoticed, and old hardware overrode its file](a-stop-went-unnoticed.md) | Wrong answer |
| [A stop's hardware waited for the last announced change](a-stops-hardware-waited.md) | Wrong answer |
| [A stop's hardware waits for an announced change](stops-hardware-waits.md) | Wrong answer |
| [A store shrank under its jobs](a-store-shrank-under-its-jobs.md) | Wrong answer |
| [An OEM was not followed to its end, or was falsely refused](an-oem-was-not-followed.md) | Wrong answer |
| [An OEM's segments were swapped](an-oems-segments-were-swapped.md) | Wrong answer |
| [An open contact ran on after new orbits had ended it](an-open-contact-outlasted-its-orbit.md) | Wrong answer |
| [An update of the orbits said that nothing was new](an-update-of-orbits-said-that-nothing-was-new.md) | Wrong answer |
| [Giving a node up left no trail](giving-a-node-up-left-no-trail.md) | Wrong answer |
| [Going back from a refused stop stranded the satellites](refused-stop-stranded-satellites.md) | Wrong answer |
| [Jobs were refused after a stop with stale elements](jobs-were-refused-after-a-stop.md) | Wrong answer |
| [Lost terminals got new contacts](lost-terminals-got-new-contacts.md) | Wrong answer |
| [New orbits of a leaving satellite were dropped](a-leavers-new-orbits-were-dropped.md) | Wrong answer |
| [Old hardware overrode a later fleet file](old-hardware-overrode-a-later-file.md) | Wrong answer |
| [One failed read dropped a manoeuvre](a-failed-read-dropped-a-manoeuvre.md) | Wrong answer |
| [The same OEM made another version](the-same-oem-made-another-version.md) | Wrong answer |

## Clocks

| bug | harm |
|---|---|
| [A clock that jumped ahead deleted saved pieces](a-clock-ahead-expired-pieces.md) | Lost data |
| [A leader whose clock jumped ahead deleted outages and denials](a-jump-ahead-deleted-outages.md) | Lost data |
| [A station that was cut off expired data by its own clock](a-cut-off-station-expired-data.md) | Lost data |
| [Bundles that were made anew changed a cluster's clock](new-bundles-changed-the-clock.md) | Lost data |
| [A leader whose clock was 6 s ahead admitted no other site's jobs](a-leader-whose-clock-was-ahead.md) | Other broken promise |
| [A shard whose clock was ahead repaired no job](a-shard-on-another-clock.md) | Other broken promise |
| [A site served on a clock that stood](site-served-on-a-standing-clock.md) | Other broken promise |
| [A small jump of the leader's clock silenced every station](a-small-jump-silenced-every-station.md) | Other broken promise |
| [A host whose clock stood for 3 s lost its shard or the lead](a-standing-clock-looked-like-silence.md) | Security hole, crash or hang |
| [A leader whose clock was ahead delivered nothing](clock-ahead-stopped-deliveries.md) | Security hole, crash or hang |
| [A site whose clock had been ahead failed jobs after it was put right](clock-that-was-ahead.md) | Security hole, crash or hang |
| [The clock ran on without a frozen or slow host](clock-runs-without-its-host.md) | Security hole, crash or hang |
| [The clock sped up while nodes were stuck](clock-ran-on-past-a-stuck-node.md) | Security hole, crash or hang |
| [A clock that was a little ahead expired products early](a-fast-clock-expired-products-early.md) | Wrong answer |
| [A clock that was seconds behind still dated backups and judged links](a-slow-clock-judged-links.md) | Wrong answer |
| [A wrong clock failed plug-ins, expired pieces, and dated backups, the trail and links](wrong-clocks-decided-and-dated.md) | Wrong answer |
| [Silent sites vouched for a wrong clock](silent-sites-vouched-for-a-wrong-clock.md) | Wrong answer |
| [The fleet's description went by a wrong clock](the-fleets-description-went-by-a-wrong-clock.md) | Wrong answer |
| [The order desk acted on a clock that had just stepped ahead](a-desk-acted-on-a-clock-that-had-just-stepped.md) | Wrong answer |
| [With a site down, a leader whose clock had stepped ahead elected itself again](a-wrong-clock-won-a-term.md) | Wrong answer |

## Custody and second copies

| bug | harm |
|---|---|
| [A holder that heard nothing waited 75 minutes](a-holder-waited-75-minutes.md) | Lost data |
| [A job failed while its product waited at the end of a detour](detour-to-a-silent-station.md) | Lost data |
| [A large product was never copied over a slow network](no-copy-over-a-slow-network.md) | Lost data |
| [A late piece was confirmed unread](a-late-piece-was-confirmed-unread.md) | Lost data |
| [A lost copy waited for the job records](a-lost-copy-waited-for-the-records.md) | Lost data |
| [A new label made a wrong read of a small piece last](a-new-label-spoiled-a-piece.md) | Lost data |
| [A saved capture that was never used](saved-capture-never-used.md) | Lost data |
| [Bookings crowded out the replacement of a lost copy](bookings-crowded-out-a-lost-copy.md) | Lost data |
| [No spare was made if one of the two holders was a station](no-spare-beside-a-station.md) | Lost data |
| [One wrong read deleted a piece](one-wrong-read-deleted-a-piece.md) | Lost data |
| [Pieces that a bad sector had hidden overfilled a store](hidden-pieces-overfilled-a-store.md) | Lost data |
| [Relays were not told that the origin was lost](relays-were-not-told.md) | Lost data |
| [Repairs crowded out a lone piece](repairs-crowded-out-a-lone-piece.md) | Lost data |
| [Setting a piece aside wrote the wrong bytes to the disk](setting-a-piece-aside-spoiled-it.md) | Lost data |
| [Surplus spares crowded out one that was needed](spares-crowded-out-spares.md) | Lost data |
| [The clearest capture had one holder](clearest-capture-had-one-holder.md) | Lost data |
| [The replacement of a lost copy was forgotten, or refused](a-lost-copy-was-forgotten-or-refused.md) | Lost data |
| [The same wrong bytes, read four times, deleted a sound piece](the-same-wrong-bytes-deleted-a-piece.md) | Lost data |
| [`saved` counted a copy that was known to be lost](saved-counted-a-lost-copy.md) | Lost data |
| [A corrupt large piece crossed again and again](a-corrupt-large-piece-crossed-again-and-again.md) | Other broken promise |
| [A doubt about one keeper kept every surplus piece](a-doubted-keeper-of-another-piece.md) | Other broken promise |
| [A loan of storage outlasted its satellite](a-loan-outlasted-its-satellite.md) | Other broken promise |
| [A loan overtook a plan](a-loan-overtook-a-plan.md) | Other broken promise |
| [A loan took room that one of two unsaved plans needed](a-loan-between-two-unsaved-plans.md) | Other broken promise |
| [A long error, a nested feature and a plan named `.gz`](three-outputs-went-unchecked.md) | Other broken promise |
| [A missed pass counted as a lost copy](a-missed-pass-counted-as-a-lost-copy.md) | Other broken promise |
| [A piece had one holder for nearly three hours in a surge](lone-piece-in-a-surge.md) | Other broken promise |
| [A piece that was a little late pushed another job out of its contact](late-piece-pushed-another-out.md) | Other broken promise |
| [A restart gave the room for spares to outputs that had never had a second holder](restart-misplaced-spares.md) | Other broken promise |
| [A second copy can take a job's booked room](a-second-copy-or-booked-room.md) | Other broken promise |
| [A spare took link time for a copy that was not lost (open)](a-spare-pressed-for-a-copy-that-was-not-lost.md) | Other broken promise |
| [A spare went to a station that had yet to join](a-spare-went-to-a-station-off-duty.md) | Other broken promise |
| [A starved site stored pieces too late](stored-long-after-a-lag.md) | Other broken promise |
| [A surplus copy stayed for hours](surplus-on-an-origin.md) | Other broken promise |
| [An order for spares that never left counted as given](an-order-for-spares-that-never-left.md) | Other broken promise |
| [An output that was several times its declared size fitted no contact](an-output-outgrew-its-pieces.md) | Other broken promise |
| [An oversize piece took another job's slot on a line, and nobody said so](an-oversize-piece-took-a-slot-unseen.md) | Other broken promise |
| [New spares came as fast as surplus ones were deleted](spares-outran-their-deletion.md) | Other broken promise |
| [No neighbour had room for a spare](no-room-for-a-spare.md) | Other broken promise |
| [One repair after another was built on a copy that had never come](repairs-built-on-a-missing-copy.md) | Other broken promise |
| [Pieces that had waited out a pause were stored too late](stored-long-after-a-pause.md) | Other broken promise |
| [Repairs kept a cloudy look on a full station until its job failed](a-settled-look-stayed-on-a-full-station.md) | Other broken promise |
| [Requests for confirmations bred more of them](doubts-bred-requests.md) | Other broken promise |
| [Scrubs of a slow store piled up](scrubs-of-a-slow-store-piled-up.md) | Other broken promise |
| [Stranded data took room that another job had booked](stranded-data-took-booked-room.md) | Other broken promise |
| [The check asked for a second copy while no second station was up](second-copy-without-a-second-station.md) | Other broken promise |
| [Two seeds kept more copies than the policy allows](surplus-copies-that-stayed.md) | Other broken promise |
| [A copy of a grown output stalled its receiver over and over](grown-spare-stalled-a-station.md) | Security hole, crash or hang |
| [A data folder with outputs of an earlier form was accepted](old-outputs-accepted.md) | Security hole, crash or hang |
| [A piece that plug-ins had grown was carried, but never stored](grown-piece-was-never-stored.md) | Security hole, crash or hang |
| [A station sent pieces too large to store in time](a-station-sent-grown-pieces.md) | Security hole, crash or hang |
| [A station with slow syncs refused every piece from orbit](slow-stations-refused-every-piece.md) | Security hole, crash or hang |
| [After a short trouble, the satellites' hosts stayed overloaded](the-satellites-stayed-overloaded.md) | Security hole, crash or hang |
| [An output that had nowhere to go failed its job for being too large to travel](output-that-stayed-failed-its-job.md) | Security hole, crash or hang |
| [Doubted pieces took the passes that a lost copy needed](doubted-pieces-starved-a-lost-copy.md) | Security hole, crash or hang |
| [Queueing spares kept every station busy for good](spares-wedged-every-station.md) | Security hole, crash or hang |
| [The holders' questions to each other kept the satellites' hosts full](holders-questions-overloaded-the-satellites.md) | Security hole, crash or hang |
| [A lost piece passed for a late one](a-lost-piece-passed-for-a-late-one.md) | Wrong answer |
| [A piece that was written late outlasted its job](a-late-piece-outlasted-its-job.md) | Wrong answer |
| [A piece that was written too late is held after a restart](a-late-piece-is-held-after-a-restart.md) | Wrong answer |

## Disks and job records

| bug | harm |
|---|---|
| [A disk's errors were taken for bugs](disk-errors-were-crashes.md) | Lost data |
| [A host took the folder of another cluster](host-took-another-clusters-folder.md) | Lost data |
| [A late removal left etcd a voter short](a-late-removal-left-etcd-a-voter-short.md) | Lost data |
| [A reader kept a restarted node on its old log](a-reader-kept-the-old-log.md) | Lost data |
| [A refusal told the operator to move every live folder aside](refusal-condemned-live-folders.md) | Lost data |
| [A restarted node counted a commit whose sync had failed](failed-sync-counted-after-a-restart.md) | Lost data |
| [A restarted site was ready without having read its archive](a-site-was-ready-without-reading-its-archive.md) | Lost data |
| [An oddly named file in the archive of logs ended the launcher](odd-file-in-the-archive.md) | Lost data |
| [An older summary passed any vote](older-summary-passed-any-vote.md) | Lost data |
| [Bug: a site disowned its new folder](a-site-disowned-its-new-folder.md) | Lost data |
| [Bug: two sites that were swapped both started empty](swapped-sites-started-empty.md) | Lost data |
| [Foreign segments outlasted their check](foreign-segments-outlasted-their-check.md) | Lost data |
| [No node started again once the logs had been deleted](no-restart-after-logs-were-deleted.md) | Lost data |
| [No room was kept for a salvage](no-room-for-a-salvage.md) | Lost data |
| [Nothing vouched for a segment of the archive](nothing-vouched-for-a-segment.md) | Lost data |
| [Occasional read errors made a salvage drop good products](read-errors-in-a-salvage.md) | Lost data |
| [Read errors that passed emptied the event logs](passing-errors-emptied-event-logs.md) | Lost data |
| [Seconds of read errors stopped the fleet for good](read-errors-lost-the-records.md) | Lost data |
| [Sites on old disks forgot jobs, and raised no alarm](old-disks-raised-no-alarm.md) | Lost data |
| [The advice to put old folders back lost the newer products](advice-replaced-two-sites-at-once.md) | Lost data |
| [A consent to a loss lapsed when a site stalled](a-consent-lapses-in-a-stall.md) | Other broken promise |
| [A salvage left its own files in the way](a-salvage-left-its-own-files-in-the-way.md) | Other broken promise |
| [Five new sites once made no snapshot in two minutes](five-sites-once-made-no-snapshot.md) | Other broken promise |
| [No site served while etcd's leader could send only small packets](etcd-leader-sent-only-small-packets.md) | Other broken promise |
| [A bad sector in a mapped contact table killed nodes again and again](bad-sector-in-a-mapped-table.md) | Security hole, crash or hang |
| [A bad sector kept a node down for ever](bad-sector-kept-a-node-down.md) | Security hole, crash or hang |
| [A disk that had gone crashed its station](a-vanished-disk-crashed-its-station.md) | Security hole, crash or hang |
| [A file that could not be deleted kept its node down](a-file-that-could-not-be-deleted-kept-its-node-down.md) | Security hole, crash or hang |
| [A filter on Raft's port alone went unseen](a-filter-on-rafts-port-went-unseen.md) | Security hole, crash or hang |
| [A link's fault on a full disk killed the launcher](a-fault-on-a-full-disk-killed-the-launcher.md) | Security hole, crash or hang |
| [A lost archive stopped admission for good](lost-archive-stopped-admission.md) | Security hole, crash or hang |
| [A restore counted the sites of the wrong fleet](most-sites-of-the-wrong-fleet.md) | Security hole, crash or hang |
| [A site that died as it was promoted left two dead voters](two-voters-of-a-dead-site.md) | Security hole, crash or hang |
| [A site with a full disk could not start, so nothing could be deleted](a-full-site-could-not-start.md) | Security hole, crash or hang |
| [A site with a full disk kept the others from rejoining](full-disk-hogs-the-learner.md) | Security hole, crash or hang |
| [A user's file called `format` was overwritten](users-format-file-was-overwritten.md) | Security hole, crash or hang |
| [A write into a folder that had gone crashed its node](a-write-met-a-missing-folder.md) | Security hole, crash or hang |
| [An empty format file kept a host from starting](an-empty-format-file-stopped-a-host.md) | Security hole, crash or hang |
| [Jobs and repairs filled the sites' disks](ground-disks-had-no-account.md) | Security hole, crash or hang |
| [Makers of contact tables crashed when their drafts were deleted](table-makers-lost-their-drafts.md) | Security hole, crash or hang |
| [One cancelled job stopped all archiving](one-draining-job-stopped-archiving.md) | Security hole, crash or hang |
| [One short write made a record unreadable](short-write-in-a-record.md) | Security hole, crash or hang |
| [One site's full disk kept the fleet down after an upgrade](a-full-disk-stopped-the-upgrade.md) | Security hole, crash or hang |
| [Other control sites started on old folders](other-sites-on-old-folders.md) | Security hole, crash or hang |
| [Slow disks stopped all admission and delivery](slow-disks-stopped-ground-control.md) | Security hole, crash or hang |
| [Two seconds of a full disk ended `overfly up`](full-disk-ends-the-launcher.md) | Security hole, crash or hang |
| [A cluster on empty folders took itself for a new one](empty-folders-were-a-new-fleet.md) | Wrong answer |
| [A slow `accept-loss` said that nothing was lost](a-slow-accept-loss-said-that-nothing-was-lost.md) | Wrong answer |
| [An archive from before an accepted loss hid later jobs](old-archive-hid-later-jobs.md) | Wrong answer |
| [An empty station vouched for old disks](an-empty-station-vouched-for-old-disks.md) | Wrong answer |
| [The archive's cursors could go back](archive-cursors-out-of-order.md) | Wrong answer |

## Hosts and input files

| bug | harm |
|---|---|
| [A killed restore emptied the operator's cluster file](emptied-cluster-file.md) | Lost data |
| [A new site had only one name](a-new-site-had-only-one-name.md) | Lost data |
| [Commands wrote over the user's files](files-written-over.md) | Lost data |
| [New bundles dropped the object store](new-bundles-dropped-the-store.md) | Lost data |
| [Tidying the cache deleted the user's folders](tidying-the-cache-deleted-the-users-folders.md) | Lost data |
| [A fleet file may ask for pieces that no frame can carry](a-piece-may-be-larger-than-a-frame.md) | Other broken promise |
| [A fleet that started again took ports that another had reserved](restarted-fleet-took-reserved-ports.md) | Other broken promise |
| [A host was given an IPv6 address, and crashed at every start](an-ipv6-address-was-taken.md) | Other broken promise |
| [A link is planned at a rate that no contact carries](a-link-may-be-faster-than-a-contact.md) | Other broken promise |
| [A site whose sockets were deleted answered 503 for ever](a-site-lost-its-sockets.md) | Other broken promise |
| [Every node carried 200,000 needless plugs](plugs-that-never-ended.md) | Other broken promise |
| [Fleets were accepted whose real bytes no host could carry](fleets-that-no-host-could-carry.md) | Other broken promise |
| [Ordinary elements and contact plans were refused](ordinary-elements-and-plans-were-refused.md) | Other broken promise |
| [`cluster update` overwrote the only bundles with which jobs could end](update-overwrote-the-bundles.md) | Other broken promise |
| [A damaged kernel crashed every later process](a-damaged-kernel-crashed-every-later-process.md) | Security hole, crash or hang |
| [A fork server died when it had no children](a-fork-server-without-children.md) | Security hole, crash or hang |
| [A large step crashed one site after another](a-large-step-crashed-one-site-after-another.md) | Security hole, crash or hang |
| [A run that never ended held up its study for ever](an-endless-run-held-up-its-study.md) | Security hole, crash or hang |
| [A start was logged without what it found](started-without-kept.md) | Security hole, crash or hang |
| [An added host could not get another address](an-added-host-could-not-move.md) | Security hole, crash or hang |
| [Background tasks could die unseen](tasks-died-unseen.md) | Security hole, crash or hang |
| [Ctrl-C of a busy run printed tracebacks](tracebacks-after-ctrl-c.md) | Security hole, crash or hang |
| [The planner compiled kernels in the middle of a run](kernels-compiled-again.md) | Security hole, crash or hang |
| [Unreadable files kept `overfly up` from coming up](unreadable-files-kept-a-launcher-down.md) | Security hole, crash or hang |
| [`cluster update` forgot what the cluster had been](update-forgot-the-cluster.md) | Security hole, crash or hang |
| [`cluster update` took edits that it could not make safe](edited-cluster-files.md) | Security hole, crash or hang |
| [A misspelt field was ignored](unknown-fields-ignored.md) | Wrong answer |
| [A site of another release served deleted products](hosts-of-another-release-served.md) | Wrong answer |
| [A slow first start was listed as a restart](first-start-taken-for-a-restart.md) | Wrong answer |
| [Areas and orbits were misread without a word](files-as-users-save-them.md) | Wrong answer |
| [Elements, areas and weather were misread without a word](elements-areas-and-weather-were-misread.md) | Wrong answer |
| [`OVERFLY_URL` beat `--data`](environment-beat-an-option.md) | Wrong answer |

## Imaging

| bug | harm |
|---|---|
| [Damage to the cached coasts reached running nodes](coasts-were-mapped.md) | Lost data |
| [A detector failed at the cost that its trial gave](tried-detector-failed-at-a-coarser-resolution.md) | Other broken promise |
| [A detector's allowance shrank with its pixels](a-detectors-allowance-shrank-with-its-pixels.md) | Other broken promise |
| [A detector's default limits left out its finds](a-detectors-limits-left-out-its-finds.md) | Other broken promise |
| [A plug-in could not fill the grid that it was given](plug-in-grid-too-large.md) | Other broken promise |
| [A plug-in with a counter was told that it needs near infrared](a-plug-ins-state-passed-for-near-infrared.md) | Other broken promise |
| [A plug-in with short-lived threads was charged twice for its time](ended-thread-counted-as-sleep.md) | Other broken promise |
| [A pooled product of a run had too few pixels](pooled-product-had-too-few-pixels.md) | Other broken promise |
| [A scene beside the ordered ground cost a product its near infrared](a-scene-beside-the-order-cost-it-near-infrared.md) | Other broken promise |
| [A scene beside the ordered ground failed its change](a-scene-beside-the-order-failed-its-change.md) | Other broken promise |
| [A scene that vanished failed jobs, in a run without faults](a-scene-that-vanished.md) | Other broken promise |
| [A tile of mixed scenes loses the near infrared that was measured](a-mixed-tile-loses-its-near-infrared.md) | Other broken promise |
| [An order over scenes with and without near infrared had no picture](a-mixed-order-had-no-picture.md) | Other broken promise |
| [An outline just beside its tile is admitted, and its job fails](an-outline-beside-its-tile-is-admitted.md) | Other broken promise |
| [Detections failed across the antimeridian](detections-across-the-antimeridian.md) | Other broken promise |
| [Plug-ins that each kept to their limits could fail a job](plug-ins-within-their-limits-failed-a-job.md) | Other broken promise |
| [STAPI called detections an image](detections-were-called-an-image.md) | Other broken promise |
| [A chain of plug-ins, each within its `size_limit`, made an output that no other node took](plug-ins-outgrew-the-radios.md) | Security hole, crash or hang |
| [A fleet with its own imagery could not be run](imagery-not-copied.md) | Security hole, crash or hang |
| [A run never ended if a station ran a plug-in when its disk was copied](rollback-waits-for-plug-in.md) | Security hole, crash or hang |
| [A scene kept nodes from starting](scene-kept-nodes-from-starting.md) | Security hole, crash or hang |
| [A scene that could not be read crashed one satellite after another](unreadable-scene-crashed-satellites.md) | Security hole, crash or hang |
| [A small job took gigabytes of its host](empty-pixels.md) | Security hole, crash or hang |
| [Drawing detections starved a site](drawing-detections-starved-a-site.md) | Security hole, crash or hang |
| [Freed heap hid a plug-in's memory](freed-heap-hid-a-plug-ins-memory.md) | Security hole, crash or hang |
| [Looks that outgrew the records](looks-outgrew-the-records.md) | Security hole, crash or hang |
| [A GFS file gave a clear sky](cloud-of-one-layer.md) | Wrong answer |
| [A change since a joined product went back too far along its seams](a-joined-product-lost-its-layers.md) | Wrong answer |
| [A change that was first under cloud was never shown](change-under-cloud-was-never-shown.md) | Wrong answer |
| [A change was measured from its future](change-from-the-future.md) | Wrong answer |
| [A detector missed the ships of a small tile](small-tile-got-finer-pixels.md) | Wrong answer |
| [A few NaN pixels emptied much of a product](nan-emptied-a-product.md) | Wrong answer |
| [A fine product showed change between equal scenes](a-fine-product-showed-change.md) | Wrong answer |
| [A grey clearing was taken for haze, and never marked](a-grey-clearing-was-taken-for-haze.md) | Wrong answer |
| [A hole in a `change` counted as seen](a-hole-in-a-change-counted-as-seen.md) | Wrong answer |
| [A joined `change` called a failed part "not ordered"](a-joined-change-called-a-failed-part-not-ordered.md) | Wrong answer |
| [A joined picture had a line of green as near infrared](a-join-had-a-line-of-green-as-near-infrared.md) | Wrong answer |
| [A joined picture had classes that no part had](joined-picture-was-resampled.md) | Wrong answer |
| [A limit on cloud passed where there was no weather](a-limit-on-cloud-passed-without-weather.md) | Wrong answer |
| [A mask that was cut short was ignored](mask-cut-short-was-ignored.md) | Wrong answer |
| [A mirrored scene was not shown, and an unanswered order did not tell its key](westward-scene-and-untold-key.md) | Wrong answer |
| [A mosaic of far products lost its resolution](mosaic-of-products-lost-its-resolution.md) | Wrong answer |
| [A mosaic with measured infrared passed for partly green](measured-mosaic-passed-for-green.md) | Wrong answer |
| [A narrow area was smeared](a-narrow-area-was-smeared.md) | Wrong answer |
| [A narrow change between two captures of one job was a hole](a-narrow-change-between-two-captures-was-a-hole.md) | Wrong answer |
| [A plug-in lost the measured near infrared of a mixed tile](a-plug-in-lost-measured-near-infrared.md) | Wrong answer |
| [A plug-in that drops single pixels still ran on green](a-plug-in-that-drops-specks-ran-on-green.md) | Wrong answer |
| [A plug-in's layers missed the ordered resolution](layers-missed-the-ordered-resolution.md) | Wrong answer |
| [A plug-in's mask and an infinite `--from` were dropped without a word](mask-and-infinity-dropped.md) | Wrong answer |
| [A plug-in's past imagery had green as near infrared](past-imagery-had-green-as-near-infrared.md) | Wrong answer |
| [A plug-in's zeros became ones](plug-ins-zeros-became-ones.md) | Wrong answer |
| [A product stated the cloud of a thumbnail](a-thumbnails-cloud-was-stated.md) | Wrong answer |
| [A scene in Web Mercator ended at 180 degrees](a-scene-ended-at-the-maps-edge.md) | Wrong answer |
| [A scene's alpha band was ignored](alpha-ignored.md) | Wrong answer |
| [A scene's bands, offset and date were guessed](scenes-were-guessed-at.md) | Wrong answer |
| [A scene's mask of cloud was misread in four ways](mask-of-cloud-was-misread.md) | Wrong answer |
| [A scene's mask was ignored beside a pixel without data](mask-ignored-beside-no-data.md) | Wrong answer |
| [A standing `change` forgot its last product](a-standing-change-forgot-its-last-product.md) | Wrong answer |
| [A stated scale hid Sentinel-2's offset](a-scale-hid-the-offset.md) | Wrong answer |
| [A stopped step process failed its job, and a plug-in was blamed](stopped-step-process.md) | Wrong answer |
| [A strip under cloud went back to the wrong tile's time](a-strip-under-cloud-had-the-wrong-baseline.md) | Wrong answer |
| [A tile over two earlier ones looked back to one time](a-tile-had-one-baseline.md) | Wrong answer |
| [An earlier look was judged by the present job's terms](a-look-was-judged-by-the-present-job.md) | Wrong answer |
| [An edit with the same resolution began a new series](an-unchanged-resolution-began-a-new-series.md) | Wrong answer |
| [An older mosaic without infrared passed for measured](older-mosaic-passed-for-measured.md) | Wrong answer |
| [Another angle made single pixels of an old change new](another-angle-made-old-change-new.md) | Wrong answer |
| [Bright ground showed an old change](bright-ground-showed-an-old-change.md) | Wrong answer |
| [Bright roofs showed an old change](roofs-showed-an-old-change.md) | Wrong answer |
| [Change between unlike scenes](change-between-unlike-scenes.md) | Wrong answer |
| [Cloud was measured beside the ground that was ordered](cloud-beside-the-order.md) | Wrong answer |
| [Equal scenes showed change in a tile that they cover in part](a-scenes-edge-showed-change.md) | Wrong answer |
| [Fill let Landsat's bits pass for the values of a mask](fill-let-landsats-bits-pass-for-values.md) | Wrong answer |
| [Gaps in a scene showed change](gaps-in-a-scene-showed-change.md) | Wrong answer |
| [Green was delivered as near infrared](green-was-delivered-as-near-infrared.md) | Wrong answer |
| [Ground without data thinned an item's cloud](uncovered-ground-counted-as-clear.md) | Wrong answer |
| [Haze that a scene did not state was marked as change](unstated-haze-was-marked-as-change.md) | Wrong answer |
| [Scenes were misread without a word](scenes-were-misread.md) | Wrong answer |
| [Small clouds in a capture show as a loss](small-clouds-in-a-capture-show-as-loss.md) | Wrong answer |
| [Small clouds in an earlier scene showed as growth](small-clouds-showed-as-growth.md) | Wrong answer |
| [Some results of plug-ins were delivered, and then described wrongly](plug-in-results-described-wrongly.md) | Wrong answer |
| [The ground between a capture's clouds showed change](ground-between-clouds-showed-change.md) | Wrong answer |
| [The rim of a stated cloud was marked as change](a-stated-clouds-rim-was-change.md) | Wrong answer |
| [`--new` marks a change again once the product that first showed it is removed](a-last-look-goes-with-its-product.md) | Wrong answer |
| [`--since KEY` looked back to that product's first capture for every tile](since-took-the-first-capture.md) | Wrong answer |
| [`--since KEY` marked again what a late capture or a shared tile had shown](since-took-the-planned-times.md) | Wrong answer |
| [`--since` a product marked change again along its rim and its seams](since-marked-the-rim-of-a-product.md) | Wrong answer |
| [`--since` went by the boxes of captures, and not by their outlines](since-goes-by-boxes-and-not-outlines.md) | Wrong answer |
| [`change` by night reported lost vegetation](change-by-night.md) | Wrong answer |
| [`change` compared a scene with its neighbour](change-against-a-neighbour.md) | Wrong answer |
| [`change` found changes between equal scenes](equal-scenes-showed-change.md) | Wrong answer |
| [`change` made its two sides in different ways](change-made-its-two-sides-differently.md) | Wrong answer |
| [`change` marked a dark lake](change-marked-a-dark-lake.md) | Wrong answer |
| [`change` marked wrong pixels after a cloudy mosaic or thin haze](change-marks-pixels-after-a-mosaic-or-thin-haze.md) | Wrong answer |
| [`change` of a before and an after showed older changes where either had a hole](change-looked-back-through-a-hole.md) | Wrong answer |
| [`download --new` took haze for a loss](what-is-new-took-haze-for-loss.md) | Wrong answer |

## Leaders and shards

| bug | harm |
|---|---|
| [A delivery was written for a shard that had been replaced](an-ending-was-undone.md) | Lost data |
| [A deposed leader had a saved capture deleted](deposed-leader-deleted-data.md) | Lost data |
| [A job was acknowledged on one disk](one-control-site.md) | Lost data |
| [A change of leader kept a job for an hour past its grace](a-handover-kept-a-job-for-an-hour.md) | Other broken promise |
| [A job's wait for its first plan was lost with its leader](wait-for-a-plan-lost-with-its-leader.md) | Other broken promise |
| [A new leader booked energy that an ended job had spent](new-leader-forgot-spent-energy.md) | Other broken promise |
| [A new leader dropped the telemetry that was sent to it again](a-new-leader-dropped-resent-telemetry.md) | Other broken promise |
| [A new leader forgot what satellites had found](new-leader-forgot-verdicts.md) | Other broken promise |
| [A new leader gave up on a sound station at once](new-leader-gave-up-on-a-station-at-once.md) | Other broken promise |
| [A new leader takes a released input for lost](a-new-leader-takes-a-released-input-for-lost.md) | Other broken promise |
| [Leftovers of a frozen leader](leftovers-of-a-frozen-leader.md) | Other broken promise |
| [A burst of orders deposed the leader, and then stopped admission](bursts.md) | Security hole, crash or hang |
| [A change of leader at ten times Kestrel took five tries](change-of-leader-at-ten-times.md) | Security hole, crash or hang |
| [A large step deposed the leader](a-large-step-deposed-the-leader.md) | Security hole, crash or hang |
| [A leader that was behind with its reports fell further behind](unread-reports.md) | Security hole, crash or hang |
| [A new leader admitted at once all that had waited](a-new-leader-has-no-limit-on-plans.md) | Security hole, crash or hang |
| [A ping to a slow shard lost the messages beside it](a-ping-lost-its-batch.md) | Security hole, crash or hang |
| [A sequencer under load lost its term, and its successor stayed behind](a-starved-sequencer.md) | Security hole, crash or hang |
| [A shard that fell behind stayed behind, and its jobs got no repair](a-shard-that-fell-behind-stayed-behind.md) | Security hole, crash or hang |
| [A shard that stays behind](a-shard-that-stays-behind.md) | Security hole, crash or hang |
| [A site kept the memory of every term that it had led](memory-of-ended-terms.md) | Security hole, crash or hang |
| [A site that could send but not receive took the lead and kept it](deaf-site-leads.md) | Security hole, crash or hang |
| [A starved sequencer lost its term with no fault](a-starved-sequencer-lost-its-term.md) | Security hole, crash or hang |
| [A station restarted when its stand-in was killed](a-killed-stand-in-restarted-its-station.md) | Security hole, crash or hang |
| [A station that had been busy took all others for silent](a-lag-looked-like-silence.md) | Security hole, crash or hang |
| [A wait for a source outlived its term](a-wait-for-a-source-outlived-its-term.md) | Security hole, crash or hang |
| [Collecting an ended term crashed its site](a-collected-term-crashed-its-site.md) | Security hole, crash or hang |
| [One job crashed every leader](one-job-crashed-every-leader.md) | Security hole, crash or hang |
| [Starved sites deposed each other while the clock ran on](starved-sites-deposed-each-other.md) | Security hole, crash or hang |
| [Two sites that could not reach each other deposed each other for ever](two-sites-depose-each-other.md) | Security hole, crash or hang |
| [A leader that was cut off gave a quote](a-cut-off-leader-gave-a-quote.md) | Wrong answer |
| [A new leader took a restart on a new host for a first start](a-new-leader-forgot-who-had-run.md) | Wrong answer |

## Orders and the catalogue

| bug | harm |
|---|---|
| [A download overwrote the user's own STAC file](download-overwrote-a-stac-search.md) | Lost data |
| [A coast of thousands of islands takes too long to cut](a-coast-of-islands-took-too-long.md) | Other broken promise |
| [A desk that was the clerk for a second time ignored a receiver's `Retry-After`](former-clerk-ignored-a-rest.md) | Other broken promise |
| [A fair share at one place held up all others](a-share-at-one-place-held-up-all.md) | Other broken promise |
| [A finer resolution failed every period](a-finer-resolution-failed-every-period.md) | Other broken promise |
| [A first period was over before it was ordered](a-first-period-was-over-before-it-was-ordered.md) | Other broken promise |
| [A large order cost its owner a period](a-large-order-took-every-turn.md) | Other broken promise |
| [A large order got 503 at each site in turn](large-order-was-cut-at-each-site.md) | Other broken promise |
| [A large part kept out small ones](a-large-part-kept-out-small-ones.md) | Other broken promise |
| [A monthly order skipped the short months](a-monthly-order-skipped-short-months.md) | Other broken promise |
| [A part failed with its cell once its order's wait was over](a-cell-failed-after-the-longest-wait.md) | Other broken promise |
| [A part for three days later failed with its cell](a-later-part-failed-with-its-cell.md) | Other broken promise |
| [A part's cells are booked, and then cancelled](cells-are-booked-and-then-cancelled.md) | Other broken promise |
| [A quota missed the captures of cells](a-quota-missed-the-captures-of-cells.md) | Other broken promise |
| [A satellite that was down for minutes failed an order](a-satellite-that-was-down-failed-an-order.md) | Other broken promise |
| [An order link that got 422](an-order-link-that-got-422.md) | Other broken promise |
| [Cells are booked for a part that then does not share](cells-are-booked-for-a-part-that-does-not-share.md) | Other broken promise |
| [Cells were booked for analysts who were over quota](cells-were-booked-for-analysts-over-quota.md) | Other broken promise |
| [Joining a team stranded a standing order](joining-a-team-stranded-an-order.md) | Other broken promise |
| [One part that no site could send kept an order's other parts back](one-lost-part-stopped-a-download.md) | Other broken promise |
| [STAPI's 409 lacked its `limit`](stapi-limit-missing.md) | Other broken promise |
| [Stored parts had become too large for the fleet](stored-parts-were-too-large-for-the-fleet.md) | Other broken promise |
| [The fleet's load failed a part at once](the-load-failed-a-part-at-once.md) | Other broken promise |
| [The pieces of a part whose cell had failed lost its deadline](pieces-of-a-part-lost-its-deadline.md) | Other broken promise |
| [Webhook messages overtook each other](webhook-messages-overtook-each-other.md) | Other broken promise |
| [A part's try outlived its token](a-parts-try-outlived-its-token.md) | Security hole, crash or hang |
| [A polygon with a sliver gave a traceback](sliver-traceback.md) | Security hole, crash or hang |
| [A revoked member's webhook heard of the team's jobs](a-revoked-members-webhook-heard-of-the-team.md) | Security hole, crash or hang |
| [A search for opportunities crashed the desk](a-search-for-opportunities-crashed-the-desk.md) | Security hole, crash or hang |
| [A sliver crashed the cutting of an area](a-sliver-crashed-the-cutting.md) | Security hole, crash or hang |
| [Allowing one destination brought another back](allow-undid-forbid.md) | Security hole, crash or hang |
| [An order took an outsider's job](an-order-took-an-outsiders-job.md) | Security hole, crash or hang |
| [Each change of a webhook made every desk read all orders again](webhook-change-reread-all-orders.md) | Security hole, crash or hang |
| [Many fields were merged, or outgrew their job](many-fields-outgrew-their-job.md) | Security hole, crash or hang |
| [One analyst stalled STAPI](one-analyst-stalled-stapi.md) | Security hole, crash or hang |
| [One analyst's edits made every etcd take gigabytes](edits-of-an-area-filled-etcd.md) | Security hole, crash or hang |
| [One job ended every order desk](one-job-ended-every-desk.md) | Security hole, crash or hang |
| [Valid area files crashed the worker, or were refused](area-files-crashed-or-were-refused.md) | Security hole, crash or hang |
| [A STAPI order for other dates was taken for a repeat](stapi-other-dates.md) | Wrong answer |
| [A STAPI order that was sent again was told to choose another key](stapi-repeat-refused.md) | Wrong answer |
| [A STAPI order's id was not its key](an-orders-id-was-not-its-key.md) | Wrong answer |
| [A STAPI search ended at its first gap](stapi-search-ended-early.md) | Wrong answer |
| [A VRT put a far site off the map](a-vrt-put-a-far-site-off-the-map.md) | Wrong answer |
| [A client's wait shortened an order's fixed dates](a-wait-shortened-fixed-dates.md) | Wrong answer |
| [A closed line lost its corridor](a-closed-line-lost-its-corridor.md) | Wrong answer |
| [A damaged index hid products](a-damaged-index-hid-products.md) | Wrong answer |
| [A dry run left out its owner's waiting orders](a-dry-run-left-out-its-owners-waiting-orders.md) | Wrong answer |
| [A dry run passed over its schedule](a-dry-run-passed-over-its-schedule.md) | Wrong answer |
| [A job and an order took one key, and the commands gave the job's product](a-job-hid-an-order.md) | Wrong answer |
| [A joined change was listed as a mosaic](joined-change-was-listed-as-a-mosaic.md) | Wrong answer |
| [A late repeat of a STAPI order was called invalid](a-late-stapi-repeat-was-invalid.md) | Wrong answer |
| [A mirrored area passed for the same ground](a-mirrored-area-passed-for-the-same.md) | Wrong answer |
| [A misspelt recipe found no products](a-misspelt-recipe-found-no-products.md) | Wrong answer |
| [A part failed while its job was delivered](a-part-failed-while-its-job-was-delivered.md) | Wrong answer |
| [A part that shared tiles waited until the morning](a-shared-part-waited-until-the-morning.md) | Wrong answer |
| [A plain `change` could not be sent again after the upgrade from 0.3.0](a-plain-change-lost-its-key-at-the-upgrade.md) | Wrong answer |
| [A polygon lost its pole](a-polygon-lost-its-pole.md) | Wrong answer |
| [A restored order was delivered though its job had failed](order-delivered-without-a-product.md) | Wrong answer |
| [A search and an order meant different ground](searches-and-orders-meant-other-ground.md) | Wrong answer |
| [A search found a product of products at any place and time](a-sketch-of-products-was-everywhere.md) | Wrong answer |
| [A second download overwrote an order's picture with one that lacked a part](picture-lost-a-downloaded-part.md) | Wrong answer |
| [A standing order opened an hour off](a-standing-order-opened-an-hour-off.md) | Wrong answer |
| [After joining a team, one's own key counted as taken](joining-a-team-took-ones-own-key.md) | Wrong answer |
| [An area narrower than a pixel vanished](narrow-areas-vanished.md) | Wrong answer |
| [An old change was marked as new when its last look could not be read](old-change-was-new-without-its-last-look.md) | Wrong answer |
| [An order was delivered though its job was forgotten](order-delivered-though-its-job-was-forgotten.md) | Wrong answer |
| [An order was taken for a window that was too far off](an-order-was-taken-for-a-window-too-far-off.md) | Wrong answer |
| [An order's `--not-before` began again for each part that had waited](not-before-began-again-for-each-part.md) | Wrong answer |
| [An order's geometry became convex hulls](footprints-as-hulls.md) | Wrong answer |
| [An order's parts overwrote each other](parts-overwrote-each-other.md) | Wrong answer |
| [In winter, an area started before most of it had daylight](winter-area-started-too-soon.md) | Wrong answer |
| [Joining a team hid one's earlier products](joining-a-team-hid-earlier-products.md) | Wrong answer |
| [KML ordered the wrong ground](kml-ordered-the-wrong-ground.md) | Wrong answer |
| [KML's data fields were read as shapes](kml-data-fields-were-shapes.md) | Wrong answer |
| [More time made a STAPI order fail](stapi-more-time-refused.md) | Wrong answer |
| [No search found a product that expiry had spared](no-search-found-a-spared-product.md) | Wrong answer |
| [Orders for later days took today's capacity](later-orders-took-today.md) | Wrong answer |
| [Parts with one box were taken for the same ground](parts-with-one-box-were-taken-for-the-same-ground.md) | Wrong answer |
| [Removing one's own webhook took the team's too](removing-a-webhook-took-the-teams.md) | Wrong answer |
| [STAPI misdescribed some orders](stapi-misdescribed-orders.md) | Wrong answer |
| [The dry run of a standing order was for now](a-standing-dry-run-was-for-now.md) | Wrong answer |
| [The pool submitted a try that was hours old](the-pool-submitted-a-try-that-was-hours-old.md) | Wrong answer |
| [The repeat of an old order was answered 409](old-order-not-known-again.md) | Wrong answer |
| [Two fleets gave their messages the same `webhook-id`](two-fleets-shared-a-webhook-id.md) | Wrong answer |
| [`cancel` and `status` said that an active standing order was never admitted](standing-order-never-admitted.md) | Wrong answer |

## Planning and repair

| bug | harm |
|---|---|
| [A job was failed as not captured while its product was on its way](a-saved-capture-was-given-up.md) | Lost data |
| [A booked overflight was called missing](a-booked-overflight-was-called-missing.md) | Other broken promise |
| [A camera that was given up too early](a-camera-given-up-too-early.md) | Other broken promise |
| [A cancellation missed a pass that new orbits had trimmed](a-cancellation-missed-a-trimmed-pass.md) | Other broken promise |
| [A chain of slow steps was booked with all of its margin or none](slow-chain-had-all-its-margin-or-none.md) | Other broken promise |
| [A chain of slow steps was cut short in slots that were its own](slow-chain-was-cut-in-its-own-slots.md) | Other broken promise |
| [A cloudy job was taken for one that only sought a sooner plan](a-cloudy-job-was-taken-for-one-that-sought-a-sooner-plan.md) | Other broken promise |
| [A command took a closing contact](a-command-took-a-closing-contact.md) | Other broken promise |
| [A crosslink could be cancelled while only an unsaved change had freed it](a-link-was-cancelled-under-an-unsaved-change.md) | Other broken promise |
| [A delivery waited for a planner](a-delivery-waited-for-a-planner.md) | Other broken promise |
| [A job lost its energy or its turn to a fault that was over before it came](flight-gaps.md) | Other broken promise |
| [A job lost its energy or its turn to a host that had been down just before it came](host-was-down-before-a-booking.md) | Other broken promise |
| [A job ran into a second cut that could be foreseen](later-slots-were-known-to-be-short.md) | Other broken promise |
| [A job that found the stores full was offered no deadline, though one fitted](a-refusal-for-full-stores-had-no-offer.md) | Other broken promise |
| [A job's data was freed before its end was logged](freed-before-the-end-was-logged.md) | Other broken promise |
| [A job's tiles shared their tries](tiles-shared-their-tries.md) | Other broken promise |
| [A late capture took another job's turn of the camera](a-late-capture-took-anothers-turn.md) | Other broken promise |
| [A late command revived a job that had ended](late-command-revived-a-job.md) | Other broken promise |
| [A later job's empty command was ignored](an-empty-command-was-ignored.md) | Other broken promise |
| [A lie about lag lifted a job's limit on reruns](a-lie-about-lag-lifted-the-limit-on-reruns.md) | Other broken promise |
| [A lost capture held its job until after the deadline](a-lost-capture-held-its-job-for-days.md) | Other broken promise |
| [A low battery's cause was left out, or told wrongly](low-battery-was-told-wrongly.md) | Other broken promise |
| [A moved source left its reader without a plan](a-moved-source-left-its-reader-without-a-plan.md) | Other broken promise |
| [A new job was taken for one that had ended](a-new-job-taken-for-an-ended-one.md) | Other broken promise |
| [A plan did not allow for its own commands](slow-uplink.md) | Other broken promise |
| [A postponed step took a slot of its own job](a-postponed-step-took-its-own-jobs-slot.md) | Other broken promise |
| [A precaution cost a shared tile an hour](a-precaution-cost-a-shared-tile-an-hour.md) | Other broken promise |
| [A reader has no plan after its source has moved](a-reader-has-no-plan-after-its-source-has-moved.md) | Other broken promise |
| [A reader is admitted on a product that is out of reach](a-reader-is-admitted-on-a-product-out-of-reach.md) | Other broken promise |
| [A reader was admitted on a source that had no plan](a-reader-was-admitted-on-a-source-without-a-plan.md) | Other broken promise |
| [A reader was planned with an input of no size](a-reader-was-planned-with-an-input-of-no-size.md) | Other broken promise |
| [A relay points for a withdrawn pass, and another job loses its own (open)](a-relay-pointed-for-a-withdrawn-pass.md) | Other broken promise |
| [A repair booked room for data that had gone](a-repair-booked-room-for-data-that-had-gone.md) | Other broken promise |
| [A repair forgot that a plug-in had failed](a-repair-forgot-a-failed-plug-in.md) | Other broken promise |
| [A repair withdrew a pass that its satellite still pointed for](pass-withdrawn-from-its-station.md) | Other broken promise |
| [A repair's slack made a job late](slack-made-a-job-late.md) | Other broken promise |
| [A short deadline failed a stranger's order](a-short-deadline-failed-a-strangers-order.md) | Other broken promise |
| [A slow step failed its job on full batteries](slow-step-failed-on-full-batteries.md) | Other broken promise |
| [A slow step took a later job's energy](slow-step-took-energy.md) | Other broken promise |
| [A slow step was cut short twice](slow-step-was-cut-twice.md) | Other broken promise |
| [A slow turner dropped a capture that had time to turn](slow-turner-dropped-a-capture.md) | Other broken promise |
| [A sound plan taken for broken](sound-plan-taken-for-broken.md) | Other broken promise |
| [A stalled job's storage overtook a plan that was not yet saved](extended-storage-overtook-a-plan.md) | Other broken promise |
| [A station forgot its booked passes when it restarted](a-station-forgot-its-booked-passes.md) | Other broken promise |
| [A step that a pause had suspended took a later job's slot](suspended-step-took-a-slot.md) | Other broken promise |
| [A step that kept to its figure was logged as slow](slow-step-kept-to-its-figure.md) | Other broken promise |
| [A step that outlasted its slot was begun again until its job failed](an-overrunning-step-was-begun-again.md) | Other broken promise |
| [After a host was replaced, jobs were refused for low batteries that were not low](assumed-charge-was-called-a-low-battery.md) | Other broken promise |
| [After a step of its clock, a shard took no submissions](a-step-looked-like-a-backlog.md) | Other broken promise |
| [An announced outage made a reader late](an-announced-outage-made-a-reader-late.md) | Other broken promise |
| [An announced outage was logged as a missed contact](an-announced-outage-missed-a-contact.md) | Other broken promise |
| [An early delivery left a booked pass unanswered](an-early-delivery-left-a-pass-unanswered.md) | Other broken promise |
| [An expired job ran its attempts again](an-expired-job-ran-its-attempts-again.md) | Other broken promise |
| [An idle cluster refused jobs for low batteries that were not low](slack-was-called-a-low-battery.md) | Other broken promise |
| [An order was refused if its next daylight was over two days off](daylight-was-sought-for-two-days.md) | Other broken promise |
| [An outage of the object store bred repairs](a-stores-outage-bred-repairs.md) | Other broken promise |
| [Every report made the leader go over its whole job again](every-report-redid-the-job.md) | Other broken promise |
| [Jobs rode on exposures that a refit had outdated](a-ride-on-an-outdated-exposure.md) | Other broken promise |
| [Jobs that were booked just after a host was replaced were hours late](lost-gauge-outran-the-slack.md) | Other broken promise |
| [Lagging satellites used up a job's tries](lagging-satellites-used-up-a-jobs-tries.md) | Other broken promise |
| [Link time was taken and not used](link-time-was-taken-and-not-used.md) | Other broken promise |
| [New urgent jobs took every turn that the repairs were waiting for](urgent-jobs-took-the-repairs-turns.md) | Other broken promise |
| [One lost pass causes several repairs (open)](one-lost-pass-caused-several-repairs.md) | Other broken promise |
| [One repair after another booked a processor that was behind](repairs-booked-a-busy-processor.md) | Other broken promise |
| [One site's repair stopped all admission](a-repair-stopped-admission.md) | Other broken promise |
| [Only one end heard in time of a cancelled crosslink](one-end-heard-of-a-cancelled-crosslink.md) | Other broken promise |
| [Raising `spare_storage_share` failed jobs that were nearly done](raised-spare-share-failed-jobs.md) | Other broken promise |
| [Repairs chased a processor that was behind](repairs-chased-a-slow-processor.md) | Other broken promise |
| [Repairs sent pieces to the same full station again and again](repairs-went-back-to-a-full-station.md) | Other broken promise |
| [Slack got a retake refused](slack-refused-a-retake.md) | Other broken promise |
| [Storage logged as a new plan](storage-logged-as-a-plan.md) | Other broken promise |
| [The bound kept out a job that would start only the next day](the-bound-kept-out-a-job-that-waits-for-its-captures.md) | Other broken promise |
| [The check counted no energy for a contact that only one end pointed for](unanswered-contacts-were-free.md) | Other broken promise |
| [The jobs of an exposure barred each other's repairs](the-jobs-of-an-exposure-barred-each-other.md) | Other broken promise |
| [What had been learned was applied to a corrected figure](learned-for-another-figure.md) | Other broken promise |
| [A cloudy job that outlived its window](cloudy-job-outlived-its-window.md) | Security hole, crash or hang |
| [A cluster's contacts came up late, and it collapsed at the day's peak](contacts-came-up-late-and-the-fleet-collapsed.md) | Security hole, crash or hang |
| [A control bundle went in a circle between two cancelled contacts](loop-between-cancelled-contacts.md) | Security hole, crash or hang |
| [A job that was slow to plan never got an answer](slow-to-plan.md) | Security hole, crash or hang |
| [A node that was paused while it cached contacts hung its host](paused-contact-cache.md) | Security hole, crash or hang |
| [Dry runs that wait for daylight deposed the leader](daylight-on-the-loop.md) | Security hole, crash or hang |
| [Frozen planner workers stopped admission](frozen-planners.md) | Security hole, crash or hang |
| [Lags of the sites caused a storm of repairs](lags-that-lose-slots.md) | Security hole, crash or hang |
| [Pauses of the sites caused needless repairs](needless-repairs-after-pauses.md) | Security hole, crash or hang |
| [Repairs put off for hours](repairs-put-off-for-hours.md) | Security hole, crash or hang |
| [Satellites crashed after an accepted loss that forgot nodes which had joined](a-router-kept-forgotten-tables.md) | Security hole, crash or hang |
| [The shortest horizon hung the planner](shortest-horizon-hung.md) | Security hole, crash or hang |
| [A counter-offer was refused when it was taken at once](an-offer-had-no-plan.md) | Wrong answer |
| [A job that could never be captured was on time for hours](a-job-that-could-never-be-captured-was-on-time.md) | Wrong answer |
| [A job that would just fit a small store got a false reason](small-store-reason.md) | Wrong answer |
| [A job was refused, as the way to a station was overlooked](way-to-a-station-was-overlooked.md) | Wrong answer |
| [A long overflight was listed as beginning late](a-long-overflight-began-late.md) | Wrong answer |
| [A long wait was blamed on the processors](a-long-wait-was-blamed-on-processors.md) | Wrong answer |
| [A reader was refused for sites that were up](a-reader-was-refused-for-sites-that-were-up.md) | Wrong answer |
| [A share beside plans that were not yet summed](a-share-beside-plans-not-yet-summed.md) | Wrong answer |
| [A step that only a station could run was refused](step-only-for-stations.md) | Wrong answer |
| [A window that took in a minute of the next dawn lost its last light](a-minute-of-dawn-cost-the-last-light.md) | Wrong answer |
| [An idle fleet blamed the capacity that it keeps](kept-capacity-blamed.md) | Wrong answer |
| [Full batteries were called empty after the sites had restarted](full-batteries-called-empty.md) | Wrong answer |
| [One lost report kept an empty satellite out of all plans](empty-satellite-was-avoided.md) | Wrong answer |
| [Refusals for the night, and for a full overflight, gave advice that could not help](refusals-gave-advice-that-could-not-help.md) | Wrong answer |
| [Refusals were known by their words, so some could not say all that was true](refusals-known-by-their-words.md) | Wrong answer |
| [Settling for too little](settled-for-too-little.md) | Wrong answer |
| [Short jobs blamed the horizon of 30 hours](horizon-blamed.md) | Wrong answer |

## Products on the ground

| bug | harm |
|---|---|
| [A corrupt product could wait days to be found](corrupt-product-found-late.md) | Lost data |
| [A job failed although every fragment of its capture was in orbit](scattered-fragments.md) | Lost data |
| [A lower `product_copies` deleted a stand-in's copy](fewer-copies-deleted-a-stand-ins.md) | Lost data |
| [A made-up part outlasted its repair](a-made-up-part-outlasted-its-repair.md) | Lost data |
| [A product deleted after a long outage](product-deleted-after-an-outage.md) | Lost data |
| [A product that was put by could not be reclaimed](a-put-by-product-was-out-of-reach.md) | Lost data |
| [A product whose last copy could not be read was not reported as missing](an-unreadable-last-copy-was-not-missing.md) | Lost data |
| [A refusal's advice removed a last copy](advice-removed-a-last-copy.md) | Lost data |
| [A remembered sum vouched for a bad copy](a-remembered-sum-vouched-for-a-bad-copy.md) | Lost data |
| [A repair served parts that it had yet to check](repair-served-unchecked-parts.md) | Lost data |
| [A site gave up good pieces for a copy that it could not read](pieces-went-before-their-product-was-read-back.md) | Lost data |
| [A site that could not read a product kept its place](a-bad-disk-kept-its-place.md) | Lost data |
| [A site that was alone said that it was ready](ready-with-one-copy.md) | Lost data |
| [A site was ready before it knew of a new product](ready-before-the-third-copy.md) | Lost data |
| [A site was ready on a new disk that could not read its products](a-first-copy-was-not-read-back.md) | Lost data |
| [A site was ready while most of its products were corrupt](a-site-was-ready-with-corrupt-products.md) | Lost data |
| [A site was ready with a copy that it could not read](a-mended-copy-was-not-read-back.md) | Lost data |
| [A stand-in's bad copy was not mended](a-stand-ins-bad-copy-was-not-mended.md) | Lost data |
| [Each lost message held up all repairs](one-product-at-a-time.md) | Lost data |
| [Every site was ready while products had one copy](a-stand-in-was-ready-beside-a-cut.md) | Lost data |
| [Fragments at stations were never gathered](fragments-scattered-over-stations.md) | Lost data |
| [Half of all products had no third copy](a-third-copy-that-nobody-asked-for.md) | Lost data |
| [Lost products waited behind admitted jobs](lost-products-behind-admitted-jobs.md) | Lost data |
| [Lost products waited behind new jobs](lost-products-behind-new-jobs.md) | Lost data |
| [Products were deleted for a bad read](deleted-on-a-bad-read.md) | Lost data |
| [The first old disk to return destroyed the product on the second](first-old-disk-destroyed-a-product.md) | Lost data |
| [A copy that another site had prompted was not counted as fetched](a-prompted-copy-was-not-counted.md) | Other broken promise |
| [A delivery waited because its site was blamed for another job](delivery-waited-for-a-doubt.md) | Other broken promise |
| [A download that ended early kept its part](a-download-that-ended-early-kept-its-part.md) | Other broken promise |
| [A download that one site fetched from another ignored the line](download-ignored-the-line.md) | Other broken promise |
| [A fetched copy of a product is stored however long it has lain unread (open)](a-fetched-copy-lay-unread.md) | Other broken promise |
| [A job failed because its two product sites did not hear the station that had its product](product-sites-did-not-hear-a-station.md) | Other broken promise |
| [A lost product kept its sites unready](a-lost-product-kept-sites-unready.md) | Other broken promise |
| [A lost product was taken for a slow one until after the deadline](lost-product-taken-for-slow.md) | Other broken promise |
| [A lost site's products waited twice for their slots, and overtook each other](lone-copies-waited-twice-and-overtook-each-other.md) | Other broken promise |
| [A site that had just woken logged a preview that was gone](previewed-after-a-pause.md) | Other broken promise |
| [A stand-in kept its unfinished copies](a-stand-in-kept-its-unfinished-copies.md) | Other broken promise |
| [Copies made during an outage stayed for ever](surplus-products-stayed.md) | Other broken promise |
| [Copies took the room of an admitted job](copies-took-the-room-of-an-admitted-job.md) | Other broken promise |
| [Jobs failed because one product site sent heartbeats but took no job data](product-site-took-no-job-data.md) | Other broken promise |
| [Jobs failed because their products landed on a station that could send no job data](product-stranded-at-its-station.md) | Other broken promise |
| [Jobs for next week stopped the repair of copies](jobs-for-next-week-stopped-the-repair-of-copies.md) | Other broken promise |
| [Lone products waited half an hour for slots](lone-products-waited-half-an-hour-for-slots.md) | Other broken promise |
| [Lost messages kept a product single](lost-messages-kept-a-product-single.md) | Other broken promise |
| [No new capture for a stranded product](no-new-capture-for-a-stranded-product.md) | Other broken promise |
| [One station that could not read its pieces failed jobs](a-station-could-not-read-a-product.md) | Other broken promise |
| [Products were forwarded again to sites that had them](products-were-forwarded-to-their-holders.md) | Other broken promise |
| [Repeats of small products choked a slow network, and a job failed](repeats-choked-a-slow-network.md) | Other broken promise |
| [A request that came twice took a second turn on a line](a-repeated-request-took-a-second-turn.md) | Wrong answer |
| [Every site was ready while a second copy had room nowhere](ready-with-no-room-for-a-second-copy.md) | Wrong answer |

## Retries and the API

| bug | harm |
|---|---|
| [A stalled download spoiled a product that another had verified](two-downloads-shared-a-file.md) | Lost data |
| [A full disk spoilt a download for good](a-full-disk-spoilt-a-download-for-good.md) | Other broken promise |
| [A paced job was refused because its source was held back](a-paced-reader-overtook-its-source.md) | Other broken promise |
| [A paced reader was refused while its source was under way](a-paced-reader-was-refused-before-its-source-ended.md) | Other broken promise |
| [A proxy held back the stream of changes](nginx-held-back-the-changes.md) | Other broken promise |
| [A refusal to one client of a job restarted the time of another](a-second-client-restarted-the-time.md) | Other broken promise |
| [After a read error, jobs failed or were late for want of another try](tries-that-were-not-made.md) | Other broken promise |
| [Ground control that was behind delivered nothing](confirmations-were-never-fresh.md) | Other broken promise |
| [Half an event ended a client's stream of changes](half-an-event-ended-the-stream.md) | Other broken promise |
| [Links were plain HTTP behind a proxy that ends TLS](links-behind-a-tls-proxy.md) | Other broken promise |
| [One analyst's dry runs stopped all others](one-analysts-dry-runs-stopped-all-others.md) | Other broken promise |
| [One huge job ended the submission of all later ones](one-huge-job-ended-a-submission.md) | Other broken promise |
| [One job's lost history ended a whole batch that accepted offers](a-lost-history-ended-a-batch.md) | Other broken promise |
| [Paced batches, and batches that accept offers, gave up jobs that would have fitted](batches-gave-jobs-up.md) | Other broken promise |
| [STAPI answered 500 for the last date there is](stapi-failed-at-the-last-date.md) | Other broken promise |
| [Some 503 had no `Retry-After`](some-503-had-no-retry-after.md) | Other broken promise |
| [The bound shut jobs out of a calm cluster](the-bound-shut-jobs-out-of-a-calm-cluster.md) | Other broken promise |
| [The client misread answers](the-client-misread-answers.md) | Other broken promise |
| [The pool of a run forgot an order's first try](the-pool-forgot-a-first-try.md) | Other broken promise |
| [Too many signs of life](too-many-signs-of-life.md) | Other broken promise |
| [Two needless 503s in an overload](two-needless-503s.md) | Other broken promise |
| [Two paced files of one analyst gave jobs up for each other's quota](two-paced-files-gave-jobs-up.md) | Other broken promise |
| [Unread streams of changes took gigabytes](unread-streams-took-gigabytes.md) | Other broken promise |
| [A client that ignored `Retry-After` delayed everybody](turning-away-took-the-processor.md) | Security hole, crash or hang |
| [A lack of files crashed a site](a-lack-of-files-crashed-a-site.md) | Security hole, crash or hang |
| [A mosaic with a parameter named `missing` got 500](a-mosaics-parameter-got-500.md) | Security hole, crash or hang |
| [A start without a date in UTC got 500](an-odd-start-got-500.md) | Security hole, crash or hang |
| [An acknowledgement was counted twice](an-acknowledgement-counted-twice.md) | Security hole, crash or hang |
| [An old ETag crashed each leader in turn](an-old-etag-crashed-the-leader.md) | Security hole, crash or hang |
| [Batches stopped the desk's orders](batches-stopped-the-desks-orders.md) | Security hole, crash or hang |
| [Idle connections used up a site's files](idle-connections-used-up-files.md) | Security hole, crash or hang |
| [NumPy's numbers crashed the client](numpys-numbers-crashed-the-client.md) | Security hole, crash or hang |
| [Unconfirmed tries kept their turns](unconfirmed-tries-kept-their-turns.md) | Security hole, crash or hang |
| [A STAPI order was captured after its dates, and was reported as completed](stapi-captured-after-its-dates.md) | Wrong answer |
| [A cancellation was carried out after its try was over](a-cancellation-outlived-its-try.md) | Wrong answer |
| [A confirmation of another request](confirmation-of-another-request.md) | Wrong answer |
| [A confirmation whose body was held up made its change late](a-stalled-confirmation-made-a-late-change.md) | Wrong answer |
| [A first submission was called a repeat](a-first-submission-was-called-a-repeat.md) | Wrong answer |
| [A host that an upgrade had missed made commands blame the URL](a-missed-host-made-commands-blame-the-url.md) | Wrong answer |
| [A job in a batch started later than it had asked](a-batch-counted-from-each-turn.md) | Wrong answer |
| [A job started before its first try, after the whole host had been frozen](a-job-started-early-after-its-host-had-frozen.md) | Wrong answer |
| [A job that was sent again started late](a-resent-job-started-late.md) | Wrong answer |
| [A job that was turned away starts before its first try](a-job-starts-before-its-first-try.md) | Wrong answer |
| [A job with other baselines passed for a repeat](other-baseline-boxes-passed-for-a-repeat.md) | Wrong answer |
| [A repeat was called invalid once the fleet had changed](a-repeat-was-called-invalid.md) | Wrong answer |
| [A request that offered HTTP/2 lost its body](offer-of-http-2-lost-the-body.md) | Wrong answer |
| [A site that had been paused refused a resent job](a-paused-site-refused-a-resent-job.md) | Wrong answer |
| [A stream that had not caught up ended properly](a-stream-that-had-not-caught-up-ended-properly.md) | Wrong answer |
| [A waking site carried out tries that had been given up](given-up-tries-carried-out.md) | Wrong answer |
| [An abandoned change was made behind a proxy](our-clients-abandoned-change-was-made.md) | Wrong answer |
| [An analyst's cursor was refused after a restore](analyst-s-cursor-was-refused.md) | Wrong answer |
| [An answer that was cut short looked whole](short-answers-looked-whole.md) | Wrong answer |
| [Another job under the same key reset a job's start](another-job-under-the-key-reset-a-jobs-start.md) | Wrong answer |
| [Lists stopped at their limit without a word](lists-stopped-without-a-word.md) | Wrong answer |
| [Previews that had just gone were an empty list](previews-that-had-just-gone-were-an-empty-list.md) | Wrong answer |
| [The clients guessed](clients-guessed.md) | Wrong answer |
| [`admission_held_up` named jobs that had never waited](first-tries-guessed.md) | Wrong answer |

## Schedules and outages

| bug | harm |
|---|---|
| [A plan used a contact that opened during a planned outage](contact-opened-in-an-outage.md) | Other broken promise |
| [Denials that were over counted against the limit](past-denials-counted.md) | Other broken promise |
| [Jobs for days ahead asked for a plan every five minutes](jobs-for-days-ahead-asked-every-five-minutes.md) | Other broken promise |
| [A forecast with a vanishing step crashed planners](forecast-with-vanishing-cells.md) | Security hole, crash or hang |
| [Nodes read the user's own GRIB file](the-weather-was-the-users-file.md) | Security hole, crash or hang |
| [A follower of the schedules missed passes](a-follower-missed-passes.md) | Wrong answer |
| [A forecast that was all in the past replaced a good one](a-past-forecast-was-taken.md) | Wrong answer |
| [A job was admitted on a pass that its station had dropped](a-withdrawn-denial-left-a-dead-pass.md) | Wrong answer |
| [A refusal for planned outages did not name them](outage-refusal.md) | Wrong answer |
| [A repeat of the last outage](repeat-of-the-last-outage.md) | Wrong answer |
| [A station that had lost its disk took denied passes](an-empty-station-took-denied-passes.md) | Wrong answer |
| [Forecasts were misread, or refused for a false reason](forecasts-were-misread.md) | Wrong answer |

## Security

| bug | harm |
|---|---|
| [A new first token voided a cluster's saved pieces](new-token-voided-saved-pieces.md) | Lost data |
| [Made-up pieces changed a product that was delivered before](made-up-pieces-changed-a-product.md) | Lost data |
| [A certificate that no client accepts was taken](a-certificate-that-no-client-accepts-was-taken.md) | Other broken promise |
| [A new first token ended every link](new-token-ended-every-link.md) | Other broken promise |
| [No quota counted a job's own size](no-quota-counted-a-jobs-own-size.md) | Other broken promise |
| [The sign-outs of a token stay in the records after the token has gone](sign-outs-outlive-their-token.md) | Other broken promise |
| [A control bundle could be replayed after a restart](control-bundle-replayed-after-restart.md) | Security hole, crash or hang |
| [A first token that had been replaced could still sign warrants, seals and marks](replaced-token-still-signed.md) | Security hole, crash or hang |
| [A flood of TLS handshakes deposed the leader](handshakes-deposed-the-leader.md) | Security hole, crash or hang |
| [A flood with an operator's token delayed every other client](an-operators-flood-delayed-everybody.md) | Security hole, crash or hang |
| [A link's download outlived its token](a-link-outlived-its-token.md) | Security hole, crash or hang |
| [A plain station was believed in any name](stations-believed-in-any-name.md) | Security hole, crash or hang |
| [A revoked token got the rest of its download](revoked-download-went-on.md) | Security hole, crash or hang |
| [A sign-out left its session valid](a-sign-out-left-its-session-valid.md) | Security hole, crash or hang |
| [A station named `ca` ended every start](a-station-named-ca.md) | Security hole, crash or hang |
| [An ended session was checked only on arrival](an-ended-session-was-checked-only-on-arrival.md) | Security hole, crash or hang |
| [An invalid job froze the site that read it](slow-suggestion.md) | Security hole, crash or hang |
| [An open console went on sending its token to whoever took the port](open-console-sent-its-token-to-strangers.md) | Security hole, crash or hang |
| [Handshakes went to callers who were about to give up](handshakes-went-to-those-who-had-given-up.md) | Security hole, crash or hang |
| [One bad message from a member did lasting harm](one-bad-message.md) | Security hole, crash or hang |
| [One dishonest member could use up another's memory, disk or time](members-were-not-rationed.md) | Security hole, crash or hang |
| [The environment's proxy got the operator's token](the-environments-proxy-got-the-token.md) | Security hole, crash or hang |
| [The first token went to whoever took a down site's port](first-token-sent-to-strangers.md) | Security hole, crash or hang |
| [The token of `endpoints.json` outlived its port](the-first-token-outlived-its-port.md) | Security hole, crash or hang |
| [With many tokens, each change cost megabytes, and a burst deposed the leader](all-tokens-were-one-value.md) | Security hole, crash or hang |
| [A new first token broke every analyst's cursor](a-new-first-token-broke-cursors.md) | Wrong answer |
| [A revocation whose answer was lost was reported as failed](lost-answer-to-a-revocation.md) | Wrong answer |
| [Valid links counted as a flood of handshakes](valid-links-counted-as-a-flood.md) | Wrong answer |

## The check and the tests

| bug | harm |
|---|---|
| [A copy that was set aside could excuse a late job](set-aside-excused-a-late-job.md) | Lost data |
| [The check passed records that break promise 2](check-missed-lost-copies.md) | Lost data |
| [A broken stream outlasts its partition, and the check does not know (open)](a-broken-stream-outlasts-its-partition.md) | Other broken promise |
| [A cut of some links was recorded as a whole partition](a-partial-cut-was-recorded-as-a-partition.md) | Other broken promise |
| [A host's stop began before its declared fault](a-hosts-stop-began-before-its-declared-fault.md) | Other broken promise |
| [A merge misordered events of one time](merge-misordered-events-of-one-time.md) | Other broken promise |
| [A simulated station that was busy for a moment lost a booked pass](a-busy-simulated-station-lost-a-booked-pass.md) | Other broken promise |
| [A station that was killed while it stood still was blamed for a missing copy](a-station-that-died-standing-had-no-excuse.md) | Other broken promise |
| [A test of Ctrl-C failed in a background shell](ctrl-c-test-in-a-background-shell.md) | Other broken promise |
| [A test passed only on a slow host](a-test-passed-only-on-a-slow-host.md) | Other broken promise |
| [Short hold-ups were no overrun in the simulation](short-hold-ups-were-no-overrun.md) | Other broken promise |
| [The check did not see that an erased satellite had forgotten a contact](the-check-missed-a-forgotten-contact.md) | Other broken promise |
| [The check excused any late fault by an overrun, and let a failure name any site](the-check-took-any-overrun-and-any-site-as-an-excuse.md) | Other broken promise |
| [The check excused any pass that an erased satellite missed](the-check-excused-any-missed-pass.md) | Other broken promise |
| [The check failed a run for another client's job, or for clients that started late](the-check-failed-other-and-late-clients.md) | Other broken promise |
| [The check missed a loss that came before the slot](check-missed-a-loss-before-the-slot.md) | Other broken promise |
| [The check missed the election after a partition](the-check-missed-the-election-after-a-partition.md) | Other broken promise |
| [The check missed three true causes](the-check-missed-true-causes.md) | Other broken promise |
| [The check overlooked the other side of a partition](the-check-overlooks-a-partitions-other-side.md) | Other broken promise |
| [The check rejected a real fault of a job that cloud had made late](check-rejected-a-fault-after-cloud.md) | Other broken promise |
| [The check rejected a true `orbit_changed` if the hardware came back](the-check-forgot-hardware-that-came-back.md) | Other broken promise |
| [The check took a difference of clocks for lost copies](the-check-took-clocks-for-lost-copies.md) | Other broken promise |
| [The fortnight recorded contacts that were not flown](the-fortnight-recorded-contacts-that-were-not-flown.md) | Other broken promise |
| [The pool's tests missed a lost discard, and hardly met its default policy](the-pools-tests-missed-a-lost-discard.md) | Other broken promise |
| [The record understated the room that a plan had booked](the-record-understated-booked-room.md) | Other broken promise |
| [The swarm followed a refit and a skewed clock only by half](the-swarm-modelled-two-changes-by-half.md) | Other broken promise |
| [The swarm played a fleet without keys](the-swarm-had-no-keys.md) | Other broken promise |
| [The swarm took a faster plan after an announced outage for a setback](an-improved-plan-broke-the-calm.md) | Other broken promise |
| [The swarm waived all of promise 5 in seeds with noise](noise-waived-promise-5.md) | Other broken promise |
| [Two seeds broke the bound on repairs](two-seeds-broke-the-bound-on-repairs.md) | Other broken promise |
| [Two tests raced their own fleets](tests-that-raced-their-fleets.md) | Other broken promise |
| [What the check still lets through (open)](what-the-check-still-lets-through.md) | Other broken promise |
| [`kept` was logged without a start, and the check counted an unreadable copy](kept-without-a-start.md) | Other broken promise |
| [Another fleet's contact plan crashed a test](a-wrong-fleets-plan-crashed-a-test.md) | Security hole, crash or hang |
| [The check slowed with each version](the-check-slowed-with-each-version.md) | Security hole, crash or hang |
| [A simulated shard lagged, and logged no overrun](a-simulated-shard-lagged-unlogged.md) | Wrong answer |
| [Any node could excuse a lost product](any-node-could-excuse-a-lost-product.md) | Wrong answer |
| [Excuses that were wider than their causes, and what a second reading found](wide-excuses.md) | Wrong answer |
| [One fault excused every setback, and a list of nodes excused a job](one-fault-excused-every-setback.md) | Wrong answer |
| [The check accepted the loss of what was never booked](excuses-for-what-was-never-booked.md) | Wrong answer |
| [The check believed any `kept`](the-check-believed-any-kept.md) | Wrong answer |
| [The check took a change that cost a job nothing as its excuse](the-check-took-any-change-as-an-excuse.md) | Wrong answer |
| [The check waited too long for a second copy](the-check-waited-too-long-for-a-copy.md) | Wrong answer |
| [The record left out abandoned work and downloads](the-record-left-out-energy-and-downloads.md) | Wrong answer |
| [The swarm took one commit for two](the-swarm-took-one-commit-for-two.md) | Wrong answer |
| [The swarm waived promise 5 in seeds with noise or lags](the-swarm-waived-promise-5.md) | Wrong answer |

## The console and reports

| bug | harm |
|---|---|
| [The console said what it did not know](the-console-said-what-it-did-not-know.md) |  |
| [A shape that was being drawn was shown near longitude 0](a-drawing-was-shown-at-longitude-0.md) | Other broken promise |
| [The job page misled](the-job-page-misled.md) | Other broken promise |
| [The pill said live while a plain station or a host was down](the-pill-said-live-with-a-station-or-host-down.md) | Other broken promise |
| [The same unexplained incidents were logged hundreds of times](unexplained-incidents-repeated.md) | Other broken promise |
| [A pause's reason could command a terminal, and two keys had no link](escape-codes-and-dots.md) | Security hole, crash or hang |
| [A corridor left the line that was drawn](a-corridor-left-the-line-that-was-drawn.md) | Wrong answer |
| [A job that can no longer be captured is said to be on time](a-doomed-job-is-said-to-be-on-time.md) | Wrong answer |
| [A job that took a detour had no setback in its record](a-detour-was-no-setback.md) | Wrong answer |
| [A shape that was let go beside the map was not quoted again](a-drag-that-left-the-map-never-ended.md) | Wrong answer |
| [A slow step counted as a wait for a processor](a-slow-step-was-a-wait-for-a-processor.md) | Wrong answer |
| [A spared product misled an open console about expiry](a-spared-product-misled-the-console.md) | Wrong answer |
| [A study of an export lost jobs that the fleet had admitted](an-export-lost-jobs.md) | Wrong answer |
| [A study of an export took its rate for up to 24 times too low](an-export-diluted-its-rate.md) | Wrong answer |
| [An analyst's console was live while a control site was down](analysts-console-missed-a-down-site.md) | Wrong answer |
| [An incident stayed open for good, and others lost their jobs](incidents-out-of-order.md) | Wrong answer |
| [An open console listed expired products as delivered](an-open-console-missed-expiry.md) | Wrong answer |
| [Bug: what was shown of things that are gone](what-was-shown-of-things-that-are-gone.md) | Wrong answer |
| [Built-in steps ignored what a fourth band measures](measures-mixed-up.md) | Wrong answer |
| [Messages and figures that were not true](false-statements-to-users.md) | Wrong answer |
| [Previews that had just gone were called missing](previews-went-while-the-sites-were-asked.md) | Wrong answer |
| [The console mislabelled orders and jobs](the-console-mislabelled-orders-and-jobs.md) | Wrong answer |
| [The console showed old figures as live, and an unread list as empty](the-console-called-old-figures-live.md) | Wrong answer |
| [The map placed orders that it had not quoted](the-map-placed-orders-that-were-not-quoted.md) | Wrong answer |
| [The map took an old order for a new one, and its own for another's](the-map-took-an-old-order-for-a-new-one.md) | Wrong answer |
| [The map took an old order for a try that had got no answer](an-old-order-passed-for-an-unanswered-try.md) | Wrong answer |
| [The sites that stopped last had no incident](sites-that-stopped-last-had-no-incident.md) | Wrong answer |
| [The status showed partial figures as whole, and the wrong nodes as down](the-status-showed-partial-figures-as-whole.md) | Wrong answer |
| [The trail blamed an order's owner](the-trail-blamed-an-orders-owner.md) | Wrong answer |
| [`--purchases` bought a station that `--base` had added](purchases-ignored-the-base.md) | Wrong answer |
| [`explain` counts the overrun of a plug-in as waiting](an-overrun-counted-as-waiting.md) | Wrong answer |
| [`explain` put time and steps in the wrong place](explained-wrongly.md) | Wrong answer |
| [`explain` said that a delivered order was never admitted](explain-denied-an-order.md) | Wrong answer |
| [`performance` gave the declared figures of a plug-in as observed](performance-echoed-the-fleet-file.md) | Wrong answer |
| [`status` said that nothing binds while the processors of the stations were full](use-left-out-the-stations.md) | Wrong answer |

## The object store and expiry

| bug | harm |
|---|---|
| [A change of stores left products behind](a-change-of-stores-left-products-behind.md) | Lost data |
| [A copy of a data folder deleted the original's products](a-copy-deleted-the-originals-objects.md) | Lost data |
| [A large object store was read too slowly to find damage](a-large-store-was-read-too-slowly.md) | Lost data |
| [A renewal of the mark erased a dispute](a-renewal-erased-a-dispute.md) | Lost data |
| [A restore during a change of stores asked only one of them](a-restore-asked-only-one-store.md) | Lost data |
| [A restored copy deleted the live fleet's products](objects-had-no-owner.md) | Lost data |
| [A resumed snapshot deleted at once, and a reboot stopped all deletions](a-resumed-snapshot-deleted-at-once.md) | Lost data |
| [A running copy won the new mark, and deleted the original's product](a-running-copy-won-the-new-mark.md) | Lost data |
| [A variable in the environment sent products to another server](the-environment-chose-the-store.md) | Lost data |
| [After a restart, the status did not name an old store that still had products](the-status-fell-silent-on-an-old-store.md) | Lost data |
| [An image of a machine passed for its original](an-image-passed-for-its-original.md) | Lost data |
| [An image on other machines emptied the bin of its original](an-image-emptied-its-originals-bin.md) | Lost data |
| [An object that a failed upload had left counted as a copy](spoilt-objects.md) | Lost data |
| [An old store was forgotten while it lacked its objects](an-old-store-was-forgotten-while-it-lacked-objects.md) | Lost data |
| [Failed reads and deletions raised no alert, and held up all the rest](the-stores-failures-had-no-owner.md) | Lost data |
| [Nothing noticed that the object store had lost a product](lost-objects-went-unnoticed.md) | Lost data |
| [Sites with new disks forgot an old store that lacked its objects](new-disks-forgot-an-old-store.md) | Lost data |
| [A download from a slow object store starved itself](a-download-starved-itself.md) | Other broken promise |
| [A product expired before its delivery was logged](a-product-expired-before-its-delivery-was-logged.md) | Other broken promise |
| [A restarted site took back a removed product](a-restarted-site-took-back-a-removed-product.md) | Other broken promise |
| [An accent in a comment hid the object store's keys](an-accent-hid-the-stores-keys.md) | Other broken promise |
| [Any 404 from the store counted as a deletion or a loss](any-404-meant-absent.md) | Other broken promise |
| [Expiry was up to eight hours late](expiry-followed-the-archive.md) | Other broken promise |
| [One site without the records stopped expiry and archiving](one-site-without-records-stopped-expiry.md) | Other broken promise |
| [The pool's deletions had no entry, and so no site noticed them](cells-left-the-audit-trail.md) | Other broken promise |
| [The pool's discards pushed people's entries out of the audit trail](the-pool-pushed-people-out-of-the-trail.md) | Other broken promise |
| [`--since` failed for a removed product](since-failed-for-a-removed-product.md) | Other broken promise |
| [A damaged copy kept a site unready although the store had the product](a-damaged-copy-beside-the-store.md) | Security hole, crash or hang |
| [A new catalogue flooded the object store](a-new-catalogue-flooded-the-store.md) | Security hole, crash or hang |
| [A replaced site never got its share over a modest link to the object store](slow-reads-from-the-store-never-ended.md) | Security hole, crash or hang |
| [A reader that the object store held up failed for an unknown cause](a-reader-did-not-name-the-store.md) | Wrong answer |
| [A wrong object was served as the product](a-wrong-object-was-served.md) | Wrong answer |
| [The changes called a deleted product expired](a-deleted-product-was-called-expired.md) | Wrong answer |
| [The last site to get the store called sound products lost](the-last-site-called-stored-products-lost.md) | Wrong answer |
