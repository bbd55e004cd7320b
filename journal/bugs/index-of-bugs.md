# Every bug, by what it could do

[What they taught](README.md) is the page to read first.

## Lost data

| | |
|---|---|
| [the replacement of a lost copy was forgotten, or refused](a-lost-copy-was-forgotten-or-refused.md) | |
| [a product that was left out of one backup stayed out of every increment](a-product-that-was-left-out-stayed-out.md) | |
| [a site was ready while most of its products were corrupt](a-site-was-ready-with-corrupt-products.md) | |
| [a backup dropped the captures of a job that had just expired](a-backup-dropped-an-expired-jobs-captures.md) | |
| [a holder that heard nothing waited 75 minutes](a-holder-waited-75-minutes.md) | |
| [a leader whose clock jumped ahead deleted outages and denials](a-jump-ahead-deleted-outages.md) | |
| [a restored cluster expired every new product](a-restored-clusters-clock-was-behind-its-expiry.md) | |
| [a salvage kept to the store of the first fleet file](a-salvage-kept-to-the-first-store.md) | |
| [a product whose last copy could not be read was not reported as missing](an-unreadable-last-copy-was-not-missing.md) | |
| [a lower `product_copies` deleted a stand-in's copy](fewer-copies-deleted-a-stand-ins.md) | |
| [a site was ready before it knew of a new product](ready-before-the-third-copy.md) | |
| [`--reuse` ignored the folders that an increment rests on](reuse-ignored-an-increments-earlier-folders.md) | |
| [a stand-in's bad copy was not mended](a-stand-ins-bad-copy-was-not-mended.md) | |
| [a silent node retired with the only copy](a-silent-node-retired-with-the-only-copy.md) | |
| [every site was ready while products had one copy](a-stand-in-was-ready-beside-a-cut.md) | |
| [half of all products had no third copy](a-third-copy-that-nobody-asked-for.md) | |
| [a delivery was written for a shard that had been replaced](an-ending-was-undone.md) | |
| [an increment was called verified although it could not be restored](an-increment-on-nothing.md) | |
| [bookings crowded out the replacement of a lost copy](bookings-crowded-out-a-lost-copy.md) | |
| [fragments at stations were never gathered](fragments-scattered-over-stations.md) | |
| [nothing noticed that the object store had lost a product](lost-objects-went-unnoticed.md) | |
| [a new first token voided a cluster's saved pieces](new-token-voided-saved-pieces.md) | |
| [no room was kept for a salvage](no-room-for-a-salvage.md) | |
| [a restored copy deleted the live fleet's products](objects-had-no-owner.md) | |
| [a copy of a data folder deleted the original's products](a-copy-deleted-the-originals-objects.md) | |
| [a restore and an accepted loss did not know what the store had](recovery-never-asked-the-store.md) | |
| [a restore expired new products by an earlier era's horizon](restore-expired-a-later-era.md) | |
| [a restore forgot orders, and revived what had been cancelled or forbidden](restore-undid-the-desk.md) | |
| [a variable in the environment sent products to another server](the-environment-chose-the-store.md) | |
| [failed reads and deletions raised no alert, and held up all the rest](the-stores-failures-had-no-owner.md) | |
| [repairs crowded out a lone piece](repairs-crowded-out-a-lone-piece.md) | they filled its holder's links for hours |
| [spoilt objects](spoilt-objects.md) | what a failed upload had left counted as a copy |
| [restores and upgrades trusted too much](restores-and-upgrades-trusted-too-much.md) | what a second look at eras and migrations found |
| [scattered fragments](scattered-fragments.md) | nobody gathered the parts of a grown piece |
| [a bad disk kept its place](a-bad-disk-kept-its-place.md) | no third site copied the product |
| [a restore left the disks behind](restore-left-the-disks-behind.md) | it trusted logs that were never synced |
| [a failed sync counted after a restart](failed-sync-counted-after-a-restart.md) | a job was delivered with one durable copy |
| [an odd file in the archive of logs](odd-file-in-the-archive.md) | it ended the launcher |
| [no restart after the logs were deleted](no-restart-after-logs-were-deleted.md) | nor after the meters or the clock's file |
| [a repair served unchecked parts](repair-served-unchecked-parts.md) | a made-up piece went to clients until the copy had been summed |
| [a made-up part outlasted its repair](a-made-up-part-outlasted-its-repair.md) | a salvage made it a checked part, and two sites fetched it from each other |
| [made-up pieces changed a product](made-up-pieces-changed-a-product.md) | a site took loose pieces for a delivered product without summing them |
| [nothing vouched for a segment](nothing-vouched-for-a-segment.md) | another cluster's archive was served and spread, from a folder that named no cluster |
| [an older summary passed any vote](older-summary-passed-any-vote.md) | at an accepted loss, another fleet's archive counted if an earlier version had written either |
| [foreign segments outlasted their check](foreign-segments-outlasted-their-check.md) | an empty one hid a real job, and later ones came back at an accepted loss |
| [foreign records won a recovery](foreign-records-won-a-recovery.md) | the newest log was elected, whichever cluster had written it |
| [advice removed a last copy](advice-removed-a-last-copy.md) | a refused `accept-loss` did not say to bring the fleet's own folder back |
| [advice replaced two sites at once](advice-replaced-two-sites-at-once.md) | it did not say to wait for `/readyz` between two old folders |
| [a true log was called foreign](a-true-log-was-called-foreign.md) | after an upgrade, the alarm said to remove the only copy of a job |
| [a host took another cluster's folder](host-took-another-clusters-folder.md) | its archive replaced the real one, and delivered jobs answered 404 |
| [new bundles changed the clock](new-bundles-changed-the-clock.md) | after the old ones were lost, mission time stood still or jumped |
| [swapped sites started empty](swapped-sites-started-empty.md) | each beside the other's folder, so that their products were called lost |
| [one old folder undid a restore](one-old-folder-undid-a-restore.md) | its records won at all sites, and dropped tokens worked again |
| [a lost copy waited for the job records](a-lost-copy-waited-for-the-records.md) | one erased disk took both a copy and the quorum |
| [a new site had only one name](a-new-site-had-only-one-name.md) | it refused every start once that file was lost |
| [an image of a machine passed for its original](an-image-passed-for-its-original.md) | and new disks everywhere passed for a copy |
| [a site disowned its new folder](a-site-disowned-its-new-folder.md) | a full disk took its empty database, but not its name |
| [a refusal condemned live folders](refusal-condemned-live-folders.md) | if the bundles of a restored cluster were lost, each host said to move its folder aside |
| [a copy that was set aside excused a late job](set-aside-excused-a-late-job.md) | the check still counted its node as a holder |
| [the coasts were mapped](coasts-were-mapped.md) | damage to their cache changed products, or killed nodes |
| [a disk's errors were crashes](disk-errors-were-crashes.md) | a full disk, or a mapped file that was cut short, was taken for a bug |
| [hidden pieces overfilled a store](hidden-pieces-overfilled-a-store.md) | they came back after others had taken their room |
| [a reader kept the old log](a-reader-kept-the-old-log.md) | a disk opened without writing its last commit again |
| [ready with one copy](ready-with-one-copy.md) | a site that heard no other said that it was ready |
| [restore dropped a job for an earlier one](restore-dropped-a-job-for-an-earlier-one.md) | the logs of an earlier lost fleet cost a delivered job its product |
| [a corrupt product found late](corrupt-product-found-late.md) | in a large archive it could wait for days |
| [one product at a time](one-product-at-a-time.md) | each lost message held up the repair of all other products |
| [no copy over a slow network](no-copy-over-a-slow-network.md) | heartbeats waited behind a product, so its fetch was cancelled |
| [lost products behind new jobs](lost-products-behind-new-jobs.md) | an erased site waited for hours while the lines were busy |
| [lost products behind admitted jobs](lost-products-behind-admitted-jobs.md) | the lines were booked for hours before the site was lost |
| [deleted on a bad read](deleted-on-a-bad-read.md) | read errors, one wrong part or a wrong checksum destroyed products |
| [the clearest capture had one holder](clearest-capture-had-one-holder.md) | a job that could settle lost its best, and deleted the rest |
| [a saved capture that was never used](saved-capture-never-used.md) | an attempt that was back was revived only to win time |
| [check missed lost copies](check-missed-lost-copies.md) | four holes and two excuses in the check of promise 2 |
| [no spare beside a station](no-spare-beside-a-station.md) | no spare was made without a leader if one holder was a station |
| [spares crowded out spares](spares-crowded-out-spares.md) | without a leader the copies doubled every 75 minutes, until a lone piece found no room |
| [relays were not told](relays-were-not-told.md) | a piece stayed alone on a relay though its origin's loss was known |
| [saved counted a lost copy](saved-counted-a-lost-copy.md) | `saved` counted a copy on a node that had failed |
| [old disks raised no alarm](old-disks-raised-no-alarm.md) | sites on old disks forgot jobs with no alarm; who can tell, and when nobody can |
| [old disk won after a loss](old-disk-won-after-a-loss.md) | an old disk that came back after `accept-loss` undid later jobs |
| [deposed leader deleted data](deposed-leader-deleted-data.md) | orders that follow from no write had no fence |
| [one control site](one-control-site.md) | a job was acknowledged on one disk |
| [files written over](files-written-over.md) | `demo`, `up` and others replaced or deleted files that were not theirs |
| [a job failed while its product waited after a detour](detour-to-a-silent-station.md) | every silent station may have the product, whatever the plan says |
| [a product deleted after a long outage](product-deleted-after-an-outage.md) | a new leader gave jobs up before it had heard from any station |
| [emptied cluster file](emptied-cluster-file.md) | a restore that was killed left the operator's `cluster.toml` empty |
| [read errors in a salvage](read-errors-in-a-salvage.md) | a few failed reads in a hundred passed for damage, and cost products |
| [read errors lost the records](read-errors-lost-the-records.md) | the sites made lasting damage out of errors that passed |
| [one wrong read deleted a piece](one-wrong-read-deleted-a-piece.md) | it is read three more times first |
| [a clock ahead expired pieces](a-clock-ahead-expired-pieces.md) | a satellite counts only the time that it has seen pass |
| [download overwrote a STAC search](download-overwrote-a-stac-search.md) | only Overfly's own items are replaced |
| [two downloads shared a file](two-downloads-shared-a-file.md) | the partial file is locked |
| [passing errors emptied the event logs](passing-errors-emptied-event-logs.md) | a restore did not read the logs that were set aside |
| [no restore without the bundles](no-restore-without-the-bundles.md) | a new cluster's clock was behind the backup's, and no command would set it |
| [a second loss revived a forgotten product](second-loss-revived-a-forgotten-product.md) | it was given to the key's later job, and replaced that one's own |
| [a later loss kept the wrong segments](each-loss-was-judged-apart.md) | an old disk outvoted newer records, and one key was archived twice |
| [another fleet's loss outvoted the archive](a-foreign-loss-outvoted-the-archive.md) | the disk that knew of the latest loss was believed, whosever it was |
| [the first old disk to return destroyed a product](first-old-disk-destroyed-a-product.md) | a product that made way for another of its key was deleted |
| [a product that was put by could not be reclaimed](a-put-by-product-was-out-of-reach.md) | after one failed read, or once a second had been put by |
| [a mended copy was not read back](a-mended-copy-was-not-read-back.md) | its site was ready though it could not read it |
| [a first copy was not read back](a-first-copy-was-not-read-back.md) | a site was ready on a new disk that could not read its products |
| [pieces went before their product was read back](pieces-went-before-their-product-was-read-back.md) | they stay now |
| [a site was ready without reading its archive](a-site-was-ready-without-reading-its-archive.md) | it read the segments while it still counted none |
| [a station that was cut off expired data](a-cut-off-station-expired-data.md) | nobody had confirmed its clock |

## Wrong answers

| | |
|---|---|
| [a grey clearing was taken for haze, and never marked](a-grey-clearing-was-taken-for-haze.md) | |
| [a piece that was written late outlasted its job](a-late-piece-outlasted-its-job.md) | |
| [a later orbit kept a move from being put off](a-later-orbit-kept-a-move-from-being-put-off.md) | |
| [a new leader put off a move that its satellite had heard of](a-new-leader-put-off-a-move-that-was-heard.md) | |
| [a request that came twice took a second turn on a line](a-repeated-request-took-a-second-turn.md) | |
| [a plan that broke while no site led named no site](a-break-without-a-leader-named-no-site.md) | |
| [a closed line lost its corridor](a-closed-line-lost-its-corridor.md) | |
| [an outage that was in doubt named untouched jobs](a-doubtful-outage-named-jobs.md) | |
| [a clock that was a little ahead expired products early](a-fast-clock-expired-products-early.md) | |
| [new orbits of a leaving satellite were dropped](a-leavers-new-orbits-were-dropped.md) | |
| [a lost piece passed for a late one](a-lost-piece-passed-for-a-late-one.md) | |
| [a window that took in a minute of the next dawn lost its last light](a-minute-of-dawn-cost-the-last-light.md) | |
| [a mirrored area passed for the same ground](a-mirrored-area-passed-for-the-same.md) | |
| [a healthy leader doubted its own admissions](a-plain-station-put-admissions-in-doubt.md) | |
| [a restore guessed that the fleet file was unchanged](a-restore-guessed-the-fleet-file.md) | |
| [a stop gave `ipn:` numbers out again](a-stop-gave-ipn-numbers-out-again.md) | |
| [a stop's hardware waited for the last announced change](a-stops-hardware-waited.md) | |
| [an analyst's console was live while a control site was down](analysts-console-missed-a-down-site.md) | |
| [another job under the same key reset a job's start](another-job-under-the-key-reset-a-jobs-start.md) | |
| [gaps in a scene showed change](gaps-in-a-scene-showed-change.md) | |
| [jobs were refused after a stop with stale elements](jobs-were-refused-after-a-stop.md) | |
| [joining a team hid one's earlier products](joining-a-team-hid-earlier-products.md) | |
| [an order's `--not-before` began again for each part that had waited](not-before-began-again-for-each-part.md) | |
| [a restored order was delivered though its job had failed](order-delivered-without-a-product.md) | |
| [a product's platform lost its title in a restore](platform-lost-its-title.md) | |
| [`backup --reuse` carried a deleted product into every later backup](reuse-kept-deleted-products.md) | |
| [silent sites vouched for a wrong clock](silent-sites-vouched-for-a-wrong-clock.md) | |
| [schedules went by stale orbits just after a restore](stale-schedules-after-a-restore.md) | |
| [two broken links look like an outage](two-broken-links-look-like-an-outage.md) | |
| [two fleets gave their messages the same `webhook-id`](two-fleets-shared-a-webhook-id.md) | |
| [in winter, an area started before most of it had daylight](winter-area-started-too-soon.md) | |
| [a wrong clock failed plug-ins, expired pieces, and dated backups, the trail and links](wrong-clocks-decided-and-dated.md) | |
| [a piece that was written too late is held after a restart](a-late-piece-is-held-after-a-restart.md) | |
| [a site that had been paused refused a resent job](a-paused-site-refused-a-resent-job.md) | |
| [an open console listed expired products as delivered](an-open-console-missed-expiry.md) | |
| [`change` marks wrong pixels after a cloudy mosaic or thin haze](change-marks-pixels-after-a-mosaic-or-thin-haze.md) | |
| [a station took denied passes that new orbits had added](new-orbits-brought-denied-passes.md) | |
| [parts with one box were taken for the same ground](parts-with-one-box-were-taken-for-the-same-ground.md) | |
| [going back from a refused stop stranded the satellites](refused-stop-stranded-satellites.md) | |
| [a stop's hardware waits for an announced change](stops-hardware-waits.md) | |
| [the check believed any `kept`](the-check-believed-any-kept.md) | |
| [valid links counted as a flood of handshakes](valid-links-counted-as-a-flood.md) | |
| [a failed contact counted against a piece's earlier hops](a-detour-blamed-its-earlier-hops.md) | |
| [a late command was put down to its satellite](a-late-command-blamed-its-satellite.md) | |
| [a simulated shard lagged, and logged no overrun](a-simulated-shard-lagged-unlogged.md) | |
| [the swarm took one commit for two](the-swarm-took-one-commit-for-two.md) | |
| [a backup's audit trail told of changes that the backup lacked](a-backups-trail-was-ahead-of-it.md) | |
| [a cancellation was carried out after its try was over](a-cancellation-outlived-its-try.md) | |
| [an order that had been cancelled went on after a restore](a-cancelled-order-went-on-after-a-restore.md) | |
| [a change of the fleet file between starts was not in the audit trail](a-changed-fleet-file-was-not-in-the-trail.md) | |
| [the order desk acted on a clock that had just stepped ahead](a-desk-acted-on-a-clock-that-had-just-stepped.md) | |
| [a dry run passed over its schedule](a-dry-run-passed-over-its-schedule.md) | |
| [a follower of the schedules missed passes](a-follower-missed-passes.md) | |
| [a guessed wait was stated as a fact](a-guessed-wait-was-stated-as-a-fact.md) | |
| [an earlier look was judged by the present job's terms](a-look-was-judged-by-the-present-job.md) | |
| [a misspelt recipe found no products](a-misspelt-recipe-found-no-products.md) | |
| [a large move waited for a pass that was denied](a-move-waited-for-a-denied-pass.md) | |
| [a narrow change between two captures of one job was a hole](a-narrow-change-between-two-captures-was-a-hole.md) | |
| [a new leader took a restart on a new host for a first start](a-new-leader-forgot-who-had-run.md) | |
| [a forecast that was all in the past replaced a good one](a-past-forecast-was-taken.md) | |
| [a job that was sent again started late](a-resent-job-started-late.md) | |
| [a confirmation whose body was held up made its change late](a-stalled-confirmation-made-a-late-change.md) | |
| [a stop forgot the names of retired nodes](a-stop-forgot-retired-names.md) | |
| [a stop went unnoticed, and old hardware overrode its file](a-stop-went-unnoticed.md) | |
| [a job was admitted on a pass that its station had dropped](a-withdrawn-denial-left-a-dead-pass.md) | |
| [a site that woke from a pause blamed every site](a-woken-site-blamed-every-site.md) | |
| [a station that had lost its disk took denied passes](an-empty-station-took-denied-passes.md) | |
| [an open contact ran on after new orbits had ended it](an-open-contact-outlasted-its-orbit.md) | |
| [an order was taken for a window that was too far off](an-order-was-taken-for-a-window-too-far-off.md) | |
| [an overrun needed no proof](an-overrun-needed-no-proof.md) | |
| [any node could excuse a lost product](any-node-could-excuse-a-lost-product.md) | |
| [the check accepted the loss of what was never booked](excuses-for-what-was-never-booked.md) | |
| [`explain` said that a delivered order was never admitted](explain-denied-an-order.md) | |
| [the route of a piece that was only late was blamed](late-pieces-blamed-their-routes.md) | |
| [lost messages were no fault](lost-messages-were-no-fault.md) | |
| [one fault excused every setback, and a list of nodes excused a job](one-fault-excused-every-setback.md) | |
| [an overrun was logged with nothing measured](overruns-with-nothing-measured.md) | |
| [short delays added up, and no overrun was logged](short-delays-added-up-unlogged.md) | |
| [the check waited too long for a second copy](the-check-waited-too-long-for-a-copy.md) | |
| [the console showed old figures as live, and an unread list as empty](the-console-called-old-figures-live.md) | |
| [the record left out abandoned work and downloads](the-record-left-out-energy-and-downloads.md) | |
| [the swarm waived promise 5 in seeds with noise or lags](the-swarm-waived-promise-5.md) | |
| [a stated scale hid Sentinel-2's offset](a-scale-hid-the-offset.md) | |
| [KML's data fields were read as shapes](kml-data-fields-were-shapes.md) | |
| [a repeated fleet file undid fresh orbits](a-repeated-fleet-file-undid-fresh-orbits.md) | |
| [a stop after the upgrade lost fresh orbits](a-stop-after-the-upgrade-lost-fresh-orbits.md) | |
| [a change of hardware that a stop had ended came back](an-ended-refit-came-back.md) | |
| [giving a node up left no trail](giving-a-node-up-left-no-trail.md) | |
| [lost terminals got new contacts](lost-terminals-got-new-contacts.md) | |
| [every site was ready while a second copy had room nowhere](ready-with-no-room-for-a-second-copy.md) | |
| [a job in a batch started later than it had asked](a-batch-counted-from-each-turn.md) | |
| [a burn that was called off was flown](a-cancelled-burn-was-flown.md) | |
| [a damaged index hid products](a-damaged-index-hid-products.md) | |
| [the changes called a deleted product expired](a-deleted-product-was-called-expired.md) | |
| [one failed read dropped a manoeuvre](a-failed-read-dropped-a-manoeuvre.md) | |
| [a first submission was called a repeat](a-first-submission-was-called-a-repeat.md) | |
| [a late repeat of a STAPI order was called invalid](a-late-stapi-repeat-was-invalid.md) | |
| [a long wait was blamed on the processors](a-long-wait-was-blamed-on-processors.md) | |
| [a part failed while its job was delivered](a-part-failed-while-its-job-was-delivered.md) | |
| [a polygon lost its pole](a-polygon-lost-its-pole.md) | |
| [a refresh erased a planned burn](a-refresh-erased-a-burn.md) | |
| [a scene in Web Mercator ended at 180 degrees](a-scene-ended-at-the-maps-edge.md) | |
| [a standing `change` forgot its last product](a-standing-change-forgot-its-last-product.md) | |
| [a stop revived old versions, or dropped all orbits](a-stop-revived-or-dropped-versions.md) | |
| [a store shrank under its jobs](a-store-shrank-under-its-jobs.md) | |
| [a client's wait shortened an order's fixed dates](a-wait-shortened-fixed-dates.md) | |
| [a wrong object was served as the product](a-wrong-object-was-served.md) | |
| [an empty station vouched for old disks](an-empty-station-vouched-for-old-disks.md) | |
| [an OEM was not followed to its end, or was falsely refused](an-oem-was-not-followed.md) | |
| [an OEM's segments were swapped](an-oems-segments-were-swapped.md) | |
| [`change` made its two sides in different ways](change-made-its-two-sides-differently.md) | |
| [`change` marked a dark lake](change-marked-a-dark-lake.md) | |
| [a change that was first under cloud was never shown](change-under-cloud-was-never-shown.md) | |
| [a restore took another fleet's folder of format 1](empty-digest-made-strangers-kin.md) | |
| [forecasts were misread, or refused for a false reason](forecasts-were-misread.md) | |
| [a site of another release served deleted products](hosts-of-another-release-served.md) | |
| [KML ordered the wrong ground](kml-ordered-the-wrong-ground.md) | |
| [a few NaN pixels emptied much of a product](nan-emptied-a-product.md) | |
| [old hardware overrode a later fleet file](old-hardware-overrode-a-later-file.md) | |
| [an abandoned change was made behind a proxy](our-clients-abandoned-change-was-made.md) | |
| [an order's parts overwrote each other](parts-overwrote-each-other.md) | |
| [products were in no catalogue after an accepted loss](products-were-unlisted-after-an-accepted-loss.md) | |
| [a scene's bands, offset and date were guessed](scenes-were-guessed-at.md) | |
| [a search and an order meant different ground](searches-and-orders-meant-other-ground.md) | |
| [an answer that was cut short looked whole](short-answers-looked-whole.md) | |
| [the same OEM made another version](the-same-oem-made-another-version.md) | |
| [the trail blamed an order's owner](the-trail-blamed-an-orders-owner.md) | |
| [the check took any change as an excuse](the-check-took-any-change-as-an-excuse.md) | also one that had cost the job nothing |
| [later segments of an ephemeris](later-segments-of-an-ephemeris.md) | a manoeuvre in an OEM was ignored |
| [a cut-off leader gave a quote](a-cut-off-leader-gave-a-quote.md) | a dry run did not confirm the term |
| [things that are gone](what-was-shown-of-things-that-are-gone.md) | retired satellites in schedules, and expired jobs that were never admitted |
| [wide excuses](wide-excuses.md) | four that the check should not have accepted |
| [a share beside plans not yet summed](a-share-beside-plans-not-yet-summed.md) | a new leader took booked time for free |
| [scenes were misread](scenes-were-misread.md) | bands, offsets and dates were guessed |
| [files as users save them](files-as-users-save-them.md) | areas and orbits were misread without a word |
| [a nameless backup took any folder](a-nameless-backup-took-any-folder.md) | a restore merged another fleet's jobs |
| [a first start was taken for a restart](first-start-taken-for-a-restart.md) | the leader inferred what the host knew |
| [elements, areas and weather were misread](elements-areas-and-weather-were-misread.md) | other frames, a `crs`, and a GRIB file's edges |
| [a limit on cloud passed without weather](a-limit-on-cloud-passed-without-weather.md) | outside its file the sky counted as clear |
| [first tries were guessed](first-tries-guessed.md) | a job was named for a wait that it never had |
| [false statements to users](false-statements-to-users.md) | refusals, errors and the console's counts |
| [later orders took today](later-orders-took-today.md) | two days shared the cells of one ring |
| [step only for stations](step-only-for-stations.md) | a tile was offloaded only if it could also be finished on board |
| [kept capacity blamed](kept-capacity-blamed.md) | an idle fleet said that it was too busy |
| [small store reason](small-store-reason.md) | crosslinks were blamed for room that is kept |
| [outage refusal](outage-refusal.md) | planned outages were not named |
| [horizon blamed](horizon-blamed.md) | a fraction of a second counted as 30 hours |
| [a revocation whose answer was lost was reported as failed](lost-answer-to-a-revocation.md) | the client looks in the audit trail |
| [a misspelt field was ignored](unknown-fields-ignored.md) | in a token, a STAPI body, and the query that withdraws an outage |
| [a waking site carried out tries that had been given up](given-up-tries-carried-out.md) | a change is made only if its client was still waiting, and nothing has been decided since |
| [false reasons for failing](false-reasons-for-failing.md) | cloud was blamed on crosslinks, and a large output on healthy nodes |
| [settling for too little](settled-for-too-little.md) | one tile that ran out of time settled all the others |
| [empty satellite was avoided](empty-satellite-was-avoided.md) | one lost report kept a satellite out of all plans |
| [STAPI search ended early](stapi-search-ended-early.md) | 30 hours without an opportunity ended the search |
| [STAPI more time refused](stapi-more-time-refused.md) | an order was put off until a dawn that left it no time |
| [STAPI repeat refused](stapi-repeat-refused.md) | a repeat during planning differed from its own first try |
| [STAPI other dates](stapi-other-dates.md) | the same key a week later got 201 and the old order |
| [refusals known by their words](refusals-known-by-their-words.md) | a short search blamed storage, and its suggestion was refused |
| [explained wrongly](explained-wrongly.md) | a reboot as a queue, daylight as uplink, and the steps of an unused plan |
| [an analyst's cursor was refused](analyst-s-cursor-was-refused.md) | an analyst's cursor got 422 after a restore |
| [a new first token broke cursors](a-new-first-token-broke-cursors.md) | an analyst's cursor got 422 after the steps for a leaked bundle |
| [cursors fell at a restore](cursors-fell-at-a-restore.md) | cursors fell after a restore, an accepted loss and another restore |
| [old archive hid later jobs](old-archive-hid-later-jobs.md) | an archive that came back after `accept-loss` hid later jobs |
| [a forgotten job's product was delivered](forgotten-job-s-product-was-delivered.md) | a new job under a forgotten key got the forgotten job's picture |
| [empty folders were a new fleet](empty-folders-were-a-new-fleet.md) | a cluster on empty folders took itself for new, and answered 404 |
| [footprints as hulls](footprints-as-hulls.md) | STAC and STAPI claimed seven times a river's area |
| [change from the future](change-from-the-future.md) | a `--since` after the capture reported losses as gains |
| [alpha ignored](alpha-ignored.md) | a capture showed the colour under a transparent part |
| [cloud of one layer](cloud-of-one-layer.md) | the cloud of one pressure level was taken for the total |
| [narrow areas vanished](narrow-areas-vanished.md) | a road kept a fifth of the pixels that it touches |
| [change by night](change-by-night.md) | a dark capture looked like bare ground |
| [change against a neighbour](change-against-a-neighbour.md) | no change was found where two scenes of one day overlap |
| [a stopped step process failed its job, and a plug-in was blamed](stopped-step-process.md) | the watchdog of a station's step processes |
| [a mask was ignored beside no data](mask-ignored-beside-no-data.md) | GDAL warps by one or the other |
| [a mask that was cut short was ignored](mask-cut-short-was-ignored.md) | GDAL does without a mask that it cannot open |
| [environment beat an option](environment-beat-an-option.md) | a command acted on another fleet |
| [plug-in results described wrongly](plug-in-results-described-wrongly.md) | odd geometry, an infinite nodata, and XML in a band's name |
| [a westward scene, and an untold key](westward-scene-and-untold-key.md) | a mirrored scene was not shown; an order without an answer did not say its key |
| [full batteries were called empty after a restart](full-batteries-called-empty.md) | the records hear of them while the fleet is idle, and a refusal says what is only assumed |
| [a confirmation of another request](confirmation-of-another-request.md) | any request with the question carried its try out, and got that try's answer |
| [STAPI misdescribed some orders](stapi-misdescribed-orders.md) | 404 after a restore, GeoJSON linked as a GeoTIFF, and planned times for real ones |
| [change between unlike scenes](change-between-unlike-scenes.md) | green was compared with near infrared |
| [an older mosaic passed for measured](older-mosaic-passed-for-measured.md) | it had no tag to say that green stood in for its infrared |
| [a measured mosaic passed for partly green](measured-mosaic-passed-for-green.md) | it had no tag either, and a lake's two bands were equal |
| [a restore guessed the later job](restore-guessed-the-later-job.md) | mission time ordered two fleets' jobs of a key that the backup lacked |
| [a restore heard only the leader](restore-heard-only-the-leader.md) | without the leader's log, a job in all the other logs was forgotten |
| [a restore invented jobs](restore-invented-jobs.md) | the planners also log refusals and quotes |
| [a restore passed over logs](restore-passed-over-logs.md) | rotated logs, links and folders that it could not list, so keys were freed |
| [the clients guessed](clients-guessed.md) | what `--since` meant and when now was; and a new key went untold |
| [a repeat of the last outage](repeat-of-the-last-outage.md) | it counted against the limit twice |
| [archive cursors out of order](archive-cursors-out-of-order.md) | after an accepted loss, a watcher missed jobs |
| [restore misread the events](restore-misread-the-events.md) | an analyst got 403, or another job's checksum |
| [an old order was not known again](old-order-not-known-again.md) | the same STAPI order now makes other steps |
| [incidents out of order](incidents-out-of-order.md) | an outage stayed open for good, and a withdrawn one took its jobs with it |
| [`change` looked back through a hole](change-looked-back-through-a-hole.md) | cloud in a before or an after showed older changes |
| [cloud beside the order](cloud-beside-the-order.md) | it counted towards a capture's cloud, and so did clear ground there |
| [uncovered ground counted as clear](uncovered-ground-counted-as-clear.md) | a tile that scenes cover in part weighed in full in `eo:cloud_cover` |
| [a thumbnail's cloud was stated](a-thumbnails-cloud-was-stated.md) | a large capture's figure could be over the limit that it had met |
| [a mask and an infinity were dropped](mask-and-infinity-dropped.md) | a plug-in's masked pixels became data, and `--from inf` called off every outage |
| [`--since` took the first capture](since-took-the-first-capture.md) | a tile that was captured later showed a change that its product already had |
| [a reader did not name the store](a-reader-did-not-name-the-store.md) | a job that an outage of the object store held up failed for an unknown cause |
| [a tile had one baseline](a-tile-had-one-baseline.md) | one that lay over two earlier tiles showed an old change, or missed one |
| [small clouds showed as growth](small-clouds-showed-as-growth.md) | an earlier scene was averaged before its cloud was looked for |
| [a scene's edge showed change](a-scenes-edge-showed-change.md) | a scene that covered a part of a tile was averaged over too little ground |
| [a fine product showed change](a-fine-product-showed-change.md) | it compared detail that the past had, and that earlier steps had taken from the present |
| [a narrow area was smeared](a-narrow-area-was-smeared.md) | a tilted camera's shear grew with the window's length |
| [ground between clouds showed change](ground-between-clouds-showed-change.md) | the clear part of a pixel was compared with all of its past |
| [roofs showed an old change](roofs-showed-an-old-change.md) | they were taken for small clouds, so `change` looked back to an older scene |
| [bright ground showed an old change](bright-ground-showed-an-old-change.md) | it was taken for cloud, although the capture was just as bright |
| [small clouds in a capture show as a loss](small-clouds-in-a-capture-show-as-loss.md) | they got past `cloud_mask` |
| [equal scenes showed change](equal-scenes-showed-change.md) | the present was sampled and the past averaged, and a band's `nodata` counted as a value |
| [measures were mixed up](measures-mixed-up.md) | built-in steps took every fourth band for near infrared, or for the last input's |
| [an order's id was not its key](an-orders-id-was-not-its-key.md) | it was percent-encoded, so a client that encoded it got 404 |
| [a repeat was called invalid](a-repeat-was-called-invalid.md) | the fleet no longer had its operation |
| [an offer of HTTP/2 lost the body](offer-of-http-2-lost-the-body.md) | a valid job got 422 |
| [the way to a station was overlooked](way-to-a-station-was-overlooked.md) | a job that only a station could finish was refused for too few overflights |
| [a wrong clock won a term](a-wrong-clock-won-a-term.md) | a site that was down counted as agreeing with it |
| [a hole in a `change` counted as seen](a-hole-in-a-change-counted-as-seen.md) | a product now notes what it could not judge; partly open |
| [an order was delivered though its job was forgotten](order-delivered-though-its-job-was-forgotten.md) | no change tells of a record that is gone |
| [the fleet's description went by a wrong clock](the-fleets-description-went-by-a-wrong-clock.md) | it now leaves the time out |
| [joining a team took one's own key](joining-a-team-took-ones-own-key.md) | the leader knew only the team's name |
| [removing a webhook took the team's](removing-a-webhook-took-the-teams.md) | one name fitted two |
| [a standing dry run was for now](a-standing-dry-run-was-for-now.md) | it dropped the first period |
| [lists stopped without a word](lists-stopped-without-a-word.md) | only one of four looked for more |
| [a refit moved old capture times](a-refit-moved-old-capture-times.md) | the item took today's camera |
| [a change of the fleet ignored other scenes](a-fleet-change-ignored-other-scenes.md) | it is now refused |
| [a new scene counted as a stop](a-new-scene-counted-as-a-stop.md) | the nodes that had joined were retired |
| [a file of orbits under 4 MB was refused](a-file-of-orbits-under-4-mb-was-refused.md) | the limit counted its escaped quotes |

## Security holes, crashes and hangs

| | |
|---|---|
| [a large move ignored later denials](a-large-move-ignored-later-denials.md) | |
| [a satellite that had moved was given the fleet's widest camera](a-moved-satellite-had-the-widest-camera.md) | |
| [a satellite kept an orbit that the upgrade's stop had replaced](a-satellite-kept-a-replaced-orbit.md) | |
| [a sliver crashed the cutting of an area](a-sliver-crashed-the-cutting.md) | |
| [a flood with an operator's token delayed every other client](an-operators-flood-delayed-everybody.md) | |
| [hosts did not follow the roster back](hosts-did-not-follow-the-roster-back.md) | |
| [many fields were merged, or outgrew their job](many-fields-outgrew-their-job.md) | |
| [one cancelled job stopped all archiving](one-draining-job-stopped-archiving.md) | |
| [the check slowed with each version](the-check-slowed-with-each-version.md) | |
| [a filter on Raft's port alone went unseen](a-filter-on-rafts-port-went-unseen.md) | |
| [a revoked member's webhook heard of the team's jobs](a-revoked-members-webhook-heard-of-the-team.md) | |
| [a host whose clock stood for 3 s lost its shard or the lead](a-standing-clock-looked-like-silence.md) | |
| [a starved sequencer lost its term with no fault](a-starved-sequencer-lost-its-term.md) | |
| [a stop put all satellites out of reach](a-stop-stranded-the-satellites.md) | |
| [a write into a folder that had gone crashed its node](a-write-met-a-missing-folder.md) | |
| [with many tokens, each change cost megabytes, and a burst deposed the leader](all-tokens-were-one-value.md) | |
| [a run that never ended held up its study for ever](an-endless-run-held-up-its-study.md) | |
| [an erased satellite that is far from its first orbit is out of reach](an-erased-satellite-is-out-of-reach.md) | |
| [whoever read a backup could make links to later products](backup-could-sign-links.md) | |
| [a control bundle could be replayed after a restart](control-bundle-replayed-after-restart.md) | |
| [one analyst's edits made every etcd take gigabytes](edits-of-an-area-filled-etcd.md) | |
| [a forecast with a vanishing step crashed planners](forecast-with-vanishing-cells.md) | |
| [a flood of TLS handshakes deposed the leader](handshakes-deposed-the-leader.md) | |
| [an open console went on sending its token to whoever took the port](open-console-sent-its-token-to-strangers.md) | |
| [a first token that had been replaced could still sign warrants, seals and marks](replaced-token-still-signed.md) | |
| [a station with slow syncs refused every piece from orbit](slow-stations-refused-every-piece.md) | |
| [makers of contact tables crashed when their drafts were deleted](table-makers-lost-their-drafts.md) | |
| [background tasks could die unseen](tasks-died-unseen.md) | |
| [a client that ignored `Retry-After` delayed everybody](turning-away-took-the-processor.md) | |
| [each change of a webhook made every desk read all orders again](webhook-change-reread-all-orders.md) | |
| [another fleet's contact plan crashed a test](a-wrong-fleets-plan-crashed-a-test.md) | |
| [doubted pieces took the passes that a lost copy needed](doubted-pieces-starved-a-lost-copy.md) | |
| [a damaged copy kept a site unready although the store had the product](a-damaged-copy-beside-the-store.md) | |
| [a site with a full disk could not start, so nothing could be deleted](a-full-site-could-not-start.md) | |
| [a station that had been busy took all others for silent](a-lag-looked-like-silence.md) | |
| [a link's download outlived its token](a-link-outlived-its-token.md) | |
| [a part's try outlived its token](a-parts-try-outlived-its-token.md) | |
| [a restored cluster waited for a station that had retired](a-restored-cluster-waited-for-a-retired-station.md) | |
| [satellites crashed after an accepted loss that forgot nodes which had joined](a-router-kept-forgotten-tables.md) | |
| [a sequencer under load lost its term, and its successor stayed behind](a-starved-sequencer.md) | |
| [a station named `ca` ended every start](a-station-named-ca.md) | |
| [allowing one destination brought another back](allow-undid-forbid.md) | |
| [an acknowledgement was counted twice](an-acknowledgement-counted-twice.md) | |
| [an added host could not get another address](an-added-host-could-not-move.md) | |
| [a start without a date in UTC got 500](an-odd-start-got-500.md) | |
| [an old ETag crashed each leader in turn](an-old-etag-crashed-the-leader.md) | |
| [an order took an outsider's job](an-order-took-an-outsiders-job.md) | |
| [valid area files crashed the worker, or were refused](area-files-crashed-or-were-refused.md) | |
| [freed heap hid a plug-in's memory](freed-heap-hid-a-plug-ins-memory.md) | |
| [jobs and repairs filled the sites' disks](ground-disks-had-no-account.md) | |
| [many versions stopped the fleet](many-versions-stopped-the-fleet.md) | |
| [a restore counted the sites of the wrong fleet](most-sites-of-the-wrong-fleet.md) | |
| [one job ended every order desk](one-job-ended-every-desk.md) | |
| [slow disks stopped all admission and delivery](slow-disks-stopped-ground-control.md) | |
| [a change of leader at ten times](change-of-leader-at-ten-times.md) | four leaders in a row were deposed by their backlog |
| [a collected term](a-collected-term-crashed-its-site.md) | freeing it crashed its site |
| [the first token went to strangers](first-token-sent-to-strangers.md) | anybody could take a down site's port |
| [the token of `endpoints.json` outlived its port](the-first-token-outlived-its-port.md) | |
| [handshakes went to callers who were about to give up](handshakes-went-to-those-who-had-given-up.md) | |
| [bursts](bursts.md) | 150 orders at once deposed the leader |
| [a ping lost its batch](a-ping-lost-its-batch.md) | a slow shard skipped replies, and their jobs never ended |
| [a shard that stays behind](a-shard-that-stays-behind.md) | repeated submissions kept it from catching up |
| [a fork server without children](a-fork-server-without-children.md) | it died when it found none to reap |
| [a vanished disk crashed its station](a-vanished-disk-crashed-its-station.md) | asking for its free space raised |
| [pauses of the sites caused needless repairs](needless-repairs-after-pauses.md) | each repair now has a lost pass behind it |
| [lags of the sites caused a storm of repairs](lags-that-lose-slots.md) | what is late on the ground finishes in idle time while stations lag |
| [queueing spares kept every station busy for good](spares-wedged-every-station.md) | a line no longer reads its whole queue for each piece |
| [the clock sped up while nodes were stuck](clock-ran-on-past-a-stuck-node.md) | the supervisor sees a lag that is not over yet |
| [starved sites deposed each other while the clock ran on](starved-sites-deposed-each-other.md) | a lag that makes a station silent slows the clock, and it stays slow |
| [a leader behind with its reports fell further behind](unread-reports.md) | it took landed products for lost, and asked for confirmations that it could not read in time |
| [a site kept the memory of every term](memory-of-ended-terms.md) | timers end with their term, and the garbage is then collected |
| [one bad message from a member did lasting harm](one-bad-message.md) | what comes in is checked at the border, and against its job |
| [no loss accepted after months](loss-not-accepted-after-months.md) | a site took too long to list its products |
| [a clock that was ahead](clock-ahead-stopped-deliveries.md) | at low speeds it stopped all deliveries |
| [slow to plan](slow-to-plan.md) | a plan that took over 5 s was always thrown away |
| [frozen planners](frozen-planners.md) | stopped workers held admission for a minute each |
| [kernels compiled again](kernels-compiled-again.md) | the first slow link stopped the planner |
| [shortest horizon hung](shortest-horizon-hung.md) | a span of 0 s was doubled for ever |
| [one job crashed every leader](one-job-crashed-every-leader.md) | a long chain recursed too deeply, and nothing kept an exception to its job |
| [a cloudy job that outlived its window](cloudy-job-outlived-its-window.md) | it waited for days for a capture that could not come |
| [looks that outgrew the records](looks-outgrew-the-records.md) | a job that was cloudy for weeks made every leader resign |
| [restore onto a full disk](restore-onto-a-full-disk.md) | a restore onto a full disk printed a traceback |
| [backup failed after a loss](backup-failed-after-a-loss.md) | `backup` failed after `accept-loss` |
| [lost archive stopped admission](lost-archive-stopped-admission.md) | a lost archive could not be accepted |
| [a pause's reason could command a terminal, and two keys had no link](escape-codes-and-dots.md) | reasons are printable; `.` and `..` have an address |
| [a revoked token got the rest of its download](revoked-download-went-on.md) | every answer checks its token for each 64 KB |
| [idle connections used up a site's files](idle-connections-used-up-files.md) | limits follow `ulimit -n`, and a shortage is not damage |
| [dry runs that wait for daylight deposed the leader](daylight-on-the-loop.md) | a job's start is worked out in turns, behind the analyst's limits |
| [an invalid job froze the site that read it](slow-suggestion.md) | the search for the nearest name is bounded |
| [a plain station was believed in any name](stations-believed-in-any-name.md) | every message is checked against its sender's certificate |
| [sliver traceback](sliver-traceback.md) | simplifying a valid area made it invalid |
| [empty pixels](empty-pixels.md) | mosaics of far-apart tiles had a limit for each step, and none for the job |
| [a changed fleet was accepted with jobs under way](changed-fleet-not-refused.md) | every control site knows whether jobs are open |
| [retiring a satellite crashed every leader](retired-satellite-crashes-leaders.md) | what the records and the disks may still say of a node that is gone |
| [a site that died as it was promoted left two dead voters](two-voters-of-a-dead-site.md) | a silent site keeps only one voter |
| [a site with a full disk kept the others from rejoining](full-disk-hogs-the-learner.md) | sites take turns to be etcd's one learner |
| [a site whose clock had been ahead failed jobs after it was put right](clock-that-was-ahead.md) | a station whose clock is ahead is shut out |
| [two sites that could not reach each other deposed each other for ever](two-sites-depose-each-other.md) | claims are passed on, and the best-connected site leads |
| [a site that could send but not receive took the lead and kept it](deaf-site-leads.md) | being in touch means hearing each other |
| [the clock ran on without a frozen or slow host](clock-runs-without-its-host.md) | the clock's lease, and its slow start |
| [two seconds of a full disk ended `overfly up`](full-disk-ends-the-launcher.md) | what a launcher does when it cannot write |
| [a bad sector kept a node down](bad-sector-kept-a-node-down.md) | a salvage goes on without it, and keeps what may be read later |
| [a bad sector in a mapped contact table killed nodes again and again](bad-sector-in-a-mapped-table.md) | the cache is checked again after a SIGBUS |
| [one short write made a record unreadable](short-write-in-a-record.md) | an event is written whole, or its writer is told |
| [a start without what it found](started-without-kept.md) | on a full disk, `started` was logged and its `kept` events were not |
| [a run never ended if a station ran a plug-in when its disk was copied](rollback-waits-for-plug-in.md) | the injector waits only for the processes that it has stopped |
| [a node that was paused while it cached contacts hung its host](paused-contact-cache.md) | a lock that only saves work is not waited for without end |
| [repairs put off for hours](repairs-put-off-for-hours.md) | the wait between repairs doubled without a bound |
| [a data folder with outputs of an earlier form was accepted](old-outputs-accepted.md) | format 2, and when a folder in format 1 is taken over |
| [imagery not copied](imagery-not-copied.md) | `run` and `simulate` failed with `imagery`, and copies lost a scene's sidecars |
| [members were not rationed](members-were-not-rationed.md) | limits on the memory, disk and time that one member can take |
| [an unreadable scene crashed satellites](unreadable-scene-crashed-satellites.md) | it is refused at the start, or fails its job by name |
| [unreadable files kept a launcher down](unreadable-files-kept-a-launcher-down.md) | a cached table, a log, and nodes that were slow to salvage |
| [one analyst stalled STAPI](one-analyst-stalled-stapi.md) | intricate areas filled the one queue of the geometry worker |
| [a loop between cancelled contacts](loop-between-cancelled-contacts.md) | such reroutes were neither remembered nor counted |
| [unconfirmed tries kept their turns](unconfirmed-tries-kept-their-turns.md) | an analyst's client choked behind a load balancer |
| [tracebacks after Ctrl-C](tracebacks-after-ctrl-c.md) | abandoned coroutines were closed twice |
| [an update forgot the cluster](update-forgot-the-cluster.md) | its control sites, that it had run, and which keys were the operator's |
| [drawing detections starved a site](drawing-detections-starved-a-site.md) | one analyst's quick looks held up the leader's loop |
| [other sites on old folders](other-sites-on-old-folders.md) | an older bundle's copies were all edited, or the cluster was made anew |
| [edited cluster files](edited-cluster-files.md) | two sites on a host, another clock, and a token that outlived a renewal |
| [plug-ins outgrew the radios](plug-ins-outgrew-the-radios.md) | `size_limit` multiplies along a chain, and the job hung |
| [an output that stayed failed its job](output-that-stayed-failed-its-job.md) | each of its pieces was judged as if it had to travel |
| [a grown piece was never stored](grown-piece-was-never-stored.md) | radios took more than a node could make durable in time |
| [a station sent pieces too large to store in time](a-station-sent-grown-pieces.md) | a line took eight times what a radio takes, under the same deadline |
| [a grown spare stalled a station](grown-spare-stalled-a-station.md) | a piece that could not be stored in time got no second copy |
| [an empty format file stopped a host](an-empty-format-file-stopped-a-host.md) | damage to it and its spare was read as format 0 |
| [a file of the user was overwritten](users-format-file-was-overwritten.md) | a `format` without a number counts as lost only where nodes have run |
| [a scene kept nodes from starting](scene-kept-nodes-from-starting.md) | each node judged every scene as it started |
| [the weather was the user's own file](the-weather-was-the-users-file.md) | once it was moved, jobs failed and satellites did not start again |
| [a fault on a full disk killed the launcher](a-fault-on-a-full-disk-killed-the-launcher.md) | a mapped file had holes |
| [a restored fleet took sessions for old ports](a-restored-fleet-took-sessions-for-old-ports.md) | a backup now names them; partly open |
| [a move was timed by a pass in an outage](a-move-was-timed-by-a-pass-in-an-outage.md) | its satellite never heard of it |
| [a retired satellite kept a new token out](a-retired-satellite-kept-a-new-token-out.md) | its pieces counted as jobs under way |

## Other broken promises

| | |
|---|---|
| [a command took a closing contact](a-command-took-a-closing-contact.md) | |
| [a loan overtook a plan](a-loan-overtook-a-plan.md) | |
| [lost messages kept a product single](lost-messages-kept-a-product-single.md) | |
| [a simulated station that was busy for a moment lost a booked pass](a-busy-simulated-station-lost-a-booked-pass.md) | |
| [a cancellation missed a pass that new orbits had trimmed](a-cancellation-missed-a-trimmed-pass.md) | |
| [a late capture took another job's turn of the camera](a-late-capture-took-anothers-turn.md) | |
| [a loan of storage outlasted its satellite](a-loan-outlasted-its-satellite.md) | |
| [the check blamed Overfly for a rollback of a retired satellite](a-retired-satellite-was-rolled-back.md) | |
| [a small jump of the leader's clock silenced every station](a-small-jump-silenced-every-station.md) | |
| [a spare went to a station that had yet to join](a-spare-went-to-a-station-off-duty.md) | |
| [an early delivery left a booked pass unanswered](an-early-delivery-left-a-pass-unanswered.md) | |
| [lagging satellites used up a job's tries](lagging-satellites-used-up-a-jobs-tries.md) | |
| [only one end heard in time of a cancelled crosslink](one-end-heard-of-a-cancelled-crosslink.md) | |
| [stations that stood still were blamed for a missing copy](standing-stations-were-blamed-for-a-copy.md) | |
| [the check did not see that an erased satellite had forgotten a contact](the-check-missed-a-forgotten-contact.md) | |
| [the check missed three true causes](the-check-missed-true-causes.md) | |
| [the fortnight recorded contacts that were not flown](the-fortnight-recorded-contacts-that-were-not-flown.md) | |
| [the swarm followed a refit and a skewed clock only by half](the-swarm-modelled-two-changes-by-half.md) | |
| [a postponed step took a slot of its own job](a-postponed-step-took-its-own-jobs-slot.md) | |
| [a job was refused for a crowd that came before it](a-crowd-counted-against-every-job.md) | |
| [a full disk spoilt a download for good](a-full-disk-spoilt-a-download-for-good.md) | |
| [a crosslink could be cancelled while only an unsaved change had freed it](a-link-was-cancelled-under-an-unsaved-change.md) | |
| [a monthly order skipped the short months](a-monthly-order-skipped-short-months.md) | |
| [a second copy can take a job's booked room](a-second-copy-or-booked-room.md) | |
| [repairs kept a cloudy look on a full station until its job failed](a-settled-look-stayed-on-a-full-station.md) | |
| [a station forgot its booked passes when it restarted](a-station-forgot-its-booked-passes.md) | |
| [an accent in a comment hid the object store's keys](an-accent-hid-the-stores-keys.md) | |
| [an output that was several times its declared size fitted no contact](an-output-outgrew-its-pieces.md) | |
| [an order was refused if its next daylight was over two days off](daylight-was-sought-for-two-days.md) | |
| [a plug-in with short-lived threads was charged twice for its time](ended-thread-counted-as-sleep.md) | |
| [joining a team stranded a standing order](joining-a-team-stranded-an-order.md) | |
| [a large order got 503 at each site in turn](large-order-was-cut-at-each-site.md) | |
| [a job ran into a second cut that could be foreseen](later-slots-were-known-to-be-short.md) | |
| [link time was taken and not used](link-time-was-taken-and-not-used.md) | |
| [one huge job ended the submission of all later ones](one-huge-job-ended-a-submission.md) | |
| [plug-ins that each kept to their limits could fail a job](plug-ins-within-their-limits-failed-a-job.md) | |
| [products were forwarded again to sites that had them](products-were-forwarded-to-their-holders.md) | |
| [repairs sent pieces to the same full station again and again](repairs-went-back-to-a-full-station.md) | |
| [two seeds broke the bound on repairs](two-seeds-broke-the-bound-on-repairs.md) | |
| [a doubt about one keeper kept every surplus piece](a-doubted-keeper-of-another-piece.md) | |
| [a finer resolution failed every period](a-finer-resolution-failed-every-period.md) | |
| [a first period was over before it was ordered](a-first-period-was-over-before-it-was-ordered.md) | |
| [a large part kept out small ones](a-large-part-kept-out-small-ones.md) | |
| [a leader whose clock was 6 s ahead admitted no other site's jobs](a-leader-whose-clock-was-ahead.md) | |
| [a loan took room that one of two unsaved plans needed](a-loan-between-two-unsaved-plans.md) | |
| [a shard whose clock was ahead repaired no job](a-shard-on-another-clock.md) | |
| [after a step of its clock, a shard took no submissions](a-step-looked-like-a-backlog.md) | |
| [any 404 from the store counted as a deletion or a loss](any-404-meant-absent.md) | |
| [every version's blocks were kept](every-versions-blocks-were-kept.md) | |
| [expiry was up to eight hours late](expiry-followed-the-archive.md) | |
| [links were plain HTTP behind a proxy that ends TLS](links-behind-a-tls-proxy.md) | |
| [a new first token ended every link](new-token-ended-every-link.md) | |
| [a proxy held back the stream of changes](nginx-held-back-the-changes.md) | |
| [one site without the records stopped expiry and archiving](one-site-without-records-stopped-expiry.md) | |
| [ordinary elements and contact plans were refused](ordinary-elements-and-plans-were-refused.md) | |
| [denials that were over counted against the limit](past-denials-counted.md) | |
| [`--since` failed for a removed product](since-failed-for-a-removed-product.md) | |
| [copies made during an outage stayed for ever](surplus-products-stayed.md) | |
| [the fleet's load failed a part at once](the-load-failed-a-part-at-once.md) | |
| [webhook messages overtook each other](webhook-messages-overtook-each-other.md) | |
| [a restart that named no job](a-restart-that-named-no-job.md) | a product missed its pass while no site led |
| [leftovers of a frozen leader](leftovers-of-a-frozen-leader.md) | the swarm laid them to its successor |
| [confirmations were never fresh](confirmations-were-never-fresh.md) | ground control that was behind delivered nothing |
| [extended storage overtook a plan](extended-storage-overtook-a-plan.md) | the records could hold room twice |
| [stored long after a lag](stored-long-after-a-lag.md) | pieces had lain unread at a starved site |
| [radios followed what their nodes had heard](radios-followed-what-their-nodes-had-heard.md) | new orbits set a job back without a cause |
| [taken room had no true cause](taken-room-had-no-true-cause.md) | after variation, a lost end or a chain of jobs |
| [a camera given up too early](a-camera-given-up-too-early.md) | a lone job took a slower plan for nothing |
| [surplus copies that stayed](surplus-copies-that-stayed.md) | an overloaded fleet kept five copies of a piece for hours |
| [an order for spares that never left](an-order-for-spares-that-never-left.md) | it counted as given, though it had no route |
| [room taken while a job closed](room-taken-while-a-job-closes.md) | the ledger changed only after the write |
| [a large order took every turn](a-large-order-took-every-turn.md) | its owner's standing order lost a period |
| [a lost product kept sites unready](a-lost-product-kept-sites-unready.md) | its loss was forgotten whenever a site was down |
| [a repair stopped admission](a-repair-stopped-admission.md) | one site's copies took every line |
| [an update overwrote the bundles](update-overwrote-the-bundles.md) | jobs under way could then never end |
| [stored long after a pause](stored-long-after-a-pause.md) | pieces that had lain in a socket were logged as stored too late |
| [a second copy with no second station](second-copy-without-a-second-station.md) | the check asked for one |
| [a download ignored the line](download-ignored-the-line.md) | what one site fetched for a client crossed at no rate |
| [slow turner dropped a capture](slow-turner-dropped-a-capture.md) | only the latest start was tried |
| [first start blamed](first-start-blamed.md) | a first start is no fault |
| [late piece pushed another out](late-piece-pushed-another-out.md) | it gives way, and a delayed command or a push by jitter is logged |
| [start put off unlogged](start-put-off-unlogged.md) | a short delay can cost a night |
| [a slow plan hid an outage](slow-plan-hid-an-outage.md) | trouble was looked for from the plan's end, and not from the job's first try |
| [a wait for a plan was lost with its leader](wait-for-a-plan-lost-with-its-leader.md) | the next one admitted a job that was late, and named no cause |
| [a fault passed for lateness](fault-passed-for-lateness.md) | a restart hid a missed contact, and a job lost its capture with no event |
| [repairs built on a missing copy](repairs-built-on-a-missing-copy.md) | a second copy was not overdue, though a repair needed it |
| [repairs booked a busy processor](repairs-booked-a-busy-processor.md) | each put a late step back in the slot that its satellite could not keep |
| [data freed before the end was logged](freed-before-the-end-was-logged.md) | a new leader answered reports before its inherited jobs had had their turns |
| [no room for a spare](no-room-for-a-spare.md) | an overloaded fleet that had lost half its satellites left a piece alone for over three hours |
| [repairs chased a slow processor](repairs-chased-a-slow-processor.md) | each left no slack after an end that kept slipping |
| [a lone piece in a surge](lone-piece-in-a-surge.md) | a lost custody signal put it last in line for a spare |
| [the check missed a loss before the slot](check-missed-a-loss-before-the-slot.md) | it rejected a true excuse, since no repair gave the slot up |
| [slack made a job late](slack-made-a-job-late.md) | it cost a pass, and the next was after the deadline |
| [slack got a retake refused](slack-refused-a-retake.md) | only a repair asked again without it |
| [a restart gave the room for spares to the wrong outputs](restart-misplaced-spares.md) | captures that had never left a satellite filled its neighbours, and two outputs that had lost a holder stayed alone for six hours |
| [lost product taken for slow](lost-product-taken-for-slow.md) | the wait for slow pieces ends before the deadline |
| [noise waived promise 5](noise-waived-promise-5.md) | a late or failed job must still be named |
| [delivery waited for a doubt](delivery-waited-for-a-doubt.md) | a doubted site is asked again at once |
| [slow step kept to its figure](slow-step-kept-to-its-figure.md) | no step is booked for less than its figure |
| [check rejected a fault after cloud](check-rejected-a-fault-after-cloud.md) | it allowed that only after an overrun |
| [wait at the leader blamed](wait-at-the-leader-blamed.md) | a try that was sent again for its ticket looked held up |
| [a suspended step took a later slot](suspended-step-took-a-slot.md) | it still counted as in turn |
| [a new leader forgot spent energy](new-leader-forgot-spent-energy.md) | it knew only the plans under way |
| [three gaps in the flight limits](flight-gaps.md) | energy outside slots, a forgotten attitude, and lost gauges |
| [a slow step took a later job's energy](slow-step-took-energy.md) | it is cut short at the margin, and booked again for longer |
| [a slow step failed its job on full batteries](slow-step-failed-on-full-batteries.md) | a plan pauses for a refill, and a large battery has a wider margin |
| [a slow chain was cut in its own slots](slow-chain-was-cut-in-its-own-slots.md) | a step may draw in any slot of its job, and a late job books all of its steps as slow |
| [a slow chain had all its margin or none](slow-chain-had-all-its-margin-or-none.md) | a late job books its other steps for as long as it has time for |
| [a slow step was cut twice](slow-step-was-cut-twice.md) | a late job first tries the margin of a second cut, and the case that is left |
| [a host was down just before a booking](host-was-down-before-a-booking.md) | what an unsure satellite assumes, and the slack that ground control keeps for it |
| [a lost gauge outran the slack](lost-gauge-outran-the-slack.md) | commands bring a satellite its own last report of its charge |
| [slack was called a low battery](slack-was-called-a-low-battery.md) | a refusal that is only for the slack says so |
| [an assumed charge was called a low battery](assumed-charge-was-called-a-low-battery.md) | a satellite got its better report back only with a command |
| [unanswered contacts cost no energy](unanswered-contacts-were-free.md) | the record had only those that both ends pointed for |
| [stranded data took booked room](stranded-data-took-booked-room.md) | on a relay, and of a job that was booked far ahead |
| [slow uplink](slow-uplink.md) | commands were taken to need no time |
| [pass withdrawn from its station](pass-withdrawn-from-its-station.md) | its satellite could not be told |
| [contact opened in an outage](contact-opened-in-an-outage.md) | held-back commands used it |
| [no new capture for a stranded product](no-new-capture-for-a-stranded-product.md) | a job failed that a new capture would have delivered on time |
| [a new leader forgot verdicts](new-leader-forgot-verdicts.md) | a cloudy look was saved only with a new plan, and a failed try not at all |
| [a site served on a standing clock](site-served-on-a-standing-clock.md) | nothing grows old while time stands, so it went on hearing its leader |
| [a handover kept a job for an hour](a-handover-kept-a-job-for-an-hour.md) | the wait after an outage was also given after a mere change of leader; why 10 s remain |
| [named for a wait before the fault](named-for-a-wait-before-the-fault.md) | a client was taken to have waited since before any site was down; why the rest stays |
| [a site lost its sockets](a-site-lost-its-sockets.md) | it answered 503 for ever, and another fleet could delete them |
| [surplus on an origin](surplus-on-an-origin.md) | ground control kept asking the one holder that could not delete |
| [late command revived a job](late-command-revived-a-job.md) | a command that came hours late revived an ended job |
| [STAPI limit missing](stapi-limit-missing.md) | a refusal kept only its reason |
| [detections across the antimeridian](detections-across-the-antimeridian.md) | what was drawn past 180° counted as not on Earth |
| [plug-in grid too large](plug-in-grid-too-large.md) | the smallest grid, with wide pixels, counted as too large |
| [storage logged as a new plan](storage-logged-as-a-plan.md) | a job that waited for a repair was said to have had one |
| [unexplained incidents were repeated](unexplained-incidents-repeated.md) | each of them took every later setback |
| [a restarted fleet took reserved ports](restarted-fleet-took-reserved-ports.md) | ports are claimed in blocks, by name |
| [product sites did not hear a station](product-sites-did-not-hear-a-station.md) | a product that is stuck goes by way of the leader |
| [a product site took no job data](product-site-took-no-job-data.md) | no third site was tried if the leader was one of the two |
| [a product was stranded at its station](product-stranded-at-its-station.md) | it counted as on the ground, so it never came down again |
| [a new leader gave up on a station at once](new-leader-gave-up-on-a-station-at-once.md) | the wait for a product had no start |
| [repeats choked a slow network](repeats-choked-a-slow-network.md) | stations pushed a small product again twice a second, until its last pieces never crossed |
| [etcd's leader sent only small packets](etcd-leader-sent-only-small-packets.md) | it stayed in office, and no write committed |
| [a raised spare share failed jobs](raised-spare-share-failed-jobs.md) | a repair was held to the whole job's need |
| [kept without a start](kept-without-a-start.md) | the record broke the contract, and the check counted an unreadable copy |
| [learned for another figure](learned-for-another-figure.md) | an old ratio was applied to a figure that had been corrected |
| [a sound plan taken for broken](sound-plan-taken-for-broken.md) | the estimate forgot that a station keeps what it passes on |
| [a test of Ctrl-C in a background shell](ctrl-c-test-in-a-background-shell.md) | the study inherited an ignored SIGINT |
| [a repair forgot a failed plug-in](a-repair-forgot-a-failed-plug-in.md) | word of the failure came while its attempt was being replaced |
| [every report redid the job](every-report-redid-the-job.md) | three fixes went over the whole plan for each report, and a leader that was behind got more reports |
| [doubts bred requests](doubts-bred-requests.md) | each doubted answer had all the stations of its job asked again |
| [too many signs of life](too-many-signs-of-life.md) | Node's `fetch` hung up on the `100 Continue` of a fifth question |
| [a station could not read a product](a-station-could-not-read-a-product.md) | it stayed one of its two sites, and repairs landed there again |
| [a scene that vanished](a-scene-that-vanished.md) | the nodes read the user's own file, and now read a copy |
| [tiles shared their tries](tiles-shared-their-tries.md) | four that had each failed once counted as one that had failed four times |
| [a low battery was told wrongly](low-battery-was-told-wrongly.md) | a step that was cut short had no detail, and a first start was called a restart |
| [tries that were not made](tries-that-were-not-made.md) | nodes that had had a read error were avoided at any price |
| [an order link that got 422](an-order-link-that-got-422.md) | a search's own link lacked a field |
| [an IPv6 address was taken](an-ipv6-address-was-taken.md) | its host crashed at every start |
| [the client misread answers](the-client-misread-answers.md) | a wrong URL meant no such job, and a 429 meant bad input |
| [three outputs went unchecked](three-outputs-went-unchecked.md) | a long error, a nested feature and a plan named `.gz` |
| [half an event ended the stream](half-an-event-ended-the-stream.md) | the client decoded a line that was cut short |
| [the job page misled](the-job-page-misled.md) | a picture that never came, a silent download, and times without a date |
| [the leader before the last was not named](leader-before-last-not-named.md) | only the site that replaced it counted it as faulty |
| [a merge misordered events of one time](merge-misordered-events-of-one-time.md) | lines that had been set aside were placed by their times alone |
| [a restore missed jobs in the logs](restore-missed-jobs-in-the-logs.md) | a compressed log was read in part, and older logs showed no reused key |
| [an unreadable product stopped a backup](an-unreadable-product-stopped-a-backup.md) | it is fetched, like a damaged one |
| [detections were called an image](detections-were-called-an-image.md) | the fleet no longer had their plug-in |
| [a second client restarted the time](a-second-client-restarted-the-time.md) | the first try was forgotten once one client had heard a refusal |
| [a forgotten product kept out the next](a-forgotten-product-kept-out-the-next.md) | a site asked by key whether it had a large product |
| [a new job taken for an ended one](a-new-job-taken-for-an-ended-one.md) | after an accepted loss, nodes refused a key that they remembered as ended |
| [a later job's empty command was ignored](an-empty-command-was-ignored.md) | it counted as issued at 0, and so before a forgotten job's end |
| [a share at one place held up all](a-share-at-one-place-held-up-all.md) | every limit was taken to hold everywhere |
| [a satellite that was down failed an order](a-satellite-that-was-down-failed-an-order.md) | its absence counted as the job's own fault |
| [a delivery waited for a planner](a-delivery-waited-for-a-planner.md) | a request for a repair can now be withdrawn |
| [a ride on an outdated exposure](a-ride-on-an-outdated-exposure.md) | each repair chose it again |
| [a first slew limit cost a capture](a-first-slew-limit-cost-a-capture.md) | the satellite assumed the longest turn |
| [an oversize piece took a slot unseen](an-oversize-piece-took-a-slot-unseen.md) | the sender now names the job; partly open |
| [the record understated booked room](the-record-understated-booked-room.md) | it gave the declared sizes |
| [the check excused any missed pass](the-check-excused-any-missed-pass.md) | the record now lists what was not heard of |
| [the check let a retired node store a piece](a-retired-node-could-store-as-it-started.md) | only one that it finds is excused |
| [the check missed the election after a partition](the-check-missed-the-election-after-a-partition.md) | it rejected true delays |
| [the check forgot hardware that came back](the-check-forgot-hardware-that-came-back.md) | it judged by versions that came later |
| [what the check still lets through](what-the-check-still-lets-through.md) | open |
| [room is called taken after it is free](room-is-called-taken-after-it-is-free.md) | open |
| [a missed pass counted as a lost copy](a-missed-pass-counted-as-a-lost-copy.md) | its spare took a booked slot |
| [a repair booked room for data that had gone](a-repair-booked-room-for-data-that-had-gone.md) | it displaced other jobs |
| [a spare pressed for a copy that was not lost](a-spare-pressed-for-a-copy-that-was-not-lost.md) | open |
| [spares outran their deletion](spares-outran-their-deletion.md) | open |
| [a new leader takes a released input for lost](a-new-leader-takes-a-released-input-for-lost.md) | open |
| [plugs that never ended](plugs-that-never-ended.md) | each node had 8 MB more than it needed |
| [a test passed only on a slow host](a-test-passed-only-on-a-slow-host.md) | any overrun excused any late client |
| [tests that raced their fleets](tests-that-raced-their-fleets.md) | one deleted before an upload had ended, and one had its faults due too soon |
| [a booked overflight was called missing](a-booked-overflight-was-called-missing.md) | the refusal named the longest delay, and not the one that made the job late |
| [five sites once made no snapshot](five-sites-once-made-no-snapshot.md) | not traced, and not seen again in 379 starts |
