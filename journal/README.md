# Journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.

**The idea**
- [What the mirroring literature taught us](mirroring-literature.md)
- [Which copies to keep](mirror-rule.md)
- [Which node a vertex goes to](placement-of-vertices.md), and [placement that minimises messages on any graph](multilevel-placement.md)
- [Why the superstep exchange is our own](own-exchange.md)

**The engine**
- [One program a pass](one-program-a-pass.md), which took the place of tasks in lockstep
- [PageRank as a walk of sixteen lanes, and differences on the wire](pagerank-walk.md), and [fewer bytes for those](pagerank-bytes.md)
- [Rounding ranks at random, and guessing them](random-rounding.md)
- [Letting a third node add up an edge](third-node.md), which was counted and not built into the engine
- [Betweenness: sixteen sources a round, along shortest paths only](shortest-paths.md), [a cheaper level](gathering-paths.md), and [what it keeps](room-for-paths.md)
- [Betweenness in rounds of up to 64 sources](wide-rounds.md), [compact copies for PageRank's small lanes](compact-lanes.md), and [the batch's profile](batch-profile.md)
- [Why a pass took so long to begin](beginning-a-pass.md), and [keeping its cores and links busy](busy-passes.md)
- [Betweenness on machines: memory, bytes and waiting](paths-on-machines.md)
- [Passes in scarce memory](scarce-memory.md): turns, and when a thin pass may start
- [Programs for one job](one-job-programs.md): what the engine supplies, and what that cost
- [The superstep's inner loops, and sharing them](superstep-kernels.md)
- [Keeping one node busy](one-node.md): vertex maps, serial parts, and what is still slow
- [One search for all jobs](shared-searches.md), and [components by a search and a forest](forests.md)
- [Searches of deep graphs](deep-searches.md): many hops between barriers
- [Fewer lanes for the same PageRanks](pagerank-lanes.md)
- [State in proportion to the work: stages, compact copies and widths](state-in-proportion.md)
- [The kernels, once communities were together](after-placement.md)
- [Thirty-two bits on the wire, with a proof](narrow-numbers.md)
- [Peeling many filters at once](peeling.md): k-cores and core numbers, and [finishing the highest cores on one node](gathering-cores.md), which was removed
- [What the engine could do without](smaller-engine.md)
- [Components and core numbers in few supersteps](components-and-cores.md), and [core numbers again](core-numbers.md)
- [Degrees, parents, a tolerance, triangles and cycles](more-algorithms.md), as a test of the API
- [Arithmetic, aggregates, and results of other snapshots](aggregates.md)
- [Functions, CASE and times in expressions](functions-and-times.md)
- [Exact sums, and what else a value may be](exact-sums.md), and [totals that no order changes](totals-in-any-order.md)
- [Leiden, with the same answer on any cluster](leiden.md)
- [Triangles, distances and strong components, against GBBS](triangles-and-distances.md)
- [Weights and times beside the lists](edge-values.md), and [cycles in time order](timed-cycles.md)
- [Where the analysts' night goes, and what its jobs can share](sharing-the-rows.md), and [dropping isolated vertices](isolated-vertices.md)
- [A result with a row for each payment](a-row-for-each-payment.md)
- [Cycles from every vertex](cycles-from-every-vertex.md), and [aggregates in one sweep](one-sweep.md)
- [Edge filters: derived layouts against masks](edge-filters.md)
- [One search on one large node](lone-search.md)
- [Barriers](barriers.md), [flow control](flow-control.md), [threads for links](link-threads.md), [routing](routing.md) and [combining on the way](combining.md)
- [A credit that never came](bugs/shrunken-window-stops-a-pass.md)
- [Thin supersteps: one trip across the network](thin-supersteps.md), and [a node's threads](threads.md)
- [A thousand nodes on a network that drops packets](congestion.md)
- [One superstep loop for the engine and the loader](one-superstep-loop.md)
- [One budget for every allocation](memory-budget.md), [memory that buys lanes](memory-buys-lanes.md), and [a year of nights](soak.md)
- [Scheduling](scheduling.md), and [predicting a node's peak](estimate.md)

**Data**
- [Reading input, and filters](input.md)
- [A load never guesses](no-guesses.md)
- [Named zones, national notations and warehouses' side files](national-notations.md)
- [Reading text many rows at a time](reading-text.md)
- [Columns on Arrow, and what stayed hand-written](arrow-columns.md), and [Parquet inside the memory limit](parquet-memory.md)
- [Edge columns, and one change of the stored format](stored-rows.md), [keeping a placement](kept-placement.md), [string ids](string-ids.md), [columns that no job names](wide-tables.md), and [the lake](the-lake.md)
- [Carrying rows over from last night, and objects that snapshots share](carried-rows.md)
- [A snapshot is a list of shared segments](segments.md), which took the place of carrying
- [Searching only the busy vertices](following-the-busy.md), [ids by prefix](ids-by-prefix.md), and [a load that sends on all links at once](all-links-at-once.md)
- [A question costs what it touches](small-questions.md): the index of ids, timelines and neighbourhoods
- [Every vertex's origin, one length at a time](origins-by-length.md), which is built and not released
- [Parents for `sssp`, and advice in place of five features](paths-and-advice.md)
- [One account](one-account.md): `vertex`, the latest rows at a hub, the origin of a ring, and the account's page
- [Google's and Azure's stores, and tables by name](other-clouds.md), and [ids of several columns](compound-ids.md)
- [Which of an Iceberg table's files was committed](iceberg-commits.md)
- [A load in fewer bytes, with smaller tasks](leaner-load.md)
- [Loading](load.md), and [a load's memory](load-memory.md)
- [A quicker load, and a batch that does not wait for it](load-beside-the-batch.md)
- [The load on uneven machines, in little memory, and at the real size](load-on-uneven-machines.md)
- [What a load needs at the real size](load-at-the-real-size.md)
- [A load goes on from its stored ids](resuming-a-load.md), [spares a slow machine](round-a-slow-machine.md), and [gets round stalled threads](stalled-threads.md)
- [More than 2³² edges on a node](many-edges.md)
- [Blocks and outputs on disk](stored-formats.md), and [blobs in packs](storage.md)

**Failures**
- [Checkpoints by replay](checkpoints-by-replay.md), and [what faults cost a night](faulty-night.md)
- [Sessions, epochs, and no recovery code](recovery.md)
- [A job is committed when it ends](early-commits.md)
- [Pieces that are added up once, and passes that move](pieces-and-moves.md)
- [Where copies go](placement-of-copies.md), [racks](racks.md), and [spread or spare](spread-or-spare.md)
- [The catalogue](catalogue.md)
- [Reading the recovery code against its promises](review-of-recovery.md)
- [A catalogue that has gone back, or was never written](old-catalogue.md)
- [Voters: no confirmed write is forgotten](voters.md)
- [Versions, a catalogue that heals, and backups](versions-and-backups.md)
- [A job that crashes its nodes](crashes.md)
- [Keys, names, unreadable records, and work that waits for memory](hostile-users-and-the-scheduler.md)
- [Grants, and loads that can be repeated](grants.md)
- [The coordinator as parts that own their state](parts-of-the-coordinator.md)
- [Groups: moving the graph instead of the messages](groups.md)
- [Small groups, and stolen time in the scheduler](small-groups.md)
- [Dealing work by what the night measures](dealing.md), in place of the forecast
- [One rule for turns](one-rule-for-turns.md): deadlines, one way to suspend and one budget, in place of a turn within a minute
- [Planning a real night](planning-a-real-night.md), where memory is scarcer than cores or links
- [The longest chain first](chains.md), what no order can gain, and the expected finish
- [What holds a batch on real machines](batch-on-machines.md): six designs that gained nothing, and when single machines win
- [Building a layout fast enough to do it every night](building-layouts.md)
- [A compressed layout](compressed-layout.md)
- [Slow or dead, and what a lost machine costs](slow-or-dead.md)
- [Finding a machine that limps](slow-machines.md)
- [A node has one standing](standings.md)
- [How long work waits for a slow or silent machine](patience.md)
- [A layout's seats outlive their machines](seats.md)
- [Work gets turns in a rolling restart](rolling-restarts.md)
- [Simulation and fuzzing](simulation.md)
- [The tests side by side](quicker-tests.md)
- [Real cores for timed tests](real-cores-for-tests.md)
- [Fault tests that changed with the designs](changed-fault-tests.md)
- [Tests that fail by chance](failures-by-chance.md)
- [The audit](audit.md)
- [An audit without excuses](audit-without-excuses.md)
- [Checks of the promises](promise-checks.md), and [where the documents contradicted them](contradictions.md)
- [A second attack on the mended cluster](second-attack.md)
- [Auditing attacks, power losses and tight memory](audit-attacks.md)
- [Auditing groups, slow machines and chained jobs](audit-groups.md)
- [Auditing shared passes, pieces, and batches that do not wait for their load](audit-shared-passes.md)
- [A node that looked cut off, and a seed that did not replay](false-cuts.md)
- [Auditing loads that go on without a silent machine](audit-young-loads.md)

**Users**
- [Seeing where a night went](timeline.md): `busy` and the timeline
- [The dashboard](dashboard.md): what it polls, what a night is, downloads, rings and footers
- [The client, and a cluster on one host](clients.md)
- [Jobs that use other jobs' results](uses.md)
- [Exports by the nodes, and picking a few rows](export.md)
- [One store, and who makes the calls on it](one-store.md)
- [The Python client and deployment](python.md)
- [Who may do what, and what TLS costs](security.md)
- [Bounding requests and connections](limits.md)
- [A bound for every route, rehearsal at admission, and a quota that follows the disks](route-bounds.md)
- [Tracing an update and adding an algorithm, from the documents alone](first-reader.md)
- [Imports that run one way, and the feature `lake`](one-way-imports.md)
- [Reading it all again, and trying it as a stranger](second-reading.md)

**Measuring**
- [The synthetic graphs and the two nights](night.md)
- [A rough graph, and random nights that look for cliffs](rough-night.md), and [hunting for those cliffs](cliffs.md)
- [The long night, its slow variant and its roofline](long-night.md)
- [The tenth: where sixteen machines wait](the-tenth.md)
- [A reference that can be believed](reference.md)
- [Checking every answer at the real size](lifted-graph.md), and [rehearsing that size](real-size.md)
- [Where the time of a night goes](where-the-time-goes.md), phase by phase and beside the limit
- [Adding machines](adding-machines.md), [how many a night needs](how-many-machines.md), [a thousand nodes](thousand-nodes.md) on which no job ended, and [the nights on 300 and 1,000 nodes that did end](hundreds-of-machines.md)
- [What held the nights' higher peaks](what-holds-the-peak.md)
- [The builds between 0.1.0 and 0.2.0](builds-before-0.2.md), with their upgrade steps
- [The baseline](baseline.md), and [what the mends cost a night](cost-of-the-mends.md)
- Earlier builds' figures, [on one host](earlier-benchmarks.md) and [on machines](earlier-scaling.md)
- [Making the peers as fast as we could](peer-baselines.md)

## Bugs

One file for each: how it showed, its cause, its fix and its test, what the fix cost, and what the attempt to break it found.

[The README](../README.md#known-issues) lists those that are open.

- [The bugs found since 2c3c7b0a, and what their fixes cost](bug-round.md)
- [A night over narrow links](narrow-night.md)
- [Known faults that have no test](untested-faults.md)
- [Which recorded faults in answers, input and output still show](open-answers.md)
- [One design for hangs, overload and many files](one-connection.md), and how far it has come
- [The work towards 0.2 that was not released](unreleased-work.md)
- [When a slow node is worth shunning](price-of-shunning.md)

**Mended since 0.2.0**
- [The alias `other` meant two things in one job](bugs/alias-of-an-end.md)
- [A load lost its pinned versions if an Iceberg table's schema was newer than its snapshot](bugs/altered-iceberg-table-unpins-load.md)
- [A 32-bit float in one part of a filter made doubles of the amounts in the others](bugs/amounts-give-way-too-widely.md)
- [Amounts with a currency's letters were ordered by their letters](bugs/amounts-with-units-ordered-by-letters.md)
- [The audit mended faults before it knew that the users' jobs had survived them](bugs/audit-thaws-too-soon.md)
- [A number of days is taken for seconds](bugs/bare-days-read-as-seconds.md)
- [A disk that had been full for a second kept no tail for a minute](bugs/brief-full-disk-leaves-one-tail.md)
- [A busy node was called cut off, and one fault began twenty epochs](bugs/busy-node-called-cut-off.md)
- [A frame of categorical UUIDs loaded as an empty graph](bugs/categorical-uuids-load-as-no-rows.md)
- [Closing a column forbids the SQL word of its name](bugs/closed-column-forbids-keyword.md)
- [`--src a,b` means two columns though one has that name](bugs/comma-in-id-column-means-two.md)
- [An ETag that never changes kept last night's rows](bugs/constant-etag-proves-nothing.md)
- [A cut between two racks sent jobs back to superstep 0](bugs/cut-between-racks-cost-checkpoints.md)
- [After a restore, a cut let a drain leave kept data with one copy](bugs/cut-leaves-unlisted-data-one-copy.md)
- [A listing that was cut short was taken for the whole folder](bugs/cut-listing-taken-for-whole.md)
- [`--top` and `edges` failed while each side of a cut had both copies of some shard](bugs/cut-through-partners-stops-queries.md)
- [A damaged block could abort the node that left out its self-loops](bugs/damaged-block-is-packed-again.md)
- [The default quota counted room that only one rack had](bugs/default-quota-counts-one-racks-room.md)
- [Downloads and exports rounded a decimal's places](bugs/download-rounds-places.md)
- [Many downloads at once from small nodes failed each other](bugs/downloads-evict-each-other.md)
- [Downloads and `--top` waited on a frozen holder while the other could answer](bugs/downloads-wait-on-frozen-holder.md)
- [A node on a blank or old folder was called drained while its own disk had the only copies](bugs/drain-believes-blank-folder.md)
- [Draining a node that a load waited for aborted the leader](bugs/drain-of-cut-off-node-aborts-leader.md)
- [A duration is compared in whichever unit its writer used](bugs/durations-compare-as-ticks.md)
- [A Delta commit of no bytes brought deleted rows back](bugs/emptied-log-file-revives-rows.md)
- [`estimate` ignores the text that a job of `rows` copies](bugs/estimate-ignores-text-in-rows.md)
- [A column's first use connected every node to every other](bugs/every-node-dials-every-other.md)
- [An export published into a folder that had been given to another user](bugs/export-publishes-into-folder-taken-back.md)
- [A flood from the users' own address leaves them 20 ms to connect](bugs/flood-through-a-proxy.md)
- [A folder loaded though its writer's record showed that it was not whole](bugs/folder-differs-from-its-record.md)
- [One frozen disk kept jobs on other machines waiting for ever](bugs/frozen-disk-strands-jobs.md)
- [A full rack failed every user's queued jobs](bugs/full-rack-fails-queued-jobs.md)
- [While the second rack was full, writes were confirmed in the coordinator's rack alone](bugs/full-rack-keeps-no-catalogue.md)
- [`give-folder` could make an export root look like a lake's table](bugs/give-folder-closes-the-root.md)
- [A grant seemed to close a column of a user's snapshot, or of an interrupted load](bugs/grant-held-only-against-some-loads.md)
- [A `Graph` can act on a later snapshot of its name](bugs/graph-reloaded-behind-its-check.md)
- [A hard link in a load root opens a closed column](bugs/hard-link-opens-closed-column.md)
- [Rows under a hidden name were left out in silence](bugs/hidden-rows-passed-over.md)
- [Hive's old dates are shifted](bugs/hive-calendar-shifts-dates.md)
- [A load `--like` another kept that one's dead rows, past quotas and estimates](bugs/inherited-segments-keep-dead-rows.md)
- [`catalogue init --nodes N` founded a cluster with fewer nodes](bugs/init-founds-without-its-nodes.md)
- [Jobs from before grants outlived `revoke`](bugs/jobs-from-before-upgrade-ignore-grants.md)
- [A node that was behind did nothing but answer keep-alives](bugs/keep-alives-swamp-a-slow-node.md)
- [The cluster went on without a forgotten write that its keepers had, and stopped when the only node with its stamp returned](bugs/keepers-name-their-last-write.md)
- [A server that spoils large copies spoils or removes a table](bugs/large-copies-are-not-checked.md)
- [A download of over 5 GB could end after its turn had](bugs/late-large-upload-spoils-table.md)
- [A rack that booted late found a new cluster in the place of its own](bugs/late-rack-finds-a-new-cluster.md)
- [A late removal took a later table's `_SUCCESS`](bugs/late-s3-removal-takes-marker.md)
- [A node that was behind was dialled the more, the later it was](bugs/lateness-adds-handshakes.md)
- [`edges --latest` loses its order well before 4 MiB](bugs/latest-rows-lose-their-order.md)
- [The leader looked at all nodes for each node's report](bugs/leader-reviews-all-for-each.md)
- [`leiden` cannot start from communities that are named by string ids](bugs/leiden-cannot-start-from-string-ids.md)
- [A load credited a rotten copy on a spare, and stored the spare's splits again](bugs/like-credited-rotten-copy-on-spare.md)
- [A long decimal is rounded twice beside a 32-bit float](bugs/long-decimal-rounded-twice.md)
- [One lost reply fails a write to an object store](bugs/lost-reply-fails-upload.md)
- [One lost reply to the removal of `_SUCCESS` failed an export](bugs/lost-reply-to-removal.md)
- [A table of many small files cost more than its bytes](bugs/many-files-many-objects.md)
- [A number of 16 or 17 digits with over eight places was rounded](bugs/many-places-are-rounded.md)
- [Counts of rows count neighbours if the load merged the rows](bugs/merged-rows-count-as-one.md)
- [Missing amounts passed every threshold](bugs/missing-amounts-pass-thresholds.md)
- [`src` meant one column in a load and another in a job](bugs/name-means-two-columns.md)
- [Naming a string id in a result cost as much as the graph's ids](bugs/naming-ids-costs-the-graph.md)
- [Closing a column fails long jobs that do not name it](bugs/narrowed-grant-fails-sound-jobs.md)
- [A deeply nested `CASE` over strings takes a node past its memory limit](bugs/nested-case-passes-memory-limit.md)
- [Work that met a fault of the network was tried every 200 ms for ever](bugs/network-faults-retried-for-ever.md)
- [A new leader refused a batch for a load that it listed](bugs/new-leader-refused-batch-for-load.md)
- [A machine that stayed cut off from S3 failed loads that the others could do](bugs/node-cut-from-s3-for-good.md)
- [Plain numbers and ordered categories were put in the order of their letters](bugs/numbers-in-text-ordered-by-letters.md)
- [A node on an old disk was ready as soon as the leader changed](bugs/old-disk-is-ready-too-soon.md)
- [All the work on a silent node waits for it equally long](bugs/one-patience-for-all-work.md)
- [One result can take many times its user's quota](bugs/one-result-passes-quota.md)
- [A path can be longer than its job's `max_depth`](bugs/path-passes-max-depth.md)
- [One placeholder among integer dates hides rings](bugs/placeholder-date-hides-rings.md)
- [A job beside its load was done with one copy of its output, or none](bugs/planned-copies-were-credited.md)
- [A profile that names a role acted with its plain keys](bugs/profile-acts-with-keys-beside-its-role.md)
- [Two kinds of column from Python changed their values](bugs/python-columns-change-values.md)
- [A queue of aggregates kept the leader parsing](bugs/queued-aggregates-stall-leader.md)
- [`""` was NULL or text, by whether another column had a NULL](bugs/quoted-empty-text-guessed.md)
- [A repeated header in quotes loaded as an edge](bugs/quoted-header-loads-as-edge.md)
- [A column that pandas had saved as a range loaded as NULL](bugs/range-index-loads-as-null.md)
- [A node was ready, or drained, before the catalogue had a copy beside the coordinator's](bugs/ready-before-catalogue-is-copied.md)
- [A rebuilt rack founded a new cluster before the live nodes could call](bugs/rebuilt-rack-outruns-live-nodes.md)
- [A closed column opens when a later snapshot renames it](bugs/renamed-column-opens.md)
- [A repeated download keeps a file that has been damaged](bugs/repeated-download-keeps-damaged-file.md)
- [Frames that arrived twice spoilt the results of done jobs](bugs/repeated-frames-spoil-result.md)
- [After many machines had been replaced, a new leader never failed a job](bugs/replaced-machines-keep-jobs-waiting.md)
- [After a restore, the drain of a node whose disk had been replaced failed](bugs/replaced-node-undrainable-after-restore.md)
- [A batch's report left out a group whose only pass was stopped](bugs/report-omits-group-whose-pass-stopped.md)
- [A batch that was rerun on a reloaded snapshot could not be joined](bugs/rerun-batch-cannot-be-joined.md)
- [`rerun` exits with 0 though a closed column fails the job at once](bugs/rerun-succeeds-though-job-is-refused.md)
- [An account seemed idle if its UUID was asked for in capitals](bugs/respelled-id-seems-absent.md)
- [Some jobs get nowhere while nodes are restarted in turn](bugs/restarts-in-turn-starve-jobs.md)
- [A restored catalogue loaded a past night's snapshot from later files](bugs/restore-reloaded-later-files.md)
- [A restored catalogue trusted voters that had since lost their votes](bugs/restore-trusts-former-voters.md)
- [Ids that had been rounded to six digits loaded, and merged accounts](bugs/rounded-ids-merge-accounts.md)
- [Lines inside a very long field can decide a column's type](bugs/sample-within-one-field.md)
- [A payment to oneself counts nowhere](bugs/self-payments-are-dropped.md)
- [Series with different labels are matched by position](bugs/series-matched-by-position.md)
- [Dates such as `31-08-22` are ordered by their letters](bugs/short-dates-ordered-by-letters.md)
- [Small misreadings of text files, folders and Python's objects](bugs/small-misreadings-of-text-and-frames.md)
- [Machines that were cut from their peers were called slow](bugs/sound-machines-called-slow.md)
- [Named zones have stale rules](bugs/stale-zone-rules-shift-times.md)
- [A node deleted every `*.draft` in its data folder](bugs/start-deletes-others-drafts.md)
- [One stuck wait was an endless one, with a healthy `status`](bugs/stuck-waits-never-end.md)
- [A machine that stutters is never named if it has two nodes](bugs/stuttering-machine-of-two-nodes.md)
- [The survivor of two machines was taken for a stray](bugs/survivor-of-two-called-stray.md)
- [Some totals of amounts in text overflow, where doubles held them](bugs/text-decimals-overflow.md)
- [A total of amounts in text is rounded to 7 digits beside a 32-bit float](bugs/text-total-rounded-beside-float32.md)
- [Times with and without zones mix in one column](bugs/times-with-and-without-zones-mix.md)
- [`--top` ranks by the value whose name sorts first](bugs/top-ranks-by-another-column.md)
- [Totals depended on the order of their terms](bugs/totals-depend-on-order.md)
- [Times with AM and PM cannot be loaded](bugs/twelve-hour-times-are-refused.md)
- [An undirected NetworkX graph was doubled twice](bugs/undirected-graph-doubled-twice.md)
- [A repeated export renames its parts if `_SUCCESS` was removed](bugs/unmarked-export-renames-its-parts.md)
- [A job that gets nodes killed under a limit that they cannot see is never failed](bugs/unseen-oom-never-fails-job.md)
- [A column with no value was taken for zeros, or for integers](bugs/untyped-column-takes-a-type.md)
- [`up` killed what it had started if one node was not up in a minute](bugs/up-kills-what-serves.md)
- [An upgrade made a result unreadable](bugs/upgrade-made-result-unreadable.md)
- [A job that uses the `max` of 32-bit floats compares it as a double](bugs/used-float32-becomes-double.md)
- [Two kinds of valid aggregate are refused](bugs/valid-aggregates-are-refused.md)
- [Two kinds of valid Delta table are refused](bugs/valid-delta-tables-are-refused.md)
- [`verify` accepted any value at a threshold, and rejected right ones](bugs/verify-misjudges-aggregates.md)
- [Decimals without a fraction overflowed their sum](bugs/whole-decimals-overflow-their-sum.md)
- [Columns of text outgrew their scratch room, and took other users' room](bugs/wide-columns-outgrow-scratch.md)
- [`--with label` is refused for a `leiden` result that has no such column](bugs/with-refuses-a-new-columns-name.md)

**Mended or settled since 32410fc1**
- [A table could not be loaded while its writer committed](bugs/table-beside-its-writer.md)
- [A leader that was cut off called its successor's token wrong](bugs/cut-off-leader-calls-token-wrong.md)
- [A user could not name a path with `%` in a bucket](bugs/percent-in-key-is-refused.md)
- [A request for a column that was given up at once began nothing](bugs/dropped-request-gathers-nothing.md)
- [A larger program left a small node without timelines](bugs/larger-program-builds-no-timelines.md)
- [Betweenness no longer fitted the smallest nodes that had run it](bugs/betweenness-outgrew-cramped-nodes.md)
- [`submit --out` failed over a result that it had downloaded](bugs/downloaded-result-fails-submit.md)
- [A result from before its algorithm gained a column could not be read](bugs/later-column-spoils-earlier-results.md)
- [A job failed, and did not wait, while every disk was full](bugs/full-disks-fail-a-sound-job.md)
- [A pair outside `where` failed a weighted `pagerank`](bugs/heavy-pair-outside-where-fails-pagerank.md)
- [A batch fails if both the leader and the `load` command are gone](bugs/batch-fails-when-load-client-is-gone.md)
- [A blank disk completed the vote for an old catalogue](bugs/blank-disk-completes-the-vote.md)
- [The chart's etcd never formed after a failed installation](bugs/chart-etcd-never-forms.md)
- [A broken link opens the closed files beside it](bugs/closed-file-opens-beside-broken-link.md)
- [Sums of money missed exact thresholds](bugs/decimal-sums-miss-thresholds.md)
- [A default profile with a role acted as the machine](bugs/default-profile-acts-as-machine.md)
- [An early `accept-loss` did nothing, and exited with 0](bugs/early-accept-loss-never-acts.md)
- [Whoever can write in an export root can take another's folder](bugs/export-folder-can-be-taken.md)
- [An older job fills a folder that a failed download has left empty](bugs/failed-download-leaves-no-note.md)
- [A row's first value loses a leading U+FEFF](bugs/first-value-loses-byte-order-mark.md)
- [A refused load showed that another's snapshot had its name](bugs/snapshot-names-leak-and-squat.md)
- [With every disk full, a confirmed write had no tail](bugs/full-disks-write-has-no-tail.md)
- [`leiden` fell below Louvain on graphs of a few large groups](bugs/leiden-below-louvain-on-few-large-groups.md)
- [A user can load a closed column from a load root](bugs/load-root-opens-closed-columns.md)
- [A lost catalogue failed the commands under way, on any cluster older than 20 minutes](bugs/lost-catalogue-fails-older-cluster.md)
- [A file is ruled out by its folder, though its own column would pass](bugs/own-column-pruned-by-folder.md)
- [The files of a removed snapshot are open again](bugs/removed-snapshot-opens-closed-file.md)
- [A repeated download keeps a file that has been damaged](bugs/repeated-download-keeps-damaged-file.md)
- [A repeated `load` succeeded on a lost snapshot, or left the batch of a reload waiting](bugs/repeated-load-and-lost-snapshot.md)
- [A coordinator that has been replaced still answers from its old catalogue](bugs/replaced-coordinator-still-answers.md)
- [A restore forgot which nodes had been drained, or had returned](bugs/restore-brings-drained-nodes-back.md)
- [No standby takes the lead over a slow link to etcd](bugs/slow-etcd-link-leaves-no-leader.md)
- [A spoilt copy cost the earlier table](bugs/spoilt-copy-loses-earlier-table.md)
- [A versioned bucket keeps each export three times, and `_SUCCESS` is made twice](bugs/versioned-bucket-keeps-hidden-files.md)
- [Two old disks can hide a write that the store has forgotten](bugs/voters-beyond-assumptions.md)
- [Ordinary exports of warehouses loaded as another graph](bugs/warehouse-exports-load-as-another-graph.md)
- [A cut between two large racks stops all work for minutes](bugs/wide-cut-found-slowly.md)

**Mended by 2c3c7b0a**
- [A mount that hung on nodes held up loads and exports for minutes](bugs/hung-mount-costs-minutes.md)
- [A load's scratch files could pass a quota that was near its estimate](bugs/scratch-passes-a-tight-quota.md)
- [A leader that alone is cut off from S3 or a shared folder fails loads and exports](bugs/leader-cut-from-input.md)
- [An export deleted files that a Delta table had adopted](bugs/export-breaks-delta-table.md)
- [A backup that took over 12 s to build was never received](bugs/backup-must-be-quick.md)
- [A backup of a blank or old catalogue replaced the good one](bugs/backup-of-blank-catalogue.md)
- [`catalogue backup` and `generate` replaced files of the user's](bugs/backup-overwrites-any-file.md)
- [One read-only disk and one stale address failed twelve jobs](bugs/bad-disk-and-cut-fail-jobs.md)
- [One wrong read deleted a blob for good, even its last copy](bugs/bad-read-deletes-last-copy.md)
- [A keeper's base was not tried if its writes had eight gaps](bugs/base-behind-many-gaps.md)
- [A user far back in a batch waits for more than a minute](bugs/batch-users-wait-in-line.md)
- [A blank disk that was mounted late hid both copies](bugs/blank-mount-hides-data.md)
- [The memory limit was passed between two looks at it](bugs/budget-passed-between-looks.md)
- [A busy thread accepted too few of a crowd of members](bugs/busy-thread-accepts-few.md)
- [Lines that end in CR loaded as one row or none](bugs/carriage-returns-drop-rows.md)
- [The catalogue's heartbeat waited for the leader's lock, and for a large catalogue](bugs/catalogue-heartbeat-waits.md)
- [Damage to the embedded catalogue's last write was taken for a torn write](bugs/catalogue-last-write-damaged.md)
- [A catalogue of over 4 GiB could not be read after its compaction](bugs/catalogue-over-4-gib.md)
- [A pass that had to wait anyway gave up a checkpoint that was out of reach for a moment](bugs/checkpoint-dropped-before-its-turn.md)
- [A pass that was stopped at each checkpoint might never end](bugs/checkpoints-that-are-no-progress.md)
- [`result --top 1 --out DIR` replaced a joined export](bugs/chosen-rows-replace-export.md)
- [After a step of the clock, `--keep-results` deleted each new result](bugs/clock-step-deletes-results.md)
- [`status` kept the pid and URL of a coordinator's clone](bugs/clone-stays-in-status.md)
- [Two nodes with one name and one address evicted each other without end](bugs/clones-evict-each-other.md)
- [Codes lost a leading zero or a plus](bugs/codes-read-as-numbers.md)
- [A part that spelled a column in other capitals lost its edges to a filter, with no warning](bugs/column-differs-in-case.md)
- [A comment that named the ids in other places was passed over in silence](bugs/commented-header-variants.md)
- [Rows that start with `#` vanished without the promised warning](bugs/comments-unwarned.md)
- [Components outgrew their footprint](bugs/components-outgrow-their-footprint.md)
- [`verify --conditions` accepted core numbers that were all zero](bugs/conditions-pass-low-cores.md)
- [Commands for a stopped copy of an `up` folder acted on the original](bugs/copied-up-folder-aims-at-the-original.md)
- [Machines' own copies of an input file could differ unnoticed](bugs/copies-differ-in-the-middle.md)
- [A sound copy was deleted for another on the same disk that had not been read back](bugs/copy-given-up-for-unread-one.md)
- [Crashes cost a shared pass its checkpoint](bugs/crashes-cost-shared-checkpoint.md)
- [A leader that was cut off from its nodes kept the lead](bugs/cut-off-leader-never-yields.md)
- [One dead machine and one cut link stranded a last copy](bugs/cut-strands-last-copy.md)
- [Wide decimals differed from their own literals](bugs/decimals-miss-literals.md)
- [The checkpoints of a deep betweenness search held nothing](bugs/deep-search-checkpoints-hold-nothing.md)
- [A file without a header was cut at the wrong delimiter, with no warning](bugs/delimiter-guessed-wrong.md)
- [Dictionary-encoded properties escaped the quotas](bugs/dictionary-escapes-load-quota.md)
- [One `_SUCCESS` marked a download and an export](bugs/download-joins-export.md)
- [Downloads took a node past its limit, and failed jobs that fitted](bugs/downloads-pass-memory-limit.md)
- [`drain --wait` ended when the catalogue merely did not list the node](bugs/drain-believes-blank-catalogue.md)
- [A drain never ended if its node died](bugs/drain-waits-for-dead-node.md)
- [A drop that waited for the disk could delete a copy that another node relied on](bugs/drop-outlives-its-leader.md)
- [Durations in different units became one column of numbers](bugs/durations-in-mixed-units.md)
- [An edge filter was copied for each split](bugs/edge-filter-copied-per-split.md)
- [A part that had lost all its bytes was passed over if its extension was an unusual one](bugs/emptied-part-of-another-name-loads.md)
- [A compressed part of no bytes loaded as a part without rows](bugs/empty-gzip-part-loads.md)
- [Laying out vertices that have no message slot took twice the estimate](bugs/empty-rows-swell-layout.md)
- [Endless jobs rode into the slots that other users were given](bugs/endless-riders-take-every-slot.md)
- [The memory that `estimate` gives did not admit the job](bugs/estimate-does-not-admit.md)
- [A write that etcd forgot was lost if the leader died before it could write it back](bugs/etcd-and-leader-lost-together.md)
- [etcd could forget an acknowledged write, and nobody noticed](bugs/etcd-forgets-last-write.md)
- [A password in an `--etcd` URL showed in `status`](bugs/etcd-password-in-status.md)
- [Each reason to wait had a rule of its own, and some had none](bugs/every-wait-ends.md)
- [A number in text that no float comes near loaded as infinity or zero](bugs/exponent-loses-number.md)
- [The export of a job that had since failed deleted that job's own table](bugs/export-deletes-own-table.md)
- [A user could forge the owner of an export folder](bugs/export-forges-owner.md)
- [An export waited for ever on nodes that have no memory for work](bugs/export-never-starts-in-small-nodes.md)
- [A link that was planted after the check could lead an export out of its root](bugs/export-root-link-race.md)
- [An export waited for ever for memory](bugs/export-waits-behind-endless-jobs.md)
- [A `result` that failed deleted the earlier copy](bugs/failed-result-deletes-copy.md)
- [A failure during a drain stopped two sound machines](bugs/failure-during-drain-stops-cluster.md)
- [One user's failed jobs filled the catalogue](bugs/failure-reasons-escape-job-bytes.md)
- [A passing fault let a folder of a Delta table be loaded as plain files](bugs/fault-hides-enclosing-table.md)
- [One job's filter of exactly 1 MiB failed every job in its pass](bugs/filter-at-limit-fails-pass.md)
- [A filter read two things otherwise than SQL does](bugs/filter-differs-from-sql.md)
- [A node in a crash loop restarted a load for ever](bugs/flapping-node-restarts-load.md)
- [An exchange held more buffers than its limit](bugs/flood-passes-buffer-limit.md)
- [A load that named one folder 20,000 times had no answer](bugs/folder-named-many-times.md)
- [An S3 server that named another key in its answer to a removal ended the process](bugs/foreign-key-in-removal-aborts.md)
- [Another program's `result.parquet` was deleted](bugs/foreign-result-file-deleted.md)
- [A token that etcd had forgotten was called wrong, and a waiting command failed](bugs/forgotten-token-is-called-wrong.md)
- [A leader that woke left `_SUCCESS` beside part of a table, or beside none](bugs/frozen-leader-guts-table.md)
- [A leader that woke could delete a later export's whole table](bugs/frozen-leader-withdraws-later-table.md)
- [A full disk and a new leader failed queued jobs](bugs/full-disk-and-failover-fail-queue.md)
- [A full disk stopped the removals that would have freed it](bugs/full-disk-locks-out-rm.md)
- [Disks that were full for three seconds failed jobs and loads](bugs/full-disks-fail-jobs-in-seconds.md)
- [A kill and then a power cut could destroy both copies of a journal on a full disk](bugs/full-journal-tears-both-copies.md)
- [A command whose answer could not be written exited with 0](bugs/full-stdout-succeeds.md)
- [`generate` overwrote the user's `jobs.jsonl`](bugs/generate-overwrites-jobs.md)
- [One request for groups stopped every later job on its snapshot](bugs/groups-request-blocks-snapshot.md)
- [A stranger's TLS handshakes slowed every job](bugs/handshakes-slow-supersteps.md)
- [A file without a header took another file's](bugs/header-of-another-file.md)
- [For a minute after every disk had failed, writes were acknowledged though no node had them](bugs/healed-keepers-are-not-asked.md)
- [Hubs and many threads took a pass beyond its footprint](bugs/hubs-and-threads-pass-footprint.md)
- [Copies on a disk that hung went on counting](bugs/hung-disk-copies-still-count.md)
- [One frozen disk hung a job for ever, and nobody was named](bugs/hung-disk-stalls-night.md)
- [A hung export folder stalled everybody's jobs](bugs/hung-export-folder-stalls-jobs.md)
- [Many loads from a mount that hangs held up all work on their nodes](bugs/hung-loads-take-every-driver.md)
- [A file that was replaced during a load gave properties to the wrong vertices](bugs/input-replaced-mixes-rows.md)
- [INT96 timestamps outside 1677 to 2262 wrapped around](bugs/int96-dates-wrap.md)
- [An interrupted restore left a catalogue that was neither the old nor the new](bugs/interrupted-restore.md)
- [A job named `_temporary` or `_delta_log` spoiled its whole output folder](bugs/job-name-spoils-output-folder.md)
- [A plain export and a joined one in one folder read as both tables](bugs/join-beside-plain-export.md)
- [`export --batch --join` left out the columns of removed jobs](bugs/join-omits-removed-jobs.md)
- [Text files that were joined with `cat` could load wrongly with no warning](bugs/joined-csv-headers-unwarned.md)
- [Of Parquet files joined with `cat`, only one's rows were loaded](bugs/joined-parquet-drops-rows.md)
- [Joined Parquet files loaded as one of them, if the last had bytes that its footer did not name](bugs/joined-parquet-with-gap-loads.md)
- [Keepers had a forgotten write, and the cluster stopped all the same](bugs/keepers-are-not-asked.md)
- [The cluster went on without a forgotten write that its keepers had, and stopped when the only node with its stamp returned](bugs/keepers-name-their-last-write.md)
- [Keepers with no room for a base were counted, while machines with room had nothing](bugs/keepers-without-room.md)
- [A kept job could cost the leader 28 KiB, and not the documented 3.5](bugs/kept-job-costs-more-than-documented.md)
- [With many results kept, one failure stalled leader after leader](bugs/kept-results-depose-leaders.md)
- [A folder of links into a Delta table loaded its deleted rows](bugs/lake-table-behind-links.md)
- [A link that lost large packets restarted a pass for ever](bugs/large-packets-lost-stalls-night.md)
- [A disk that was mounted late had its packs overwritten](bugs/late-mount-overwrites-packs.md)
- [Nodes that booted late cost the jobs that use other results](bugs/late-nodes-fail-dependent-jobs.md)
- [Nodes that booted late cost the night its load](bugs/late-nodes-refuse-load.md)
- [In S3 a removal that came late could take a later table's `_SUCCESS`](bugs/late-removal-takes-marker.md)
- [A try that arrived after its receipt had gone counted as a new command](bugs/late-try-outlives-receipt.md)
- [The lead went round for as long as the whole network reset sessions](bugs/lead-goes-round-under-resets.md)
- [A leader whose own link reset connections kept the lead](bugs/leader-with-resets-keeps-lead.md)
- [A leader that had heard no node took writes on a catalogue that had gone back](bugs/leader-without-nodes-forks-catalogue.md)
- [The names of left-out columns escaped their limit](bugs/left-out-names-escape-limit.md)
- [The literal `9007199254740993.0` was rounded](bugs/literal-rounded.md)
- [Whoever submitted to another's loading snapshot was told that load's error](bugs/load-error-told-to-others.md)
- [A load, or one machine that had missed the same writes, forked an old copy of the embedded catalogue](bugs/load-forks-old-catalogue.md)
- [A link that was planted after the check could lead a user's load out of its root](bugs/load-root-link-race.md)
- [Work waits for as long as another user's load or export lasts](bugs/loads-and-exports-never-yield.md)
- [A decimal of more than 15 digits was rounded](bugs/long-decimals-are-rounded.md)
- [A long quoted field whose lines looked like rows failed a load](bugs/long-field-of-rows-fails-load.md)
- [Long headers in many files took more of the coordinator than a request may](bugs/long-headers-swell-coordinator.md)
- [A graph with many long string ids loaded under no `--memory`](bugs/long-ids-load-in-no-memory.md)
- [On one host a long job starved another user of its batch](bugs/long-job-starves-its-batch.md)
- [A tail that took over one failure timeout to fetch was never given back](bugs/long-recall-cut-short.md)
- [Long sampled ids evicted nodes without end](bugs/long-sampled-ids-evict-nodes.md)
- [Long sampled ids took 1.7 GiB of the leader](bugs/long-sampled-ids-fill-leader.md)
- [Work that needs a long turn was stopped again and again, or never ended](bugs/long-turns-cut-short.md)
- [A lost machine cost jobs their checkpoint](bugs/lost-machine-costs-checkpoint.md)
- [One snapshot that was beyond repair kept every later one at a single copy](bugs/lost-snapshot-blocks-repair.md)
- [A pass that had lost a turn waited for the nightly load, although it fitted](bugs/lost-turn-waits-for-load.md)
- [Forming a pass walked a job's sources once for each job that might join it](bugs/many-sources-stall-scheduler.md)
- [An etcd member that came back empty and alone gave a second leader](bugs/member-reborn-alone.md)
- [A blob that was read wrong once was left beneath a late mount](bugs/misread-blob-stays-beneath-mount.md)
- [While most disks hung, their copies counted](bugs/most-disks-hang-and-count.md)
- [A cluster started on the folders that it had left beneath its disks](bugs/moved-catalogue-is-used-again.md)
- [The leader spun for ever over a pass that did not fit where it was moved to](bugs/moved-pass-spins-leader.md)
- [`result` printed NaN and infinity as null](bugs/nan-printed-as-null.md)
- [Nanoseconds were dropped in silence](bugs/nanoseconds-truncated.md)
- [Each new leader counted every wait from zero](bugs/new-leader-resets-waits.md)
- [Without AVX2 every command died and said nothing](bugs/no-avx2-dies-unexplained.md)
- [A leader that had no file descriptors for a moment failed exports](bugs/no-descriptors-fail-export.md)
- [A leader that had no file descriptors for a moment failed a load](bugs/no-descriptors-fail-survey.md)
- [A journal without a reserve took no removal on a disk with no byte left](bugs/no-reserve-and-no-byte-left.md)
- [A machine that stayed cut off from S3 failed loads that the others could do](bugs/node-cut-from-s3-for-good.md)
- [A catalogue that has gone back is listed as it is, until a node that knows better is up](bugs/old-catalogue-is-listed.md)
- [A node from before a restore stopped the recovery from an etcd that had forgotten the restore](bugs/old-node-stops-recovery.md)
- [A download took a very small node past its limit, if one blob did not fit in it](bugs/one-blob-outgrows-idle-node.md)
- [One full disk failed every load that spilled](bugs/one-full-disk-fails-loads.md)
- [One falsely good measurement kept a node that was stopped most of the time from suspicion for 5 s](bugs/one-good-measurement-buys-respite.md)
- [On a busy host one good measurement cleared a node that was stopped most of the time](bugs/one-good-measurement-clears-stutter.md)
- [A machine that had missed a forgotten write let a new leader go on without it](bugs/one-machine-attests-old-catalogue.md)
- [The cluster can go on without a forgotten write, while the only machine that knows of it is away](bugs/only-witness-is-away.md)
- [A node that was killed outright took another program's out-of-memory kill for its own](bugs/oom-after-sigkill-blames-job.md)
- [Other words for NULL were read as ids or as text, with no warning](bugs/other-null-spellings-join-all.md)
- [`gs://` and `s3a://` were written as local folders](bugs/other-urls-written-locally.md)
- [Another program's out-of-memory kill made a rolling restart fail a job](bugs/others-oom-blames-job.md)
- [Output landed inside another program's table](bugs/output-joins-partitioned-table.md)
- [Overdue passes make a first turn late](bugs/overdue-passes-delay-first-turn.md)
- [Machines with builds of their own lost checkpoints](bugs/own-builds-lose-checkpoints.md)
- [A pack with a rotten table was discarded on the strength of old listings](bugs/pack-discarded-on-old-listings.md)
- [A small packed file filled the disks past its user's quotas](bugs/packed-load-fills-disks-past-quota.md)
- [A small Parquet footer took gigabytes of the coordinator](bugs/parquet-footer-swells-coordinator.md)
- [Wide NULLs in a Parquet file took a node past its limit](bugs/parquet-null-width-swells-node.md)
- [A pass that does not save keeps others waiting for minutes](bugs/pass-that-does-not-save-holds-on.md)
- [A checkpoint was resumed at another width, and jobs got each other's answers](bugs/pause-then-crash-swaps-searches.md)
- [A power cut undid a download, or the removal of a stale one](bugs/power-cut-undoes-download.md)
- [Warnings about the values of vertex properties were nearly always lost](bugs/property-warnings-lost.md)
- [Python took a frame for its labels, and a removed graph for its successor](bugs/python-frames-and-stale-graph.md)
- [`ids=[None]` returned every row](bugs/python-null-id-gives-all.md)
- [Dropping a Python object stopped or deleted its cluster](bugs/python-restart-stops-cluster.md)
- [Every missing end that was written `""` was one vertex](bugs/quoted-empty-id-joins-all.md)
- [A rare quoted line break failed a load](bugs/rare-line-break-fails-load.md)
- [A host on which Ray restarted never got its node back](bugs/ray-host-never-returns.md)
- [A read error at the start made a node forget its cluster](bugs/read-error-replaces-values.md)
- [Jobs failed while no copy could be read for a few seconds](bugs/read-errors-fail-jobs.md)
- [Data stayed lost after read errors had passed](bugs/read-errors-lose-data-until-restart.md)
- [A job with no memory to spare failed after a fault](bugs/rebuilt-layout-leaves-no-room.md)
- [A `submit --out` that was refused deleted the earlier tables](bugs/refused-batch-deletes-downloads.md)
- [An export that was refused one folder left a failed job's earlier table in another](bugs/refused-export-keeps-failed-table.md)
- [The ids of removed snapshots counted against no quota](bugs/removed-snapshots-escape-quota.md)
- [A folder that was away for a second cost both copies](bugs/renamed-folder-deletes-data.md)
- [Repair took nodes past their memory limit](bugs/repair-passes-memory-limit.md)
- [Frames that arrived twice spoilt the results of done jobs](bugs/repeated-frames-spoil-result.md)
- [A repeated `submit --out --key` deleted its own downloads](bugs/repeated-key-deletes-downloads.md)
- [One `rm --graph` took effect twice, and deleted the snapshot that was loaded after it](bugs/repeated-rm-deletes-new-snapshot.md)
- [A rerun that waited for its snapshot's load failed when the leader changed](bugs/rerun-during-load-and-new-leader.md)
- [A rerun during its snapshot's load said that there is no such snapshot](bugs/rerun-during-load-finds-no-snapshot.md)
- [A rerun of a batch during its load left a dependent job failed](bugs/rerun-leaves-dependant-failed.md)
- [A batch that was finished on a reloaded snapshot could not be exported](bugs/rerun-on-reloaded-snapshot-splits-batch.md)
- [A job that is rerun on a reloaded snapshot cannot use a result on the old one](bugs/rerun-strands-dependant.md)
- [`submit --out` succeeded without the table of a job that had been rerun](bugs/rerun-under-submit-out.md)
- [A restore brought revoked tokens back](bugs/restore-brings-tokens-back.md)
- [Removing a snapshot after a restore destroyed results that the backup did not list](bugs/restore-then-rm-loses-results.md)
- [A restore under a clock that was ahead led to ids used twice, or to a cluster that could not form](bugs/restore-with-clock-ahead.md)
- [Resumed betweenness passed the memory limit](bugs/resumed-betweenness-passes-memory.md)
- [A job that fitted was stopped, because the blobs that it had read were counted twice](bugs/room-counted-twice.md)
- [Room that was made for a first turn went to other passes](bugs/room-for-first-turn-goes-to-others.md)
- [A rotten table that the disk would not let be mended went on counting](bugs/rotten-table-cannot-be-mended.md)
- [A pack whose table had rotted counted as a copy, though a restart would not have found it](bugs/rotten-table-still-counts.md)
- [A request for wide rows took nodes past their limit, and failed another user's job](bugs/row-query-fails-others-jobs.md)
- [An object that was overwritten during a load gave a mixed snapshot](bugs/s3-input-replaced.md)
- [One request that S3 did not answer failed an export, as `invalid`](bugs/s3-outage-fails-export.md)
- [Passing faults of S3 were taken for the user's mistake](bugs/s3-passing-errors-fail-commands.md)
- [A user who loaded the same files could take over another's waiting jobs](bugs/same-files-take-over-jobs.md)
- [After an upgrade the same files counted as another input](bugs/same-input-is-other-after-upgrade.md)
- [A sample that began inside a quoted field turned integer ids into strings](bugs/sample-inside-quotes-changes-ids.md)
- [The table of a wide snapshot's pack took a node past `--memory`](bugs/scrub-loads-wide-table.md)
- [On two machines, a load was refused if the second booted late](bugs/second-of-two-machines-boots-late.md)
- [A list of senders was held twice while it grew](bugs/senders-held-twice.md)
- [What only a set-aside record or a newer backup referred to was not repaired](bugs/set-aside-not-repaired.md)
- [A node that could not reach S3 for six seconds failed a load](bugs/short-s3-outage-fails-load.md)
- [A filter that spelled out one long id for every row held up other users' jobs](bugs/slow-filter-holds-up-lookups.md)
- [A slow machine with several nodes was found one node at a time](bugs/slow-machine-judged-by-node.md)
- [The test of a node that is stopped most of the time failed on an idle host](bugs/slow-node-test-races-its-job.md)
- [A node with the least memory that is accepted could pass it](bugs/smallest-node-passes-limit.md)
- [The names of one user's columns filled the catalogue](bugs/snapshot-records-fill-catalogue.md)
- [Jobs on several snapshots dropped each other's layouts for ever](bugs/snapshots-drop-each-others-layouts.md)
- [An old `_SUCCESS` excused an unfinished append](bugs/spark-append-half-loaded.md)
- [Splitting a job with millions of sources deposed leader after leader](bugs/split-job-deposes-leaders.md)
- [A user could have the night answered from their own graph](bugs/squatted-name-answers-night.md)
- [A user who took a snapshot's name first made the operator's load fail](bugs/squatted-name-fails-load.md)
- [Passes on many groups took every slot](bugs/stacked-groups-take-every-slot.md)
- [A stale host name put both copies of an output on one machine](bugs/stale-name-stores-one-copy.md)
- [A standby refused Prometheus, so the alert for no leader could not fire](bugs/standby-refuses-metrics.md)
- [A node deleted every `*.draft` in its data folder](bugs/start-deletes-others-drafts.md)
- [A starved host made a sound disk seem slow](bugs/starved-host-slows-disks.md)
- [`values` and the tail were written over if the device gave the same wrong bytes three times](bugs/steady-misread-overwrites-values.md)
- [Nodes that were stopped before their disks were mounted left their data beneath the mounts](bugs/stop-before-mount-hides-data.md)
- [A load that had been stopped held up all later work on its nodes](bugs/stopped-load-stalls-jobs.md)
- [A stranger's health checks slowed every job](bugs/stranger-slows-supersteps.md)
- [A damaged duplicate of a pack replaced the sound one at a restart](bugs/stray-pack-replaces-sound-copy.md)
- [Two stray quotes joined all the rows between them, with no warning](bugs/stray-quotes-swallow-rows.md)
- [A machine that paused for seconds at a time was never found](bugs/stuttering-machine-never-found.md)
- [A new leader called every result lost before its nodes had found it](bugs/successor-calls-results-lost.md)
- [A user's sparse files kept the coordinator's processors busy for hours](bugs/survey-cannot-be-stopped.md)
- [A job that ran alone shut out all others](bugs/suspect-job-blocks-all.md)
- [A pass that has often been suspended waits for many minutes](bugs/suspended-pass-waits-ever-longer.md)
- [Another user's job could fail a load](bugs/suspension-fails-load.md)
- [Some tables with a log, and some unfinished writes, were not recognised](bugs/table-marks-missed.md)
- [etcd could forget more than the nodes' tail held](bugs/tail-too-short.md)
- [More spellings of dates and UUIDs compared wrongly in silence](bugs/text-dates-and-uuids-variants.md)
- [The timelines of kept jobs counted against no quota](bugs/timelines-escape-job-bytes.md)
- [PageRank with a tolerance stopped at twenty iterations, in silence](bugs/tolerance-stops-at-twenty.md)
- [Many mounts that hang held up exports and loads elsewhere](bugs/two-hung-mounts-stall-exports.md)
- [Two literals were compared as floats](bugs/two-literals-rounded.md)
- [Two `submit --out --await-load` for one folder could lose the earlier table](bugs/two-waits-lose-earlier-table.md)
- [Copies on a read-only disk could not be read, and went on counting](bugs/unreadable-copy-still-counts.md)
- [`up` failed if another program held its port for a moment](bugs/up-loses-port-race.md)
- [One user's short jobs made the nightly load, or a long job, take many times as long](bugs/users-delay-nightly-load.md)
- [Two users within their quotas filled etcd, and nobody could lead](bugs/users-fill-etcd.md)
- [A filter on used results took nodes past their limit, and failed another user's job](bugs/uses-fails-others-jobs.md)
- [A UUID column equalled no literal](bugs/uuid-never-equal.md)
- [`verify --subgraph` called a right answer wrong](bugs/verify-subgraph-refuses-samples.md)
- [A waiting client took another batch's results for its own](bugs/waiting-client-takes-another-batch.md)
- [An export that waited for memory had layouts dropped and built without end](bugs/waiting-export-drops-layouts.md)
- [Work that had to fail waited for a machine that could not help it](bugs/waits-for-useless-machine.md)
- [Every user was shown every snapshot's warnings](bugs/warnings-shown-to-others.md)
- [A filter on a wide column took a node past its limit](bugs/wide-filter-passes-memory.md)
- [A very wide snapshot took a node past `--memory` as it started or repaired](bugs/wide-table-passes-limit.md)
- [A table of thousands of columns passed `--memory` before its load was refused](bugs/wide-tables-pass-memory-limit.md)
- [A snapshot that was only held back was given up for good](bugs/withheld-snapshot-called-lost.md)
- [A sound rack got no copy while it was quarantined](bugs/sound-rack-left-out-of-commit.md)
- [A restless leader split a job whose load had been stopped](bugs/restless-leader-splits-unqueued-job.md)
- [A quarantine outlasted a job's wait for nodes](bugs/quarantine-fails-job.md)
- [An export was refused because its client had been away](bugs/absent-client-loses-export.md)
- [A write-back could replace acknowledged writes that it took for its own past](bugs/write-back-reuses-its-mark.md)
- [A coordinator whose clock was behind failed every download](bugs/wrong-clock-fails-downloads.md)
- [A stranger's wrong tokens kept users from the leader](bugs/wrong-tokens-hold-the-lock.md)
- [Text with a block of zeros in it loaded without the rows that belonged there](bugs/zeroed-block-drops-rows.md)

**Closed without a mend**
- [A mount that nothing announced hides the data of a stopped process without privileges](bugs/unannounced-mount-hides-data.md)
- [Some turns cannot be had within a minute](bugs/turns-that-no-minute-holds.md)

**Reported, and cleared**
- [A stopped attempt at a load seemed to leave a piece on a disk](bugs/stopped-load-leaves-a-piece.md)
- [A flipped bit made a pack's magic another version's](bugs/flipped-bit-in-a-packs-version.md)

## Words that have changed

Entries keep the words, crates and paths of their day. [The architecture](../docs/architecture.md#words) has today's.

| an older entry says | today |
|---|---|
| line | message slot; in the scheduler, a user's queue; in placement, the order of positions |
| owner | master; in the coordinator, the node that computes on a shard |
| home, seat | hash shard, replica or position |
| wave | mailbox; of tasks, a gang |
| tell, speakers, words, whisper | sparse push, frontier, messages, local cascade |
| crew | the group of nodes that runs a pass, or its peers |
| office, errands, chore | leader, single flight, repair task |
| vigil; scene, charges, acquit | failure detector; crash attribution |
| stash, dealer, shelf | spill buffer, shuffler, pack store |
| the crates `columns`, `graph`, `jobs`; `tables`, `filter`, `generate`; `load` | modules of `format`; modules of `io`; `ingest` |
