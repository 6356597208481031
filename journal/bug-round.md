# The bugs found since 2c3c7b0a

The states below are those of build 32410fc1. Each bug's record has today's, with its cause, its test and what its fix cost. [The check of the changed tests](changed-fault-tests.md#since-2c3c7b0a) says which of those are looser than they were.

## What the fixes cost a night

`python3 -m benchmarks.long_night` on a machine of 32 cores, three runs of each build in turn, with every answer verified.

| | 2c3c7b0a | 0bfccf0d | medians |
|---|---|---|---|
| seconds | 168, 166, 176 | 178, 190, 172 | 1.06 |
| sent, GB | 89.6, 91.8, 89.5 | 93.9, 93.9, 95.7 | 1.05 |

The ranges of the times overlap, and the later build's runs waited longer for the host's processors: 85 to 337 s in all, against 2 to 47 s.
An earlier comparison, of 5114ee47, gave 1.02 for the time, 1.14 for its load, 0.99 for processor time and 1.00 for peak memory.

## Attempts to break the fixes

Each was an independent test on real processes. The last table says which of the fixes to their finds have been tried in turn.

| fixes to | what held | finds | not tried |
|---|---|---|---|
| copies | 679 jobs under 16 kinds of fault, 30 outages, 21 drains and 17 give-ups | Four, of which three were new: a dead disk's copies counted, a restore turned rejoined nodes away, a drained node returned under another name, and a stopped spot node stalled a cluster | |
| the catalogue | Over 400 random wipes, old copies, restores and power cuts, apart from one of the finds. Nine losses of the coordinator's disk under load | Seven, among them a replaced coordinator that still answers, a rotten tail, and a copy of a renamed folder | Replacing a member of etcd, `accept-loss`, wrong clocks, large catalogues, and four voters |
| input | Load roots against 22 kinds of path and 182 races. Deletes by three writers, and edits that keep size and time | Eight, of which five were new. One was a failed append to new partitions | S3, faults during a load, and equality deletes |
| results | 30 rounds of rival commands with kills and pauses, on a disk and on SeaweedFS. Seven types of decimal | Five: an overtaken batch filled an empty folder, three kinds of value were still changed, and versions do not mix | Calls that S3 delays |
| requests | A former result through restarts, cancellation and revocation. Eleven spellings of `--except`. 10,000 queued jobs with wide `uses` | Six, of which two were new. One lost a snapshot | Upgrades from 4da87425, and random faults |
| links, recorded loads, reloads and memory | Four kinds of revocation, 61 honest downloads and exports under faults, and five estimates | Five, of which four were new: a repeated load took changed input, a large job failed small ones, one large batch voided later nights, and a reload could not be repeated | Pinned versions of tables, and loads on the large nodes alone |
| rarer input, S3's deadlines and rival coordinators | Loads, downloads and exports through cut replies. Blank, old, moved and paused coordinators | Five, of which four were new: a copied failed append loaded, two kinds of sound input were refused, and padded `char(n)` missed filters, so that fix was undone. A waiting export is open | Sides of a cut, readiness, restores, rotten tails, slow links, and Iceberg |
| full disks, restores and readiness | Removals and reads on full disks, and drains through a restore | Six, of which four were new. One lost a snapshot | Reads behind a waiting write, slow holders, and random faults |
| notes in folders, closed files and padded text | Repeated exports, and a revocation during a slow download | Five, of which four were new: padded ids twice, and UUIDs and addresses that were refused | S3, pinned versions, and killed commands |
| quarantine, repair, large writes, repeats and stamps | 1,843 jobs under full disks, restarts, drains and the loss of a rack. 51 large batches through the loss of the store | Five, of which one was new: repeats that no keeper had were confirmed in two ways, a restore's census had two gaps, and full disks took turns | Hung disks during downloads, and S3 |
| repeats, the census, drains, readiness and closed files | Five kinds of drain on both stores, power cuts, and two runs under load | Seven, of which two were new. One lost a snapshot. Two are open | Closed paths in S3, and a rollback of etcd |
| decimals, filters, padded ids and frames | About 3,000 filters against DuckDB, 115 frames, and 84 weighted PageRanks | Seven, of which three were new wrong answers. One is open | Faults of nodes, and exports of decimals |
| cuts, bad disks, the room for searches, repeated downloads and `up` | Jobs and loads during a cut, repair on flapping disks, and an adopted file | Five, of which three were new. Two are open | Downloads in S3, and cuts in three |

## Every bug

| bug | found by | state | tried to break the fix |
|---|---|---|---|
| [abandon-term-blinds-etcd-recovery](bugs/abandon-term-blinds-etcd-recovery.md) | an independent test of the operator's tools | mended | with its group |
| [abandon-term-deletes-restored-results](bugs/abandon-term-deletes-restored-results.md) | an independent test of the operator's tools | mended | with its group |
| [absent-client-loses-export](bugs/absent-client-loses-export.md) | the simulation, with `--away --replay 900171` | mended | no |
| [added-standbys-get-no-nodes](bugs/added-standbys-get-no-nodes.md) | an independent test of the operator's tools | mended | no |
| [adopted-file-overrides-partition](bugs/adopted-file-overrides-partition.md) | an independent test of the connectors | mended | with its group |
| [aggregate-rounds-ids](bugs/aggregate-rounds-ids.md) | an independent test of an analyst's work | mended | with its group |
| [audit-blames-second-outage](bugs/audit-blames-second-outage.md) | CI | mended | no |
| [audit-fails-as-it-starts](bugs/audit-fails-as-it-starts.md) | CI | open |  |
| [batch-download-keeps-stale-table](bugs/batch-download-keeps-stale-table.md) | an independent test of an analyst's work | mended | with its group |
| [batch-fails-when-load-client-is-gone](bugs/batch-fails-when-load-client-is-gone.md) | a check of the manual against the promises | open |  |
| [between-has-two-types](bugs/between-has-two-types.md) | an independent test of the connectors | mended | yes |
| [big-job-fails-small-ones](bugs/big-job-fails-small-ones.md) | an independent attempt to break the fix for small machines, which had caused it | mended | no |
| [blank-catalogue-lists-nothing](bugs/blank-catalogue-lists-nothing.md) | a review of the known limits, and shown by an independent test | mended | with its group |
| [blank-catalogue-overwrites-rescued-one](bugs/blank-catalogue-overwrites-rescued-one.md) | an independent test of the operator's tools | mended | with its group |
| [blank-host-is-ready-at-once](bugs/blank-host-is-ready-at-once.md) | an independent attempt to break the fixes to readiness | mended | no |
| [blank-node-blocks-restore](bugs/blank-node-blocks-restore.md) | an independent test of earlier leads | mended | with its group |
| [blank-node-is-ready-too-soon](bugs/blank-node-is-ready-too-soon.md) | reading the code | mended | no |
| [blank-node-ready-after-catalogue-returns](bugs/blank-node-ready-after-catalogue-returns.md) | an independent attempt to break the fixes | mended | no |
| [brief-double-outage-costs-checkpoint](bugs/brief-double-outage-costs-checkpoint.md) | an independent test of the known bugs | mended | yes |
| [brief-full-disk-leaves-one-tail](bugs/brief-full-disk-leaves-one-tail.md) | an independent attempt to break the keeping of the embedded catalogue | mended | yes |
| [brief-outage-lets-load-replace-snapshot](bugs/brief-outage-lets-load-replace-snapshot.md) | an independent test of loads during outages | mended | with its group |
| [busy-pair-passes-memory-limit](bugs/busy-pair-passes-memory-limit.md) | an independent test of memory and progress | mended | yes |
| [char-ids-keep-their-padding](bugs/char-ids-keep-their-padding.md) | an independent test of the clients | mended | yes |
| [client-crashes-at-exit](bugs/client-crashes-at-exit.md) | the audit | mended, without a test | no |
| [closed-file-opens-beside-broken-link](bugs/closed-file-opens-beside-broken-link.md) | an independent attempt to break the fixes | open |  |
| [comma-in-column-name](bugs/comma-in-column-name.md) | an independent test of the clients | mended | no |
| [completion-on-a-grown-ring-crashes-leader](bugs/completion-on-a-grown-ring-crashes-leader.md) | the simulation's `--operator` scenario, on its first run | mended | yes |
| [congested-links-restart-work](bugs/congested-links-restart-work.md) | the narrow night | mended for loads | no |
| [copied-folder-gives-two-leaders](bugs/copied-folder-gives-two-leaders.md) | an independent test of the core | mended | no |
| [copied-up-folder-shares-catalogue](bugs/copied-up-folder-shares-catalogue.md) | a review of the known limits, and shown by an independent test | mended | with its group |
| [copies-ignore-room](bugs/copies-ignore-room.md) | reading the code | mended | no |
| [copy-of-moved-folder-acts-on-original](bugs/copy-of-moved-folder-acts-on-original.md) | an independent attempt to break the fixes for the catalogue | mended | yes |
| [cut-from-spot-machines-stops-cluster](bugs/cut-from-spot-machines-stops-cluster.md) | an independent test of copies, racks and drains | mended | with its group |
| [cut-link-deletes-racks-copies](bugs/cut-link-deletes-racks-copies.md) | an independent check of clients' records | mended | yes |
| [cut-off-node-cannot-be-drained](bugs/cut-off-node-cannot-be-drained.md) | an independent test of the operator's tools | mended | yes |
| [cut-off-rack-hides-short-copies](bugs/cut-off-rack-hides-short-copies.md) | an independent test of the operator's tools | mended | no |
| [damaged-input-loads-silently](bugs/damaged-input-loads-silently.md) | an independent check of the known issues | mended, apart from a failed append that leaves no sign | with its group |
| [dashboard-draws-the-wrong-ring](bugs/dashboard-draws-the-wrong-ring.md) | an independent test of the dashboard in a browser | mended | yes |
| [dashboard-gives-up-slow-calls](bugs/dashboard-gives-up-slow-calls.md) | reading the code | mended | no |
| [dataframe-times-are-cut](bugs/dataframe-times-are-cut.md) | an attempt to break the fixes | mended | yes |
| [dead-disk-still-counts-as-copy](bugs/dead-disk-still-counts-as-copy.md) | an independent attempt to break the fixes for copies | mended before any release had it | yes |
| [default-quota-counts-one-racks-room](bugs/default-quota-counts-one-racks-room.md) | reading the code | open |  |
| [deletes-known-by-size-and-time](bugs/deletes-known-by-size-and-time.md) | the work on proofs of input | mended | no |
| [delta-capitals-become-null](bugs/delta-capitals-become-null.md) | an independent test of the connectors | mended | with its group |
| [delta-char-not-padded](bugs/delta-char-not-padded.md) | an independent test of the connectors | mended | yes |
| [delta-local-time-read-as-utc](bugs/delta-local-time-read-as-utc.md) | an independent test of the connectors | mended | yes |
| [diverged-etcd-never-whole](bugs/diverged-etcd-never-whole.md) | a run of the checks of the promises, and shown in the simulation | mended | no |
| [done-result-lost-with-one-machine](bugs/done-result-lost-with-one-machine.md) | an independent test of copies, racks and drains | mended | with its group |
| [dots-after-link-read-other-table](bugs/dots-after-link-read-other-table.md) | an independent test of the connectors | mended | with its group |
| [download-deletes-lookalike-draft](bugs/download-deletes-lookalike-draft.md) | an independent test of an analyst's work | mended | with its group |
| [drain-forgets-data-kept-for-newer-backup](bugs/drain-forgets-data-kept-for-newer-backup.md) | an independent test of the operator's tools | mended | yes |
| [drain-forgets-that-partner-was-blank](bugs/drain-forgets-that-partner-was-blank.md) | an independent test of the operator's tools | mended | no |
| [drain-releases-last-unread-copy](bugs/drain-releases-last-unread-copy.md) | an independent test of the operator's tools | mended | yes |
| [drain-succeeds-after-give-up](bugs/drain-succeeds-after-give-up.md) | an independent test of copies, racks and drains | mended | with its group |
| [drain-wait-believes-old-catalogue](bugs/drain-wait-believes-old-catalogue.md) | an independent test of the operator's tools | mended | yes |
| [drain-wait-never-ends-after-restore](bugs/drain-wait-never-ends-after-restore.md) | an independent test of the operator's tools | mended | yes |
| [drain-wait-of-down-node-never-ends](bugs/drain-wait-of-down-node-never-ends.md) | an independent attempt to break the fixes | mended | no |
| [drained-host-returns-beside-its-successor](bugs/drained-host-returns-beside-its-successor.md) | an independent test of the operator's tools | mended | no |
| [drained-node-returns-under-mates-name](bugs/drained-node-returns-under-mates-name.md) | an independent attempt to break the fixes for copies | mended | yes |
| [drained-while-silent-comes-back](bugs/drained-while-silent-comes-back.md) | an independent test of the operator's tools | mended | yes |
| [draining-most-voters-stops-cluster](bugs/draining-most-voters-stops-cluster.md) | an independent test of the operator's tools | mended | with its group |
| [early-job-done-in-one-rack](bugs/early-job-done-in-one-rack.md) | an independent test that followed earlier leads | mended | with its group |
| [early-load-does-not-fit](bugs/early-load-does-not-fit.md) | an independent test of the known bugs | mended | no |
| [edge-columns-refuse-capitals](bugs/edge-columns-refuse-capitals.md) | loading one small table as spreadsheets save it | mended | no |
| [edges-answer-from-squatted-name](bugs/edges-answer-from-squatted-name.md) | an independent test of access | mended | no |
| [edges-never-answers-across-cut](bugs/edges-never-answers-across-cut.md) | an independent check of clients' records | mended | no |
| [emails-taken-for-dates](bugs/emails-taken-for-dates.md) | an independent test of the connectors | mended | yes |
| [embedded-catalogue-single-copy](bugs/embedded-catalogue-single-copy.md) | a review of the known limits, and shown by an independent test | mended | with its group |
| [embedded-old-copy-forgets-writes](bugs/embedded-old-copy-forgets-writes.md) | a review of the known limits, and shown by an independent test | mended | with its group |
| [emptied-drained-nodes-fill-the-census](bugs/emptied-drained-nodes-fill-the-census.md) | an independent attempt to break the fixes for the catalogue | mended | yes |
| [emptied-nodes-count-after-reconnect](bugs/emptied-nodes-count-after-reconnect.md) | an independent attempt to break the fixes | mended | no |
| [empty-17th-part-widens-float32](bugs/empty-17th-part-widens-float32.md) | an independent test of the connectors | mended | no |
| [empty-etcd-leaves-no-leader](bugs/empty-etcd-leaves-no-leader.md) | an independent test of the core | mended | no |
| [empty-pagerank-never-converges](bugs/empty-pagerank-never-converges.md) | an independent test of the algorithms | mended | no |
| [empty-part-widens-float32](bugs/empty-part-widens-float32.md) | an independent attempt to break the fixes to input | mended | no |
| [ended-turn-refuses-emptied-folder](bugs/ended-turn-refuses-emptied-folder.md) | an independent test of the connectors | mended | no |
| [ended-upload-fails-successor](bugs/ended-upload-fails-successor.md) | a test that failed once on a busy host | mended | no |
| [escaped-row-taken-for-comment](bugs/escaped-row-taken-for-comment.md) | an independent test of the clients and connectors | mended | no |
| [estimate-ignores-joined-results](bugs/estimate-ignores-joined-results.md) | an independent test of memory and progress | mended | no |
| [estimate-ignores-stored-rows](bugs/estimate-ignores-stored-rows.md) | an independent test of memory and progress | mended | yes |
| [evicted-node-stays-ready](bugs/evicted-node-stays-ready.md) | an independent test of the operator's tools | mended | yes |
| [export-folder-can-be-taken](bugs/export-folder-can-be-taken.md) | the check of the promises (P57, P70) | mended for other accounts on a disk, and open in S3 | no |
| [export-footer-names-another-job](bugs/export-footer-names-another-job.md) | an independent test of an analyst's work | mended | with its group |
| [export-replaces-adopted-files](bugs/export-replaces-adopted-files.md) | an independent test of the known issues | mended | with its group |
| [extremes-over-both-ends-round](bugs/extremes-over-both-ends-round.md) | an attempt to break the fixes | mended | no |
| [failed-append-loads-through-glob](bugs/failed-append-loads-through-glob.md) | an independent attempt to break the fixes to input | mended | yes |
| [failed-download-leaves-no-note](bugs/failed-download-leaves-no-note.md) | the work on waiting commands | open |  |
| [failed-drain-makes-snapshot-gone](bugs/failed-drain-makes-snapshot-gone.md) | an independent test of the operator's tools | mended | no |
| [failed-job-is-not-stamped](bugs/failed-job-is-not-stamped.md) | an independent check of clients' records | mended | no |
| [failed-rerun-makes-night-young](bugs/failed-rerun-makes-night-young.md) | an independent check of clients' requests against the promises | mended | no |
| [failed-result-deletes-later-table](bugs/failed-result-deletes-later-table.md) | an independent test of an analyst's work | mended | with its group |
| [far-times-fail-path](bugs/far-times-fail-path.md) | an independent test of the algorithms | mended | no |
| [few-rows-of-failed-job-delete-export](bugs/few-rows-of-failed-job-delete-export.md) | an independent test of an analyst's work | mended | with its group |
| [first-value-loses-byte-order-mark](bugs/first-value-loses-byte-order-mark.md) | an independent test of the connectors | mended where it split a vertex, and otherwise open | yes |
| [float32-lost-beside-another-file](bugs/float32-lost-beside-another-file.md) | an independent test of an analyst's work | mended | with its group |
| [folder-values-change](bugs/folder-values-change.md) | an independent test of the connectors | mended | with its group |
| [formatted-number-makes-column-text](bugs/formatted-number-makes-column-text.md) | loading one small table as spreadsheets save it | mended | yes |
| [formatted-values-ordered-by-letters](bugs/formatted-values-ordered-by-letters.md) | reading the code | mended | yes |
| [freed-disks-keep-no-catalogue](bugs/freed-disks-keep-no-catalogue.md) | an independent test of the core | mended | no |
| [full-disks-fail-a-sound-job](bugs/full-disks-fail-a-sound-job.md) | a check of the manual against the promises | open |  |
| [full-disks-refuse-repeat-of-done-batch](bugs/full-disks-refuse-repeat-of-done-batch.md) | an independent attempt to break the fixes | open |  |
| [full-disks-take-turns-to-fail-load](bugs/full-disks-take-turns-to-fail-load.md) | an independent attempt to break the fixes to quarantine | mended | yes |
| [full-disks-write-has-no-tail](bugs/full-disks-write-has-no-tail.md) | a review of the known limits, and shown in the simulation | mended for new work; open for removals beyond a reserve | yes |
| [full-rack-fails-queued-jobs](bugs/full-rack-fails-queued-jobs.md) | an independent test of the core | mended | no |
| [give-up-overlooks-kept-data](bugs/give-up-overlooks-kept-data.md) | reading the code | mended | no |
| [give-up-says-nothing-is-lost](bugs/give-up-says-nothing-is-lost.md) | an independent test of the operator's tools | mended | with its group |
| [given-up-machines-return-and-fail-night](bugs/given-up-machines-return-and-fail-night.md) | an independent test of the fixes to requests | mended | no |
| [given-up-node-ready-at-new-leader](bugs/given-up-node-ready-at-new-leader.md) | an independent test of the operator's tools | mended | yes |
| [glob-misses-accented-names](bugs/glob-misses-accented-names.md) | an independent test of the clients and connectors | mended | yes |
| [grantees-repeat-through-link](bugs/grantees-repeat-through-link.md) | an independent test of access | mended | no |
| [growing-table-fails-waiting-batch](bugs/growing-table-fails-waiting-batch.md) | an independent test of requests | mended | yes |
| [half-float-loses-fraction](bugs/half-float-loses-fraction.md) | an independent test of the clients | mended | no |
| [header-flag-reverses-edges](bugs/header-flag-reverses-edges.md) | an independent test of the clients and connectors | mended | no |
| [heavy-pair-outside-where-fails-pagerank](bugs/heavy-pair-outside-where-fails-pagerank.md) | an independent test of the algorithms | mended, unless a job that has the pair shares the walk | yes |
| [iceberg-named-twice-doubles-rows](bugs/iceberg-named-twice-doubles-rows.md) | an independent test of the clients and connectors | mended | no |
| [iceberg-rename-reads-dropped-column](bugs/iceberg-rename-reads-dropped-column.md) | an independent test of the clients and connectors | mended | no |
| [iceberg-uncommitted-rows-load](bugs/iceberg-uncommitted-rows-load.md) | an independent check of the known issues | mended | with its group |
| [ids-on-one-disk-at-a-commit](bugs/ids-on-one-disk-at-a-commit.md) | the simulation, with `--groups --replay 82` at 801df0c6 | mended | yes |
| [jobs-from-before-upgrade-ignore-grants](bugs/jobs-from-before-upgrade-ignore-grants.md) | an independent test of the operator's tools | mended | no |
| [keyed-retry-refused-after-reload](bugs/keyed-retry-refused-after-reload.md) | an independent test of the fixes to requests | mended | yes |
| [keyed-submit-stopped-keeps-stale-tables](bugs/keyed-submit-stopped-keeps-stale-tables.md) | an independent test of the clients | mended | no |
| [killed-submit-keeps-stale-tables](bugs/killed-submit-keeps-stale-tables.md) | the work on a stopped one | mended | no |
| [large-matrix-cut-short-loads](bugs/large-matrix-cut-short-loads.md) | the work on damaged input | mended | no |
| [late-large-upload-spoils-table](bugs/late-large-upload-spoils-table.md) | the work on late calls to S3 | mended | no |
| [late-s3-call-spoils-table](bugs/late-s3-call-spoils-table.md) | an independent test of the known issues | mended | yes |
| [late-s3-removal-takes-marker](bugs/late-s3-removal-takes-marker.md) | an independent test of the known issues | mended for a removal that is up to a minute late | yes |
| [later-files-decimals-are-rounded](bugs/later-files-decimals-are-rounded.md) | an independent test of the connectors | mended | no |
| [later-revocation-hides-forgotten-one](bugs/later-revocation-hides-forgotten-one.md) | an independent test of the operator's tools | mended | with its group |
| [leader-without-mount-keeps-owners](bugs/leader-without-mount-keeps-owners.md) | an independent test of users' access | mended | no |
| [left-out-rack-loses-its-copies](bugs/left-out-rack-loses-its-copies.md) | an independent test of copies, racks and drains | mended | with its group |
| [leiden-below-louvain-on-few-large-groups](bugs/leiden-below-louvain-on-few-large-groups.md) | an independent test of the clients | mended, but for rare misses | no |
| [leiden-falls-below-louvain](bugs/leiden-falls-below-louvain.md) | an independent test of the algorithms | mended | yes |
| [like-gives-vertices-others-properties](bugs/like-gives-vertices-others-properties.md) | an independent test of loads | mended | with its group |
| [link-in-table-hides-partition](bugs/link-in-table-hides-partition.md) | an independent test of loads | mended | with its group |
| [linked-partition-loses-its-column](bugs/linked-partition-loses-its-column.md) | an independent test of loads | mended | with its group |
| [links-and-exports-outlive-revoke](bugs/links-and-exports-outlive-revoke.md) | the check of the promises (P58, P70), and an independent test of access | mended | yes |
| [load-credits-copy-known-rotten](bugs/load-credits-copy-known-rotten.md) | an independent test that followed earlier leads | mended | with its group |
| [load-returns-with-both-copies-in-one-rack](bugs/load-returns-with-both-copies-in-one-rack.md) | an independent test of copies, racks and drains | mended | with its group |
| [load-root-opens-closed-columns](bugs/load-root-opens-closed-columns.md) | the check of the promises (P57, P70) | mended for files that the operator has loaded or is loading, and open for others | yes |
| [log-on-frozen-disk-silences-node](bugs/log-on-frozen-disk-silences-node.md) | reading, during the mend of hung disks | mended | no |
| [long-decimals-come-out-rounded](bugs/long-decimals-come-out-rounded.md) | an independent test of the known issues | mended | with its group |
| [long-decimals-round-across-an-edge](bugs/long-decimals-round-across-an-edge.md) | the work on long decimals in results | mended | no |
| [longer-failure-timeout-evicts-node](bugs/longer-failure-timeout-evicts-node.md) | an independent test of memory and progress | mended | no |
| [lost-machine-fills-disks-in-turn](bugs/lost-machine-fills-disks-in-turn.md) | an independent test of copies, racks and drains | mended | with its group |
| [lost-origins-block-drains-for-ever](bugs/lost-origins-block-drains-for-ever.md) | an independent test of copies, racks and drains | mended | with its group |
| [lost-snapshot-blocks-its-reload](bugs/lost-snapshot-blocks-its-reload.md) | an independent test of the operator's tools | mended | yes |
| [many-places-are-rounded](bugs/many-places-are-rounded.md) | the work on long amounts | mended | yes |
| [metrics-fail-while-leader-waits](bugs/metrics-fail-while-leader-waits.md) | an independent test of the operator's tools | mended | with its group |
| [missing-date-turns-days-into-seconds](bugs/missing-date-turns-days-into-seconds.md) | an independent test of the clients | mended | no |
| [misspelt-except-opens-column](bugs/misspelt-except-opens-column.md) | an independent test of access and quotas | mended | with its group |
| [moved-link-fails-load-that-goes-on](bugs/moved-link-fails-load-that-goes-on.md) | an independent test of loads | mended in part | no |
| [names-and-values-silently-misread](bugs/names-and-values-silently-misread.md) | an independent test that followed earlier leads | mended | with its group |
| [narrowed-grant-fails-sound-jobs](bugs/narrowed-grant-fails-sound-jobs.md) | a check of the manual against the promises | open |  |
| [nat-among-integers-rounds-them](bugs/nat-among-integers-rounds-them.md) | an independent test of the connectors | mended | yes |
| [neighbours-overrun-shuts-everyone-out](bugs/neighbours-overrun-shuts-everyone-out.md) | an independent test of memory and progress | mended | no |
| [nested-between-swells-coordinator](bugs/nested-between-swells-coordinator.md) | an independent test of the analysts' tools | mended | yes |
| [networkx-drops-nanoseconds](bugs/networkx-drops-nanoseconds.md) | an independent test of an analyst's work | mended | with its group |
| [new-hosts-take-absent-names](bugs/new-hosts-take-absent-names.md) | an independent test of copies | mended | no |
| [new-leader-calls-blank-node-ready](bugs/new-leader-calls-blank-node-ready.md) | an independent test of the operator's tools | mended | yes |
| [new-leader-confirms-unkept-batch](bugs/new-leader-confirms-unkept-batch.md) | an independent attempt to break the fixes for the catalogue | mended | yes |
| [new-leader-fails-all-hung-disks](bugs/new-leader-fails-all-hung-disks.md) | an independent check of clients' records | mended | no |
| [new-leader-fails-queue-for-quota](bugs/new-leader-fails-queue-for-quota.md) | an independent test of the operator's tools | mended | no |
| [new-leader-mixes-vertex-file](bugs/new-leader-mixes-vertex-file.md) | an independent test of loads | mended | no |
| [newer-backup-brings-tokens-back](bugs/newer-backup-brings-tokens-back.md) | an independent test of the operator's tools | mended | with its group |
| [old-batch-with-failed-job-plants-stale-table](bugs/old-batch-with-failed-job-plants-stale-table.md) | an independent test of the clients | mended | no |
| [old-calendar-shifts-times](bugs/old-calendar-shifts-times.md) | an independent test of the connectors | mended | no |
| [old-delta-log-hides-iceberg](bugs/old-delta-log-hides-iceberg.md) | an independent test of the connectors | mended | with its group |
| [old-snapshot-adds-decimals-as-floats](bugs/old-snapshot-adds-decimals-as-floats.md) | an independent test of the operator's tools | mended | with its group |
| [one-machine-name-in-two-racks](bugs/one-machine-name-in-two-racks.md) | an independent test of the copies | mended | no |
| [one-node-ending-makes-up-kill-all](bugs/one-node-ending-makes-up-kill-all.md) | an independent test of the operator's tools | mended | yes |
| [operators-load-blocks-jobs](bugs/operators-load-blocks-jobs.md) | reading the scheduler | open |  |
| [operators-mount-blocks-users-loads](bugs/operators-mount-blocks-users-loads.md) | an independent attempt to break the fixes | mended before any release had it | no |
| [operators-reload-strands-users-jobs](bugs/operators-reload-strands-users-jobs.md) | an independent check of clients' requests against the promises | mended | yes |
| [origins-written-off-while-away](bugs/origins-written-off-while-away.md) | reading the code | mended | no |
| [other-groups-jobs-restart](bugs/other-groups-jobs-restart.md) | an independent check of clients' records | mended | no |
| [outage-leaves-uploads-open](bugs/outage-leaves-uploads-open.md) | reading the code | mended while the process lives | no |
| [overtaken-night-replaces-later-table](bugs/overtaken-night-replaces-later-table.md) | an independent test of an analyst's work | mended | with its group |
| [own-column-pruned-by-folder](bugs/own-column-pruned-by-folder.md) | an independent test of the connectors | open |  |
| [padded-hours-become-text](bugs/padded-hours-become-text.md) | an independent attempt to break the fixes to input | mended | no |
| [plain-http-retry-acts-twice](bugs/plain-http-retry-acts-twice.md) | an independent test of requests | mended | no |
| [polars-int128-loads-as-bytes](bugs/polars-int128-loads-as-bytes.md) | an independent test of the connectors | mended | no |
| [polars-objects-load-as-addresses](bugs/polars-objects-load-as-addresses.md) | an independent test of the connectors | mended | yes |
| [position-deletes-swell-plan](bugs/position-deletes-swell-plan.md) | an independent test of the connectors | mended | with its group |
| [power-cut-calls-results-lost](bugs/power-cut-calls-results-lost.md) | the audit, in CI | mended | yes |
| [printed-decimal-changes-last-digit](bugs/printed-decimal-changes-last-digit.md) | an attempt to break the fixes | mended | no |
| [pruned-header-reverses-edges](bugs/pruned-header-reverses-edges.md) | an independent test of the connectors | mended | with its group |
| [python-batch-forgets-removed-jobs](bugs/python-batch-forgets-removed-jobs.md) | an independent test of the fixes to requests | mended | no |
| [python-columns-that-are-no-lists](bugs/python-columns-that-are-no-lists.md) | an independent test of the connectors | mended | no |
| [python-dict-of-dicts-loads-labels](bugs/python-dict-of-dicts-loads-labels.md) | an independent test of the connectors | mended | no |
| [python-raises-other-errors](bugs/python-raises-other-errors.md) | giving each method arguments of the wrong kind | mended | no |
| [python-refuses-long-filter](bugs/python-refuses-long-filter.md) | an independent test of the clients | mended | no |
| [python-uses-another-clusters-job](bugs/python-uses-another-clusters-job.md) | an independent test of an analyst's work | mended | with its group |
| [quarantine-fails-job](bugs/quarantine-fails-job.md) | an independent check of clients' records against the promises | mended | no |
| [question-stands-in-for-night](bugs/question-stands-in-for-night.md) | an independent test of the operator's tools | mended | yes |
| [rack-cut-strands-tonights-snapshot](bugs/rack-cut-strands-tonights-snapshot.md) | an independent test of the operator's tools | mended | no |
| [rack-loses-large-packets](bugs/rack-loses-large-packets.md) | an independent test of the core | mended | no |
| [random-rounding-misses-tolerance](bugs/random-rounding-misses-tolerance.md) | an attempt to break the bound of random rounding | mended | no |
| [rare-lake-types-refused](bugs/rare-lake-types-refused.md) | an independent test of the connectors | mended | yes |
| [ray-host-lost-to-brief-disk-fault](bugs/ray-host-lost-to-brief-disk-fault.md) | an independent test of the clients and connectors | mended | no |
| [ready-ignores-data-kept-for-newer-backup](bugs/ready-ignores-data-kept-for-newer-backup.md) | an independent test of the operator's tools | mended | yes |
| [rebuilt-rack-outruns-live-nodes](bugs/rebuilt-rack-outruns-live-nodes.md) | an independent check of a cluster under load and faults | mended | no |
| [refusals-tell-too-much](bugs/refusals-tell-too-much.md) | an independent test of access | mended | no |
| [refused-export-closes-the-root](bugs/refused-export-closes-the-root.md) | an independent test of users' access | mended | with its group |
| [refused-old-batch-plants-stale-table](bugs/refused-old-batch-plants-stale-table.md) | an attempt to break the fixes | mended | yes |
| [reload-drops-good-night](bugs/reload-drops-good-night.md) | an independent check of clients' requests against the promises | mended | no |
| [reload-skips-other-snapshots-used-result](bugs/reload-skips-other-snapshots-used-result.md) | an independent check of clients' requests against the promises | mended | yes |
| [removed-load-comes-back](bugs/removed-load-comes-back.md) | an independent test of requests | mended | no |
| [removed-snapshot-opens-closed-file](bugs/removed-snapshot-opens-closed-file.md) | an independent test of the operator's tools | open |  |
| [removing-failed-jobs-makes-night-good](bugs/removing-failed-jobs-makes-night-good.md) | an independent test of the operator's tools | mended | with its group |
| [repair-calls-dead-holder-for-each-shard](bugs/repair-calls-dead-holder-for-each-shard.md) | the audit of loads, in one of many repeats | mended | no |
| [repaired-rack-has-no-tail](bugs/repaired-rack-has-no-tail.md) | an independent test of the core | mended | no |
| [repeated-download-keeps-damaged-file](bugs/repeated-download-keeps-damaged-file.md) | an independent attempt to break the fixes | open |  |
| [repeated-download-rewrites-adopted-file](bugs/repeated-download-rewrites-adopted-file.md) | an independent test of the connectors | mended | yes |
| [repeated-load-gives-first-warnings](bugs/repeated-load-gives-first-warnings.md) | an independent test of loads | mended | no |
| [repeated-load-in-outage-strips-results](bugs/repeated-load-in-outage-strips-results.md) | an independent check of clients' requests against the promises | mended | yes |
| [repeated-load-returns-on-one-machine](bugs/repeated-load-returns-on-one-machine.md) | an independent test of the copies | mended | no |
| [repeated-rerun-is-confirmed-unkept](bugs/repeated-rerun-is-confirmed-unkept.md) | an independent attempt to break the fixes for the catalogue | mended | yes |
| [repeated-s3-export-renames-files](bugs/repeated-s3-export-renames-files.md) | an independent test of the connectors | mended | no |
| [replaced-coordinator-still-answers](bugs/replaced-coordinator-still-answers.md) | an independent attempt to break the fixes for the catalogue | mended, but open for a clone | yes |
| [rerun-batch-cannot-be-joined](bugs/rerun-batch-cannot-be-joined.md) | an independent test of an analyst's work | mended, unless the second load placed the vertices differently, as on another number of shards | no |
| [rerun-batch-skips-results-without-columns](bugs/rerun-batch-skips-results-without-columns.md) | the work on such results | mended | no |
| [rerun-destroys-result-it-cannot-remake](bugs/rerun-destroys-result-it-cannot-remake.md) | an independent test of copies and outages | mended | with its group |
| [rerun-export-deletes-adopted-files](bugs/rerun-export-deletes-adopted-files.md) | an independent test of the connectors | mended | no |
| [rerun-fires-wait-alert](bugs/rerun-fires-wait-alert.md) | an independent test of the operator's tools, by reading | mended | no |
| [rerun-lengthens-the-night](bugs/rerun-lengthens-the-night.md) | an independent test of the dashboard | mended | no |
| [rerun-reads-anothers-result](bugs/rerun-reads-anothers-result.md) | an independent test of access and quotas | mended | with its group |
| [reshaped-columns-fill-the-disk](bugs/reshaped-columns-fill-the-disk.md) | reading the code | mended | no |
| [respelled-uuid-across-an-edge](bugs/respelled-uuid-across-an-edge.md) | an independent test of the clients | mended | no |
| [restart-fails-queue-for-quota](bugs/restart-fails-queue-for-quota.md) | an independent test of the operator's tools | mended | yes |
| [restart-makes-blank-catalogue-sound](bugs/restart-makes-blank-catalogue-sound.md) | an independent attempt to break the keeping of the embedded catalogue | mended | yes |
| [restarting-unread-holders-makes-snapshot-gone](bugs/restarting-unread-holders-makes-snapshot-gone.md) | an independent test of the fixes to requests | mended | yes |
| [restarts-pile-vertex-table-on-one-disk](bugs/restarts-pile-vertex-table-on-one-disk.md) | an independent test of copies, racks and drains | mended | with its group |
| [restless-leader-splits-unqueued-job](bugs/restless-leader-splits-unqueued-job.md) | seed 163 of the simulation with `--faltering` | mended | yes |
| [restore-as-root-locks-out-owner](bugs/restore-as-root-locks-out-owner.md) | an independent test of the operator's tools | mended | yes |
| [restore-brings-drained-nodes-back](bugs/restore-brings-drained-nodes-back.md) | an independent test of the core | mended, but open for a node that was down throughout | no |
| [restore-revives-grant-without-token](bugs/restore-revives-grant-without-token.md) | an independent test of the operator's tools | mended | yes |
| [restore-trusts-former-voters](bugs/restore-trusts-former-voters.md) | a review of the known limits | mended | yes |
| [restore-turns-rejoined-nodes-away](bugs/restore-turns-rejoined-nodes-away.md) | an independent attempt to break the fixes for copies | mended before any release had it | yes |
| [restored-catalogue-calls-holders-drained](bugs/restored-catalogue-calls-holders-drained.md) | an independent test of the operator's tools | mended | no |
| [restored-catalogue-calls-returned-node-drained](bugs/restored-catalogue-calls-returned-node-drained.md) | an independent test of the operator's tools | mended | no |
| [restored-rerun-deletes-newer-backups-result](bugs/restored-rerun-deletes-newer-backups-result.md) | an independent check of clients' requests, from reading the code | mended | no |
| [restores-share-a-term](bugs/restores-share-a-term.md) | an independent test of the operator's tools | mended | yes |
| [retention-fails-users-load](bugs/retention-fails-users-load.md) | an independent test of loads | mended | no |
| [retry-refused-during-interrupted-reload](bugs/retry-refused-during-interrupted-reload.md) | seeds 1023 and 1032 of the simulation with `--away` | mended | no |
| [returned-node-is-not-awaited-by-census](bugs/returned-node-is-not-awaited-by-census.md) | an independent attempt to break the fixes for the catalogue | mended | yes |
| [returned-result-never-gets-its-columns](bugs/returned-result-never-gets-its-columns.md) | the simulation with `--away`, in about one seed of six | mended | no |
| [returning-machines-fail-the-reload](bugs/returning-machines-fail-the-reload.md) | an independent test of copies and outages | mended | with its group |
| [reused-key-skips-revocation](bugs/reused-key-skips-revocation.md) | an independent test of the operator's tools | mended | no |
| [rings-call-reloaded-snapshot-removed](bugs/rings-call-reloaded-snapshot-removed.md) | reading the code | mended | no |
| [rival-exports-nest-tables](bugs/rival-exports-nest-tables.md) | an independent test of an analyst's work | mended | with its group |
| [rolling-start-never-ready](bugs/rolling-start-never-ready.md) | an independent attempt to break the fix that caused it | mended before any release had it | no |
| [rotten-tail-is-never-mended](bugs/rotten-tail-is-never-mended.md) | an independent attempt to break the fixes for the catalogue | mended | no |
| [rows-across-cut](bugs/rows-across-cut.md) | an independent test of the core | mended | yes |
| [s3-faults-still-fail-work](bugs/s3-faults-still-fail-work.md) | reading, after an earlier mend | mended | yes |
| [same-size-and-time-is-unchanged](bugs/same-size-and-time-is-unchanged.md) | an independent check of the known issues | mended | with its group |
| [shared-disk-counts-for-each-node](bugs/shared-disk-counts-for-each-node.md) | reading the code | mended | no |
| [shared-weighted-pagerank-is-nan](bugs/shared-weighted-pagerank-is-nan.md) | an independent test of the fixes to values | mended | no |
| [short-first-job-takes-room-of-search](bugs/short-first-job-takes-room-of-search.md) | an independent attempt to break the fixes | open |  |
| [short-search-waits-for-layout](bugs/short-search-waits-for-layout.md) | an independent check of clients' records | mended | no |
| [short-search-waits-for-memory](bugs/short-search-waits-for-memory.md) | an independent check of the promises | mended | yes |
| [shrinking-the-chart-loses-results](bugs/shrinking-the-chart-loses-results.md) | an independent test of the operator's tools | mended | with its group |
| [sigterm-of-two-nodes-saves-nothing](bugs/sigterm-of-two-nodes-saves-nothing.md) | an independent test of copies, racks and drains | mended | with its group |
| [silent-machines-ids-count-again](bugs/silent-machines-ids-count-again.md) | seed 800128 of the simulation with `--operator` | mended | no |
| [slow-clock-restore-reuses-job-ids](bugs/slow-clock-restore-reuses-job-ids.md) | an independent test of earlier leads | mended | yes |
| [slow-etcd-link-leaves-no-leader](bugs/slow-etcd-link-leaves-no-leader.md) | an independent test of size and slowness | mended | no |
| [slow-first-column-fails-download](bugs/slow-first-column-fails-download.md) | an independent test of size and slowness | mended | no |
| [slow-link-is-called-silent-for-ever](bugs/slow-link-is-called-silent-for-ever.md) | an independent test under stress | mended | yes |
| [slow-link-never-takes-batch](bugs/slow-link-never-takes-batch.md) | an independent test of size and slowness | mended | no |
| [slow-lookup-never-answers](bugs/slow-lookup-never-answers.md) | an independent test of size and slowness | mended | no |
| [slow-s3-fails-load](bugs/slow-s3-fails-load.md) | an independent test of size and slowness | mended | no |
| [slow-s3-never-takes-download](bugs/slow-s3-never-takes-download.md) | an independent test of size and slowness | mended | no |
| [small-group-fails-edge-job](bugs/small-group-fails-edge-job.md) | an independent reading of the limits that are near at the full size | mended | no |
| [small-machine-fails-every-job](bugs/small-machine-fails-every-job.md) | an independent test of memory and progress | mended | yes |
| [snapshot-names-leak-and-squat](bugs/snapshot-names-leak-and-squat.md) | the check of the promises | mended |  |
| [sound-machines-called-slow](bugs/sound-machines-called-slow.md) | two independent checks of the promises | mended | no |
| [sound-rack-left-out-of-commit](bugs/sound-rack-left-out-of-commit.md) | an independent check of clients' records against the promises | mended | no |
| [spark-csv-parts-split-an-id](bugs/spark-csv-parts-split-an-id.md) | an independent test of the clients and connectors | mended | no |
| [spark-dynamic-overwrite-refused](bugs/spark-dynamic-overwrite-refused.md) | an independent attempt to break the fixes to input | mended | no |
| [spark-lz4-called-damaged](bugs/spark-lz4-called-damaged.md) | an independent test of the clients and connectors | mended | no |
| [spark-quoted-backslash-splits-id](bugs/spark-quoted-backslash-splits-id.md) | an independent test of the connectors | mended | yes |
| [spec-drops-a-whole-table](bugs/spec-drops-a-whole-table.md) | an independent test of the connectors | mended | with its group |
| [spec-mixes-two-versions](bugs/spec-mixes-two-versions.md) | an independent test of the connectors | mended | with its group |
| [spec-splits-vertices](bugs/spec-splits-vertices.md) | an independent test of the connectors | mended | with its group |
| [spec-takes-floats-for-decimals](bugs/spec-takes-floats-for-decimals.md) | an independent test of an analyst's work | mended | with its group |
| [spec-type-replaces-column](bugs/spec-type-replaces-column.md) | an independent test of the connectors | mended | no |
| [spec-where-takes-another-tables-type](bugs/spec-where-takes-another-tables-type.md) | an independent attempt to break the fixes to input | mended | no |
| [spoilt-copy-is-published](bugs/spoilt-copy-is-published.md) | an independent test of the clients | mended | no |
| [spot-disks-count-as-room](bugs/spot-disks-count-as-room.md) | an independent test of the operator's tools | mended | no |
| [spot-machine-copy-counts](bugs/spot-machine-copy-counts.md) | an independent test of copies, racks and drains | mended | with its group |
| [sssp-overflows-to-infinity](bugs/sssp-overflows-to-infinity.md) | an independent test of the algorithms | mended | no |
| [stale-hint-confirms-uncommitted-rows](bugs/stale-hint-confirms-uncommitted-rows.md) | an independent test of open leads | mended | with its group |
| [start-deletes-lookalike-draft](bugs/start-deletes-lookalike-draft.md) | an independent test of the known issues | mended | with its group |
| [stopped-spot-node-stops-cluster](bugs/stopped-spot-node-stops-cluster.md) | an independent attempt to break the fixes for copies | mended before any release had it | yes |
| [stopped-submit-keeps-stale-tables](bugs/stopped-submit-keeps-stale-tables.md) | an independent test of the clients | mended | yes |
| [sum-done-in-one-rack](bugs/sum-done-in-one-rack.md) | an independent test that followed earlier leads | mended | with its group |
| [survivor-of-two-called-stray](bugs/survivor-of-two-called-stray.md) | an independent attempt to break the keeping of the embedded catalogue | mended, unless the survivor has restarted | yes |
| [table-behind-glob-is-not-pinned](bugs/table-behind-glob-is-not-pinned.md) | reading the code | mended | no |
| [text-and-type-guesses-left](bugs/text-and-type-guesses-left.md) | an independent check of the known issues | mended | with its group |
| [text-values-change-silently](bugs/text-values-change-silently.md) | an independent test of the clients and connectors | mended | no |
| [thousands-point-judged-by-file](bugs/thousands-point-judged-by-file.md) | an independent attempt to break the fixes to input | mended | no |
| [thousands-point-shrinks-amounts](bugs/thousands-point-shrinks-amounts.md) | an independent test of the connectors | mended | with its group |
| [token-revoked-before-upgrade-returns](bugs/token-revoked-before-upgrade-returns.md) | an independent test of the operator's tools | mended | no |
| [transfers-outlive-revoke](bugs/transfers-outlive-revoke.md) | reading the fix for links and exports | mended | no |
| [twice-damaged-pack-stays](bugs/twice-damaged-pack-stays.md) | the simulation, in CI | mended | yes |
| [twin-coordinators-fight-for-ever](bugs/twin-coordinators-fight-for-ever.md) | an independent test of the operator's tools | mended | no |
| [two-embedded-leaders-both-confirm](bugs/two-embedded-leaders-both-confirm.md) | an independent attempt to break the keeping of the embedded catalogue | mended | yes |
| [two-scales-give-forty-digits](bugs/two-scales-give-forty-digits.md) | an independent test of the connectors | mended | yes |
| [two-schemas-pass-for-one-version](bugs/two-schemas-pass-for-one-version.md) | an independent test of the clients | mended | no |
| [unacknowledged-write-stops-coordinators](bugs/unacknowledged-write-stops-coordinators.md) | a review of the known limits, and shown in the simulation | mended | no |
| [underscore-hides-rows](bugs/underscore-hides-rows.md) | an independent test of the connectors | mended | yes |
| [unread-rot-counts-as-copy](bugs/unread-rot-counts-as-copy.md) | an independent test of the known issues | mended | with its group |
| [unseen-oom-never-fails-job](bugs/unseen-oom-never-fails-job.md) | reading, during an earlier mend | open |  |
| [up-cannot-upgrade-on-full-disk](bugs/up-cannot-upgrade-on-full-disk.md) | an independent test of the operator's tools | mended | no |
| [up-ignores-changed-settings](bugs/up-ignores-changed-settings.md) | an independent test of the operator's tools | mended | with its group |
| [up-ignores-numbers-of-machines](bugs/up-ignores-numbers-of-machines.md) | an independent test of the operator's tools | mended | yes |
| [upgrade-blames-user-for-anothers-removed-job](bugs/upgrade-blames-user-for-anothers-removed-job.md) | an independent test of the fixes to requests | open |  |
| [upgrade-breaks-exports](bugs/upgrade-breaks-exports.md) | an independent test of the fixes to results | kept, as upgrade steps |  |
| [upgrade-lets-backup-replace-newer](bugs/upgrade-lets-backup-replace-newer.md) | an independent test of the operator's tools | mended | yes |
| [user-cannot-export-own-result](bugs/user-cannot-export-own-result.md) | an independent test of access and quotas | mended | with its group |
| [users-link-to-partition-loses-its-day](bugs/users-link-to-partition-loses-its-day.md) | an independent attempt to break the fixes to input | mended | no |
| [users-publishing-link-fails-load](bugs/users-publishing-link-fails-load.md) | an independent attempt to break the fixes to input | mended | no |
| [uses-of-wide-result-swell-leader](bugs/uses-of-wide-result-swell-leader.md) | an independent test of access and quotas | mended | with its group |
| [valid-lake-tables-refused](bugs/valid-lake-tables-refused.md) | an independent test of the connectors | mended | with its group |
| [voters-beyond-assumptions](bugs/voters-beyond-assumptions.md) | a review of the known limits | no fix is possible |  |
| [voters-wait-for-dead-machine](bugs/voters-wait-for-dead-machine.md) | a review of the known limits, and shown by an independent test | mended for four machines | yes |
| [wait-succeeds-after-failed-rerun](bugs/wait-succeeds-after-failed-rerun.md) | an independent test of the fixes to requests | mended | no |
| [wait-succeeds-with-lost-results](bugs/wait-succeeds-with-lost-results.md) | an independent test of the fixes to requests | mended | no |
| [waiting-export-fills-emptied-folder](bugs/waiting-export-fills-emptied-folder.md) | an attempt to break the fix for `submit --out` | mended | no |
| [waiting-submit-fills-emptied-folder](bugs/waiting-submit-fills-emptied-folder.md) | the work on overtaken nights | mended | no |
| [waiting-write-hides-results-from-new-leader](bugs/waiting-write-hides-results-from-new-leader.md) | CI, where `test_new_leader_fails_all_hung_disks.py` failed once | mended | no |
| [wandering-slowness-restarts-load](bugs/wandering-slowness-restarts-load.md) | the runs at the real size, and reproduced by an independent test of size and slowness | mended | no |
| [wandering-slowness-restarts-storing](bugs/wandering-slowness-restarts-storing.md) | the narrow night | mended | no |
| [wandering-slowness-starves-pagerank](bugs/wandering-slowness-starves-pagerank.md) | an independent test of size and slowness, and again by a rerun of that test after the first fix | mended | yes |
| [wide-cut-found-slowly](bugs/wide-cut-found-slowly.md) | an independent test of the core | open; no fix has been tried |  |
| [wide-results-fill-the-disks](bugs/wide-results-fill-the-disks.md) | an independent test of access and quotas | mended | with its group |
| [widened-partition-revives-rows](bugs/widened-partition-revives-rows.md) | an independent test of the connectors | mended | with its group |
| [zero-link-speed-crashes-leader](bugs/zero-link-speed-crashes-leader.md) | the narrow night | mended | no |
