# Every change between 0.1.0 and 0.2.0

This list was kept change by change, up to `2c3c7b0a`, so later lines overtake earlier ones. [The changelog](../CHANGELOG.md) says what a user must know.

## Added

- Each user has quotas on queued and kept jobs, results, snapshots and the size of a load. A user may remove a snapshot that they loaded.
- `--edges` and `--vertices` may be repeated. In the API and the Python client they take lists.
- `submit --out` and `result --out` write `_SUCCESS` last in each result's folder, on a disk as in S3.
- `phantom quota list` and `quota set`, `/v1/quotas`, and `Cluster.quotas` and `set_quota` in Python. See `docs/limits.md`.
- `phantom catalogue backup` and `phantom catalogue restore`, for the embedded store and etcd. A restore deletes no result
  that its backup does not list, and gives out no id a second time.
- Everything that is stored or sent has a version. Data from a newer build is refused and left as it is.
- An algorithm can live in a crate of its own, which builds its own `phantom` binary. See `docs/writing-an-algorithm.md`.
- `scc` finds strongly connected components.
- `phantom loads` lists loads and `phantom cancel --load` ends one. A user's load runs in half of the memory.
- `--model geometric`, `hyperbolic` and `chains` generate graphs with smooth locality and hubs, and with long chains.
- `--model rough` generates hubs, neighbourhoods, chains, dead ends and islands in one graph, and a night with sources in each.
- Groups: where memory allows, the nodes are divided into groups that each hold the graph and run their own passes.
  `submit --groups N` overrides the scheduler's choice, and `report` says how many there were. See `docs/groups.md`.
- A short search in a small batch starts at once, ahead of the night's queue.
- A machine that is far slower than its peers in processor, link or disk is found within seconds and given no work until it
  recovers. `status` has `slow` for each node, and there is a metric `phantom_node_slow`. See `docs/slow-machines.md`.
- A job can read other jobs' results with `uses`, and pick its sources with `sources_where`. `jobs --json` gives each job's `spec`.
- `degree` counts neighbours, `bfs` gives each vertex's `parent` with `paths`, and `pagerank` can stop at a `tolerance`.
- A result can have several columns, and NULLs.
- `phantom export` has the nodes write results to a shared folder or to S3, one folder a job or one joined table. Users may
  export into each `--export-root`. See `docs/results.md`.
- `triangles` counts each vertex's triangles and gives its clustering coefficient, and `cycles` finds its shortest cycle.
- `result --ids` and `--path-to` print the rows of some vertices, or a path. The nodes pick these and `--top`, so no other rows travel.
- A download goes on from where it was when its links expire or a part's holders restart.
- The quota `stored_bytes` keeps users from filling the disks. By default it follows the room that is left on them.
- Each route declares its bound in the OpenAPI file.
- A batch's report has `busy` and a `timeline` of its groups and passes, which the dashboard draws.
- A batch may be submitted while its snapshot loads, with `submit --await-load`, `bench --early` or `Cluster.submit` in Python. Its jobs
  start when the topology and the columns that they name are stored. See `docs/loading.md`.
- A job is stored and done as soon as it ends, while the rest of its pass goes on.
- A betweenness job's sources can run in several groups, and a pass can move between groups. `jobs` gives `pieces` and `moves`.
- `--model lifted` generates a rough graph whose answers follow from a small graph's, and `phantom verify-lifted` checks every row
  of its results at any size. `benchmarks/machines.py large` runs such a night on real machines. See `docs/real-size.md`.
- A node logs each checkpoint's size and how long it took.
- `load --edge-columns` keeps every row with its amounts and times, and `--undirected` loads each row both ways. `phantom edges`,
  `POST /v1/graphs/{name}/edges`, and `Graph.edges_at` and `edges_among` in Python show the rows at or among some vertices.
- `generate --amounts`, `--string-ids` and `--night`.
- `load --like OLD` keeps an earlier snapshot's placement until it has decayed, and does not read the edge files that have not changed.
  For that, a snapshot of several edge files stores up to a byte more for each row.
- A load keeps what it has stored of the vertex table through the loss of a node or the leader. Once all of it is stored, the loss of a node costs only that node's copies.
- String ids load in about half the time, and such a load keeps the edges that it has read when a machine is lost.
- `load` and `verify` take `--header`, `--no-header`, `--delimiter`, `--comment`, `--quote`, `--escape`, `--null`, `--allow-empty` and
  `--allow-unmatched`, as do the API and Python. Zstd, Hive's text, Spark's quotes, Matrix Market, KONECT, LDBC, titles and `sep=` lines,
  BigQuery's and Snowflake's times, and whole ids that were written as floats or decimals are read with no flag.
- `load` and `verify` take `--header`, `--no-header`, `--delimiter`, `--comment`, `--quote`, `--escape`, `--null`, `--allow-empty` and
  `--allow-unmatched`, as do the API and Python. Zstd, Hive's text, Spark's quotes, Matrix Market, KONECT, LDBC, titles and `sep=` lines,
  BigQuery's and Snowflake's times, and whole ids that were written as floats or decimals are read with no flag.
- `node --rack` and `up --racks` keep the two copies of everything in different racks, and `status` names a rack that has both. Without labels, new copies
  no longer go to neighbours by name. Existing copies move only when labels are given. See `docs/operations.md`.
- `node --spot` adds a machine that computes and keeps no copies.
- On `SIGTERM` a node has its passes save before it stops. Nodes and coordinators obey it as a container's first process too.
- Passes save more often while faults are frequent, so that a batch ends however often machines are restarted.
- Hosts that are given the same `--machine` and `--dir` all join.
- A batch's report has `suspensions` and `checkpoint_bytes`.
- `phantom catalogue accept-loss` has a leader that waits for machines go on without them. `status` has `waiting` and `voters`, and there is a metric `phantom_catalogue_waits`.
- A node has `/readyz`, which the chart probes. The chart takes an `outputClaim` for exports.
- `phantom grant`, `revoke` and `grants`, `/v1/grants`, and the same in Python. See `docs/access.md`.
- A `load` of a name that is taken succeeds if the same unchanged input and flags made that snapshot, or are making it. `graphs --json` has `loaded_at` and `source`.
- `load --edge-columns` keeps every row with its amounts and times, and `--undirected` loads each row both ways. `phantom edges`,
  `POST /v1/graphs/{name}/edges`, and `Graph.edges_at` and `edges_among` in Python show the rows at or among some vertices.
- `generate --amounts`, `--string-ids` and `--night`.
- `--edges` and `--vertices` take globs, which may match folders.
- Folders such as `day=2026-03-01` give columns, and files that `--edge-where` rules out by them are not opened. A partitioned vertex table so gains properties.
- S3's keys, region and endpoint may come from `~/.aws` and `AWS_PROFILE`. Keys in the default profile now go before the machine's role.
- `aggregate` and `summary` compute `count`, `sum`, `avg`, `min` and `max` over each vertex's neighbours or its group.
- Every expression may use `+ - * /`, `abs` and `coalesce`.
- Jobs take `missing_sources`, `bfs` takes `stop_where`, `pagerank` takes `direction`, and `cycles` takes `members`.
- `uses` may name a result of another snapshot, which is joined by id. So a job that `rerun` has moved to a reloaded snapshot no longer fails.
- `aggregate` reads edge columns, as in `sum(amount)`. `degree` and `pagerank` take a `weight`.
- Every algorithm takes `edge_where`, which may also compare `src` with `dst` when ids are strings.
- `leiden` finds connected communities of high modularity, and gives the same ones on any cluster. In Python it is `Graph.leiden`.
- The dashboard lists and compares nights, and shows snapshots, loads and racks. A job has a page with its parameters, why it waits, its rows, a download, and a picture of
  a path or a ring. For downloads in the browser, let the coordinators reach the nodes' `--http-port`.
- Delta and Iceberg tables are loaded through their logs, with their deletes, at any version with `PATH@V`. See `docs/input.md`.
- `load --spec` and `verify --spec` make a graph of several edge tables, and of vertex tables that are joined by id.
- The Helm chart has `rackLabel` and `spot`, and `phantom.ray.start` takes racks and spot machines from Ray's labels.
- `sssp` finds shortest paths by a `weight`, and `leiden` takes one too.
- `temporal_reach` follows paths in time order. A result can hold dates and timestamps.
- `cycles` takes `time`, `window` and `ties`, `jobs` shows its `progress`, and `result --path-to` gives a ring's payments.
- `generate --fraud` plants rings, mules and shared devices, and writes a night of analysts' jobs for them.
- `generate --wide` gives each vertex 96 properties.
- `batches`, `failed-loads`, `jobs ID`, and `result --batch B`, which takes a job's name or downloads the whole batch.
- Python has every command, a batch as one data frame, and tables for notebooks.
- A result's Parquet footer names its question and its snapshot's sources.
- Metrics for the last good night, failed loads and the sizes of snapshots. `deploy/prometheus` has example alerts.
- `scripts/wheel` builds a wheel that installs without Rust on any Linux with glibc 2.28.
- `generate --days`, and `--fraud` together with `--night`.

## Changed

- A user's load counts its scratch files and what it stores together against `stored_bytes`. If one that is short of memory now fails
  as `over_quota`, raise that quota.
- Dense supersteps cross the network once above 64 nodes too, if `--memory` has room for a link to every node.
- From about 32 nodes up, a snapshot has slightly fewer shards, so that the survivors of a loss carry nearly equal shares.
- A batch has at most 10,000 jobs, and a job at most 8 MiB.
- The embedded catalogue moves from `catalogue.redb` to the folder `catalogue/` at the first start. Release 0.1 cannot open
  a cluster after that.
- Data folders, the catalogue, logs and downloaded results are private to their owner, including folders that exist.
- A checkpoint is restored only by the build that wrote it. After an upgrade, running jobs start again from superstep 0.
- `cancel`, `rerun` and `rm` act on 32 jobs at once, so a batch of thousands takes seconds.
- `--routing combining` is gone. Use `grid`, or one node on each machine.
- Only the operator, or the user who loaded it, can load over a lost snapshot. `rerun` refuses a snapshot of the same name with other input.
- Small jobs are backfilled around one that waits for memory, and `jobs` says in `waiting` why each queued job waits.
- Sampled sources count against `job_bytes`, a batch with no job is refused, and a failed job's reason is cut short.
- A result's manifest in the HTTP API has a list `columns` in place of `column`. Results are stored in a new format, which an
  older client cannot read; those that are already stored still open.
- On a deep graph that is placed well, such as roads, a betweenness job with few sources takes a seventh of the supersteps or fewer.
- PageRank runs 16 jobs at a time in one fused step, and sends differences, which halves its bytes. Spare memory buys plain copies of its rows.
- Jobs of an algorithm that is written for one job no longer share supersteps. `SharedAlgorithm` is the API for one that does.
- A checkpoint is saved and restored a few shards at a time, and a pass with a long history goes on saving them.
- A job that does not fit in `--memory` runs narrower, down to one source at a time, before it is refused.
- Placement is a multilevel partitioning that minimises messages on any graph. It leaves up to a hundred times fewer than before, and any run of shards is a good part.
- A load partitions the graph within tight `--memory` too, by keeping its edges on disk meanwhile.
- A graph takes about 40% less memory on its nodes, and laying it out takes less time and memory. A node that holds the
  whole graph lays it out while it is still fetching it. Decoding adds 3 to 13% to a batch's processor time.
- `rerun` is safe to repeat, and leaves a job that is done as it is instead of failing.
- An exported file's footer no longer repeats `--with`. Exports, manifests and estimates have further limits; see `docs/limits.md`.
- A load is quicker and sends fewer bytes. One that loses a machine keeps the edges that the others have read, and its placement.
- The scheduler deals work in small passes by what the night has measured, splits long betweenness jobs, and lets idle machines help
  at the end. It forms no groups on one host, nor for a gain of under a fifth. `status --json` has `expected_finish`. See `docs/groups.md`.
- `benchmarks/machines.py` runs on every machine, and takes a list of nights.
- With little memory, PageRank jobs take turns in one pass, and a batch no longer breaks up its own memory with thin passes.
- Up to 64 searches or components jobs share a pass, and each is answered as it ends. A night's searches of a road graph take tens of supersteps, not thousands.
- For authors of algorithms: `graph.search` replaces `Search`, and a mailbox carries `Or<u8>` where it carried `bool`.
- `kcore` jobs share one pass whatever their filters and k, for a quarter to a half of the processor time and about a third of the bytes.
- For authors of algorithms: `sparse_push` takes a set of senders and has no cascade or budget, and a `Table` holds plain items.
- A barrier among up to 16 machines crosses the network once, which halves the time of a thin superstep.
- A node with `--threads T` has at most 3¼T + 8 threads, to the nearest whole number. One for every four compute threads reads its links.
- `pagerank` sends about an eighth fewer bytes, within the same bound on its error.
- Betweenness searches from 16 sources together, whatever their jobs' filters, and no longer starts again on a deep graph. It sends about a third
  of the bytes or less, and chains and dead ends cost only what they hold. At full width it takes more memory.
- `phantom verify` needs half the memory, and one search or betweenness job uses all cores.
- Loads are quicker. Under a tight `--memory` jobs start before their load ends, a young load goes on without a silent machine
  before it has failed, and one node does not place vertices for an awaited night that would not repay it. See `docs/loading.md`.
- Core numbers take fewer supersteps on several nodes: with spare memory, one node finishes each filter's highest cores.
- A cut link between two nodes is found after twice the failure timeout, and not one and a half times.
- Many searches on small nodes, k-cores whose k is above most degrees, PageRank on narrow filters, `scc`, and batches of
  many small passes are quicker.
- Betweenness takes about a quarter less processor time, and about half in scarce memory. A search that reaches few vertices takes little memory.
- A batch that starts during its load chooses its groups by how many edges the load's layout cuts. A graph with no communities thus gets
  groups where memory allows: quicker and with a quarter of the bytes, in nearly twice the memory. `--groups 1` keeps the old choice.
- **A load that used to warn of a guess is now refused, with the flag that settles it.** Run each nightly load once before you rely on it. These need one:
  string ids under no header that names them (`--header` or `--no-header`), a `#` line that could be a row (`--comment`), `NULL` among
  text, `None` or `NA` among string ids, or a few words among numbers (`--null`), two possible delimiters (`--delimiter`), a quoted line that could be a row
  (`--quote`), a fraction with more digits than a float (`--type`), an `--edge-where` that keeps no row (`--allow-empty`) or reads a column that a
  file lacks (add `IS NULL` or `IS NOT NULL`), and a vertex table that shares no id with the edges (`--allow-unmatched`).
  `\N` is now NULL among text too, and a column of times such as `2026-01-01 23:00:00 UTC` is a timestamp.
- Text is read two to three times as fast.
- A job whose input is only on machines that are down waits for them for six hours, where it failed after 64 s. `phantom give-up` says what would be lost and ends the
  wait, and loading the same input again moves the jobs to the new snapshot. A script that relies on `submit --wait` failing soon needs `--wait-for-machines 1m` on the coordinators.
- A turn within a minute is no longer promised. A batch never suspends its own healthy passes, turns take at most 5% of the cluster's time, and every wait
  still ends. Give a client that waited a minute for a job to start a longer timeout. See "Every wait ends" in `docs/recovery.md`.
- Several users' batches that come together are planned as one, and their passes wait to be full.
- A new leader answers only `status` until enough machines have vouched for its catalogue, and with etcd a write needs a majority of machines. After a power cut, start
  a majority and one more. A new cluster answers only `status` until its first node has joined, so issue tokens after that. See `docs/etcd.md`.
- The chart gives coordinators a volume, so delete their StatefulSet before `helm upgrade`. Run that once after installing too, which tells etcd that it has formed.
- **A user needs a grant to use another's snapshot.** The upgrade grants `*` to each user who has a token; narrow that with `phantom grant '*' --user USER --except COLUMNS`,
  or revoke it. For each new user, run `phantom grant '*' --user USER` after `token issue`, or a narrower grant. A new token for Prometheus needs one only for `phantom_snapshot_bytes`.
- `submit --await-load TIME` fails unless a load of its snapshot is running, or succeeds within TIME before or after. To run on a snapshot of any age, leave the flag out or repeat the `load`.
- Betweenness reserves about a sixth less memory when many jobs share a pass. A round has the sources of at most eight jobs.
- Nodes that join in mid-night get work as soon as that pays for a new layout.
- Betweenness reserves a third less memory, sends a fifth fewer bytes, and uses AVX-512 where there is any.
- A load deals small components evenly among the nodes, and a large one gives less of the graph to a node with slower cores.
- A busy node keeps the pages of freed arrays for the next ones, within `--memory`. It gives them back when it has been idle for a second or two.
- A pass goes on while its checkpoint is stored, and betweenness saves between rounds, when it holds little.
- The cluster works on without a silent rack or silent spot machines before it evicts them, and running passes move when it has grown by half.
- A leader that gets `SIGTERM` takes up to 5 s to have the running passes save.
- Loading a lost snapshot again reruns the lost results that waiting jobs use.
- A load no longer decodes or shuffles vertex properties, which takes far less time, network and disk for a wide table. Damage to a Parquet
  page that has no checksum now fails the jobs that name its column, and not the load.
- Python's errors name its arguments and not the flags. Update any code that matches their text.
- PageRank sends about a fifth fewer bytes, or half with over 30 iterations, for a fifth more memory in its message slots. Ranks far below 1/n keep fewer digits, within the same tolerance.
- On several machines, wide passes run narrower, so that more run at once.
- `leiden`, `triangles`, `aggregate` and `degree` are several times as fast. The first two take at most about 4e9 vertices, and the others fewer than 2^32 edges on a node.
- `cycles` from every vertex takes a tenth of the supersteps or fewer, for 24 more bytes an edge. With a `window` or an `edge_where` it fits in about half the memory.
- A report's `bytes_sent` includes edge values and totals.
- A load goes on from the edges that it has read when the leader changes. One that keeps losing machines replaces its lost copies last, and may leave the vertices unplaced.
- New credentials have P-256 keys, which make handshakes quicker. Earlier ones go on working.
- `leiden` finds other communities than before. For algorithms of your own, the `Multilevel` API has changed, `Graph::relax` is new, and `Row::partition_point` is gone: search the row's columns yourself.
- With etcd, a machine that restarts keeps its vote for a failure timeout, while the others could lose one more rack or machine.
- Quick machines read more of a large load's input, loads send fewer bytes, and placement leaves no machine nearly empty.
- On many machines, the first filter on a column no longer queues at the same few.
- A machine that is slow for under a minute no longer restarts long work.

## Fixed

- A node counts every allocation. At `--memory` it sheds its caches and then stops the work that would pass the limit: the jobs of a pass run again one by one, and only one that cannot fit alone fails. `status` and the metrics show the count as `allocated_memory`.
- Kept results no longer cost a node memory for each of their parts, small packs are merged, and `rm` of any number of results takes one thread.
- A `--log-file` is moved to `FILE.1` at 16 MiB, and so cannot fill its disk.
- A job of very many supersteps no longer grows past `--memory`.
- Checking a batch with long filters no longer stalls or deposes the leader.
- A flag, a setting or a JSON field that is given twice is refused, where it used to keep its last value.
- Delta, Iceberg, Hudi and similar tables, and folders that Spark is still writing, are refused. They were read with their deleted rows.
- The catalogue is now in format 6 and the protocol in version 8. Earlier data opens, but an earlier build refuses what this one has written, and will not talk to it.
- What only a set-aside record or a newer backup refers to is copied again when a machine is lost or drained.
- `--keep-results` deleted results too early after a step of the clock. It now counts the time for which the cluster has run, and for results of earlier builds it counts from the upgrade.
- Removing a snapshot after a restore destroyed results that only a newer backup listed. A restore no longer brings revoked tokens back.
- Downloads work when the coordinator's clock is wrong, a backup may take over 12 s, and a password in `--etcd` is refused.
- A catalogue of over 4 GiB could not be read once it was compacted. It can now, as can one that an earlier build left so.
- `status` and `rm` work when the disk of the embedded catalogue is full, and users can no longer fill etcd. See `docs/etcd.md`.
- A leader writes the catalogue back if etcd forgets writes, or else saves it as a backup. Damage to the embedded catalogue's last write no longer drops it silently.
- A busy leader, or one that reads or compacts a large catalogue, is no longer deposed. An interrupted restore changes nothing.
- A filter that compares text with a date fails where the letters would give another answer than the calendar. `--type COLUMN=timestamp` now reads any dates that start with the year, and Parquet strings too.
- Parquet with very large pages, many columns or long dictionary entries, and wide CSV, load inside `--memory`. A page or a row that cannot fit is refused with the figure.
- A long `IN` list takes a few times its text in memory, not hundreds of times.
- A download first removes an earlier one from its folder, so a job that fails leaves no old result under its name.
- Anonymous connections can no longer use up a process's descriptors or memory, nor lock others out, and running out of descriptors is not taken for a failed disk.
- Large requests, alone or many at once, take a bounded amount of the coordinator's memory.
- Packs of an unknown format are no longer deleted as damaged.
- A flipped bit in the embedded catalogue is mended from a second copy, and loses nothing.
- A node can hold more than 2³² edges, where it used to panic. More vertices, mirrors or neighbours than it can number are refused with advice. See `docs/limits.md`.
- `up` starts again a process that was killed a moment before, instead of taking it for one that is serving.
- A pass's jobs are written to the catalogue once, not at every checkpoint. Long filters with `--checkpoint-every 1` could take all of the coordinator's memory.
- A batch that has lost a job to `rm` or `--keep-results` no longer seems done without it: its key is refused, and a wait fails unless it saw the job done.
- A very long reason or column name no longer crashes `jobs` or `graphs`.
- Dates in text are no longer misordered against a year or a month, as in `day >= '2022-09'`.
- A job's text can no longer make a torn write of the embedded catalogue look like damage.
- Parquet with a schema thousands deep, a footer of gigabytes, or a page that unpacks to more than its header says is refused before it can end a process.
- A file that several links lead to is read once.
- Many reruns of large jobs at once no longer exhaust the coordinator, and a report on thousands of passes no longer stalls it.
- `--abandon-term` refuses a term that is still to come. The largest that it took left the cluster unusable for good.
- A job line that the catalogue could not read back is refused. A record that cannot be read is set aside and shown in `status`, and the rest is served.
- A batch's key is refused on a later snapshot of the same name, and a load's key for any other request.
- A short outage no longer costs a checkpoint when memory is tight, nor fails a job that fits once the node is back.
- One user's long passes no longer slow other users to one pass every 3 s. Work that reaches the memory limit beside other work is tried again.
- pandas no longer rounds ids above 2⁵³ in a column that has a NULL. It reads a result's integers, other than `id`, as `Int64`.
- With `--id account`, a column called `id` is left out with a warning. It used to take the place of the id in filters.
- A user can no longer remove or forge another's export: each folder in an export root has an owner. See `docs/results.md`.
- A stale host name no longer puts both copies of an output on one machine. Earlier builds called such a job done, and rebuilt the missing copy only at the next listing.
- A snapshot that is beyond repair no longer keeps later ones at a single copy, and nor does a cut link beside a dead machine.
- A new leader no longer calls results lost, or fails jobs, because nodes have yet to find it. Many kept results no longer stall it after a failure.
- A link that loses large packets, a node without descriptors, a node in a crash loop and a machine that pauses for seconds at a time are left out, and `status` says why.
- A drain ends if its node dies, and no longer stops the cluster when another machine fails. Another program's out-of-memory kill is not held against a job.
- Two nodes that advertise the same address no longer evict each other and stop every job. The one that it does not lead to is left out.
- `rerun` waits for a load of the job's snapshot that is under way. It used to say that there is no such snapshot.
- A leader that reaches etcd but not the nodes that work needs gives way to a standby. It used to fail their jobs.
- After a power cut a load waits for machines that boot late. It used to be refused after about a minute.
- A leader whose link keeps resetting its nodes' connections gives way to a standby. It used to stall all work.
- A leader that is deposed during an export returns as a standby. It used to abort now and then.
- An unreadable root record no longer stops the leader, and `catalogue restore --replace` refuses another cluster's backup.
- A pack with a flipped bit in its version no longer stays on the disk for ever.
- A process that panics or fails says why in its `--log-file`, wherever its stderr leads.
- An export of many jobs with many columns no longer takes gigabytes of the coordinator, and no order that is too long evicts nodes.
- Listing a batch that waits on `uses` no longer stalls the leader.
- An outside algorithm that panics or never ends when it is rehearsed fails its job, and no longer ends the coordinator.
- A job no longer waits for an endless one in its pass, nor loses its checkpoint when another's input is removed. A cancelled job stops computing.
- A filter that fails on one node fails its job before it runs. It could make every node abort after a fault.
- A slow link is found even if it held up the first measurement of all the others.
- One user's endless passes in small groups no longer keep other users' jobs waiting for ever.
- A rotted copy that had been replaced or deleted can no longer hide the good one after a node restarts.
- Jobs with very long filters no longer take the leader's memory once for each node of their pass.
- A node that is starved, or flooded by a stranger, is no longer taken to be cut off, and a disk is not called slow because its node is busy.
- Seeds of the simulation in which passes are rerouted or moved replay exactly.
- A pass whose first superstep took over 2 s saved a checkpoint there, however large its state.
- A client fetched a blob from both its holders whenever one took over half a second to send it.
- `report` no longer counts the supersteps before a checkpoint again for each pass that resumed from it.
- A short search no longer waits for groups that began to form during the load.
- After a failure, no groups are formed that are all too small to resume an interrupted pass.
- Beside another snapshot's idle groups, up to three passes for each node could start on the ring at once. With long filters they took a node past its `--memory`.
- A link is no longer called slow because its partners were late with their handshakes.
- On several nodes, `cc` could give a few vertices of a component other than the largest a label that was not its smallest id. No release had this.
- Any user could take a snapshot's name first, and have another's batch answered from their own graph. A batch for another user's snapshot now needs `--loaded-by USER`.
- In Python, `ids=[None]` returned every row, and dropping a cluster's object stopped the cluster or deleted it.
- `generate` overwrote a `jobs.jsonl` that the user had written or changed. It now refuses, also for one that an earlier build generated with other settings.
- A command whose answer could not be written, as to a full disk, exited with 0.
- `result` printed NaN and infinity as null.
- `verify --conditions` accepted core numbers that were too low throughout. It now checks them exactly, and refuses a subgraph of over 20 million edges.
- A node could pass `--memory` by touching huge pages quickly, and an exchange could hold more buffers than its limit.
- A standby answers `/metrics` with `phantom_leader 0` to a user's token too, so the alert for having no leader can fire.
- `verify --subgraph` called sampled betweenness on string ids wrong. It now says that it cannot check it.
- On a processor without AVX2, commands say so.
- `up` gave up if another program held one of its ports for a moment.
- A job that lists millions of sources no longer stalls the leader until it is deposed, and a pass that is moved to a group
  that is too small for it no longer hangs the leader.
- **A job could be `done` with another job's answer,** if the nodes had a `--memory`, a machine paused before the pass's first checkpoint, and the pass was
  interrupted later. Such a job has two or more entries in `resumed_from`, the last of them above 0. Run those again.
- **Earlier builds could load other values than the files held, without a word. Load such input again.** INT96 timestamps after 2262
  or before 1677 wrapped around, wide decimals were off by one step, a UUID equalled no literal, and nanoseconds were dropped. In text,
  `""` was an id, codes lost a leading zero or a plus, lines that end in CR were lost, and a file without a header took another's.
  What cannot be read as it was written is now refused, and `--type` or the new `--missing-header` settles it. See `docs/input.md`.
  For the same reason, `rerun` does not move a job from files that an earlier build loaded to a new load of them: submit it again.
- A file that is rewritten during a load, on a disk or in S3, fails the load. It could give a mixed snapshot, or properties on the
  wrong vertices. A folder to which Spark is still appending is refused.
- A folder inside a Delta table or the like, or one that Spark was still writing, was loaded as it lay if S3 was busy or a disk failed just as the folders above it were looked at.
- A graph with many long string ids is loaded if the nodes have the memory. It used to be refused under any `--memory`.
- A machine that alone cannot reach S3, or on which a shared folder is missing, fails or hangs, no longer fails or holds up loads and
  exports. The other machines read and write for it.
- A load waits out two minutes' outage of S3. It used to fail after a few seconds.
- A comment that looks like a row, or an id that spells NULL, is warned of wherever it is in a file.
- A literal such as `9007199254740993.0`, or a time with nanoseconds, is no longer rounded beside integers or timestamps.
- A rare quoted line break no longer fails the load of a large text file.
- A crafted Parquet footer no longer takes gigabytes of the coordinator, nor do very wide NULLs take a node past `--memory`.
- A long `--edge-where` over many files no longer takes nodes past `--memory`.
- A load is held to `load_bytes` and `stored_bytes` by what it stores, however well its files are packed.
- A node's folder that was away for a moment, or a disk that was mounted late, could cost both copies of a snapshot or a result.
- Copies on a read-only disk can be read. Those that cannot be read stop counting, and count again without a restart once they can.
- A node whose disk hangs counts as failed until the disk answers, and `status` says why. Its jobs used to wait for ever.
- One full disk no longer fails every load that spills. `status` names a node that cannot store data, and says why.
- A node that starts before its disk is mounted moves to that disk when it appears, with what it has stored meanwhile.
  A blank disk is given a copy, which the next start finds.
- A read error at a node's start no longer makes it forget its cluster. Jobs wait for 90 s for copies that no disk can read.
- Adding or repairing nodes no longer takes the nodes that send the copies past `--memory`.
- **A `pagerank` with a `tolerance` and no `iterations` stopped at 20 in silence,** and its ranks could be percents off. Run such jobs again. The default is
  now 1,000, also for jobs that are still queued. The report has `converged`, and `submit --wait` and the Python client warn if a job did not.
- A filter of the greatest length in a job with `uses` failed every job in its pass. A filter's error now fails only its own job.
- A request for wide rows could take a node past its `--memory`, and fail another user's job. At the limit, requests are now stopped before any pass is.
- Long sampled ids could evict nodes without end, or fill the leader. They now count against `job_bytes`, and a job's may take 32 MiB.
- Machines that each compile a release for themselves resume each other's checkpoints, and a deep `betweenness` search goes on from its checkpoint.
- `betweenness` could pass `--memory` as it resumed, and `cc` when the largest hub was outside the giant component.
- An export of rows that name long string ids no longer interrupts passes, and a job is not failed for memory that repair was using.
- `_SUCCESS` marks one whole table. It could stand beside part of one after a frozen leader woke, or beside two when a download and an export
  overlapped or a joined export shared its folder. A download is now durable when its command ends.
- A `result` that fails, or a repeated `submit --out --key`, no longer deletes the earlier copy, and a download no longer replaces a joined export.
- A `submit --out` that is refused removes nothing. One that is accepted keeps each earlier table in `DIR/.earlier-NAME` until its job has
  failed or its new result is whole, and leaves a later run's table alone.
- A user can no longer read a file outside the load roots by planting a link just after asking for a load.
- No export or download is written into another program's table, and none deletes a `result.parquet` that lacks Phantom's label, as those of 0.1.0 do.
- `--out` and `--to` refuse `s3a://`, `gs://` and other URLs, which used to be written as local folders.
- `export --batch` fails if some of the batch's jobs have been removed. With `--join` it used to leave out their columns in silence.
- A user can no longer forge the owner of an export folder, nor lead an export out of its root with a link. A destination that hangs stalls no job.
- A user with nothing running, an export or a load gets a turn within a minute beside any passes of others, which save a checkpoint
  and are suspended for it. Several kinds of long job could keep them waiting for ever. See `docs/recovery.md`, and the README's known issues for the waits that remain.
- The ids that a removed snapshot keeps for its results count against the `stored_bytes` of the users who have those results.
- A load fails rather than mix machines' own copies of an input file that differ anywhere. Earlier builds compared only their ends.
- A text file loads even if a long quoted field has lines that look like rows. A real mistake in a large one is reported later.
- Filters compare Parquet decimals exactly. Earlier builds compared their nearest floats, and could misjudge values or literals of
  over 15 digits; load such a snapshot again. Text that a float would round as much is refused or warned of.
- A user whose job awaited another's load is no longer shown that load's error, which may quote its files.
- The operator's load takes its name from any user who has it. That user's snapshot is kept as `NAME-moved-1`.
- The load of a table with thousands of columns stays within `--memory`, and long headers in many files no longer swell the coordinator.
- A load that is cancelled or suspended while its input is slow no longer holds up later jobs.
- `graphs` shows a snapshot's warnings only to its loader and the operator, since they may quote its files.
- Jobs that await a load, or are rerun, no longer pass to another user's load of the same name and files.
- A filter compares two literals exactly. Earlier builds took `0.1 = 0.10000000000000000001` for true.
- A change of leader while one disk is full no longer fails queued jobs as over a quota of 0.
- A flood of requests to a node's HTTP port no longer slows jobs.
- On Ray, a host gets its node back when Ray restarts on it.
- In S3, a process that was frozen while it replaced a table can no longer remove a later table's `_SUCCESS` or `result.parquet`.
- Copies on a disk that hangs no longer count while most disks do. `under_replicated` could be 0, and a job done, with no sound copy.
- Jobs wait, and no longer fail, while too few disks can store, or while both holders of a shard are alive with disks that hang. Disks that are
  full still fail a job if no machine is away.
- A node that was killed outright no longer takes another program's out-of-memory kill for its own, which could fail an innocent job.
- Two nodes with one name and one address no longer evict each other without end. The second is turned away.
- All nodes of a machine with a slow link are left out together, and a starved host no longer makes a disk seem slow by delaying its measurement.
- A new leader takes no write until a node is back, and with etcd answers only `status`. On a catalogue that had gone back it used to give out jobs' ids again.
- Writes that etcd forgets, as when a member votes with an old disk, come back from the nodes even if their leader is lost too, however many they are.
- Two `submit --out --await-load` for one folder can no longer lose the earlier table. After a wait that fails it stays in `DIR/.earlier-NAME`.
- A bucket that hangs no longer holds up exports to other destinations.
- A process waits for a disk that `/etc/fstab` or a mount unit names. With privileges it also copies what a mount has hidden of its data.
- `rm` works on a disk with no byte left even if an earlier build wrote the catalogue, or one of its copies is gone.
- Loads and exports are suspended for work that has waited, as passes are. A turn is no longer put off by the other users of a batch,
  by a pass that does not save, by earlier suspensions or by changes of leader. See `docs/recovery.md`.
- A load that runs out of memory because of other work is tried again with all of the memory. It used to be tried with the same, or to fail.
- Jobs keep their checkpoint when their pass no longer fits after the loss of a machine, is stopped at the memory limit, or is taken apart after
  crashes. They go on from it some at a time, and betweenness with fewer sources at once. They used to start again from superstep 0.
- A checkpoint whose holders are away is given up only when its pass could start afresh at once.
- The `--memory` that `estimate` gives admits the job on a graph of any shape. It is exact for a snapshot on the nodes that loaded it. From
  counts it is a bound, and so higher than before; `usual_limit_bytes` has the earlier figure.
- `cc` holds no more than its footprint on any number of nodes. Nor do `communities`, `triangles` and `cycles` beside a hub, or with many threads.
- The load of a table with tens of thousands of columns no longer takes a node past `--memory`, and long headers in many files no longer swell the coordinator.
- A pass or a layout uses only as many threads as `--memory` has buffers for: four, and one more for each 32 MiB.
- A filter on a wide column no longer takes a node past `--memory`, and `estimate` allows for it. Laying out a graph with few cut edges no longer outgrows the estimate.
- Downloads of large blobs, such as long string ids, no longer take a node past `--memory` or fail the jobs beside them.
- The timelines of kept jobs count against `job_bytes`.
- A flood of handshakes on a node's port for members, or of wrong tokens on the coordinator, no longer holds up jobs.
- However many loads hang on a mount or a bucket, jobs, exports and loads from elsewhere go on, and `phantom loads` names the mount. A root that hangs no longer holds up the use of the others.
- Disks that are full for some seconds no longer fail jobs and loads. Their 8 attempts are now 2 to 32 s apart.
- An export waits out an outage of S3 for five minutes, and no longer fails as `invalid`, or misses a table around its folder, because of one.
- With etcd, a write is no longer acknowledged without a copy on a node for a minute after every disk was full or hung.
- With etcd and three machines or more, a new leader takes no write until it has heard two of them.
- So does a leader on the embedded catalogue. Loads, the withdrawal of exported tables and the deletion of garbage wait as writes do: a load could fork an old copy of the catalogue.
- A node that is stopped most of the time no longer escapes suspicion for 5 s because one measurement found it well.
- The cluster recovers by itself from an etcd that has forgotten a restore or over 32 leaders, even beside a node whose disk is as old. It takes back a forgotten write that a keeper has, though no node that is up has its stamp.
- Two destinations that hang no longer hold up exports to others on a node of one thread, and a larger node bears T more than before.
- **A repeated or late request no longer undoes later work.** One `rm --graph` could delete the snapshot that was loaded after it, and so for
  `cancel`, `token`, `quota set`, `drain`, `load`, `submit` and `export`. Over plain HTTP, send an `Idempotency-Key` (`docs/api.md`).
- A blob that does not fit in a node no longer takes it past `--memory` when it is downloaded, scrubbed or copied. Nor does an export of very long strings, or starting in 24 MiB.
- A read that returns wrong bytes no longer deletes a copy, which could be the last. It is kept, and counts again once it reads right.
- Exports and loads go on however many other mounts or buckets hang. An export waits for some seconds, and a load for over a minute for each hung load that is ahead of it in line. Each that hangs may then keep a thread beyond a node's 3T + 8.
- A job that has just fitted in `--memory` no longer fails as too large when its shards are dealt otherwise after a fault, and keeps its checkpoint.
- A pass that must be split keeps a checkpoint that is out of reach until one of its jobs could start without it.
- A token that etcd has forgotten is no longer called wrong before the nodes have given it back.
- `load` no longer loses its warnings about the values of vertex properties, such as a fraction that is rounded.
- Many exports to a destination that hangs no longer keep the coordinator from accepting batches. Nor do the waiting loads and exports of the batch's own caller.
- A listing that is cut short, a key that S3 asks to have removed again, or a moment without file descriptors no longer fails a load or an export. A download to S3 waits out an outage too.
- Memory that is freed for somebody's first turn no longer goes to suspended passes that have waited longer.
- The scrub of a snapshot with thousands of columns no longer takes a busy node past `--memory`.
- Nor does starting with, reading, deleting or repairing such a snapshot. A node whose limit has no room for the table of its blobs
  says so with the figure and serves everything else, and `estimate` allows for that table.
- Nodes with little memory copy a wide snapshot without reading its table again for each blob, and a job no longer fails because its layout met such a repair.
- A node of 24 MiB stays well within its limit while it starts, and while it serves many downloads with many threads.
- An export no longer waits for ever if a node's `--memory` is under 38 MiB. It is refused with the figure, as a job is.
- An S3 server that answers a removal with an error for another key fails that command, and no longer ends the process.
- An export to a folder waits while the leader has no file descriptors, where it failed as `invalid`.
- A load refuses a compressed or Parquet part of no bytes, in S3 too, and Parquet files that were joined with `cat`. Both used to lose rows in silence.
- A damaged duplicate of a pack that a start finds no longer replaces the sound one.
- Suspended passes that have waited for minutes no longer make a first turn late.
- Jobs on three or more snapshots, in memory for few layouts, no longer drop and rebuild each other's layouts for ever with nothing running. Where memory is ample, that keeps no first turn waiting for another's build.
- A long line of users has shorter first turns if all are then served within the minute.
- A command takes effect at most once however late the network delivers a try, also after hundreds of other commands, a change of leader or a restore.
  If its outcome has been forgotten, it fails and says so. Over plain HTTP, quote the `Phantom-Moment` of `/readyz` (`docs/api.md`).
- `submit --await-load` no longer submits a batch again that was accepted, and removed before the answer arrived.
- A part of no bytes is refused under more names, and whenever it is named like the Parquet or gzip files beside it. Joined Parquet files are refused even if the last has padding. Both used to lose rows in silence.
- A load refuses text with a block of zeros, links into a lake table or an unfinished one, more kinds of such tables and of half-copied files, and durations in mixed units. All loaded wrongly in silence.
- A large CSV file with line breaks in quotes no longer gets string ids by mistake. A load warns of more of its guesses: see the list.
- A filter fails on more dates and UUIDs that are spelled in two ways, and refuses a `DATE` with a time. A carriage return ends its comments.
- A sparse file no longer keeps the coordinator busy for hours.
- Python refuses a frame as `ids` or `sources`, and a `Graph` no longer stands for a later snapshot of its name.
- `catalogue backup` no longer saves a blank or old catalogue over a good backup. It waits until nodes have vouched for the catalogue. A blank catalogue that turns the nodes away answers `unavailable`.
- A coordinator that finds no catalogue on one etcd member asks the others before it starts a blank one.
- `drain --wait` no longer says that a node can be switched off just because a blank or restored catalogue does not list it.
- `export` of a job that has since failed no longer removes that job's own table, or that of a later run.
- A waiting `submit` or `export`, and Python's `Job` and `Batch`, no longer take another batch with the same id for their own. After `--abandon-term`, ids go on from the clock.
- `POST /v1/exports` takes `submitted_at`, and writes nothing if the first job is not of that time. `status` has a `term_id`.
- `submit --out` downloads a job that was rerun while the rest of its batch ran. It used to succeed without that table.
- A restore goes on from the ids in the store that it replaces, and refuses a clock that is decades ahead.
- A node gives up a copy only for one that it has read back, and a pack with a rotten table goes only after every node has listed its disk again.
- A pack whose table has rotted is mended or ceases to count on a full disk too, and before another node drops a spare copy.
- If a disk lets neither such a pack nor its table be written again, its copies are made elsewhere.
- A node's `values` and its copy of the catalogue's tail are set aside, not written over, if they keep failing their checksums.
- A blob that is read wrong for a moment is no longer left beneath a disk that is mounted late.
- A load waits while the leader has no file descriptors to survey its input, where it failed as `invalid`.
- A command that names a stopped copy of an `up` folder fails. It used to act on the running original.
- A job may not be named `_temporary`, `_delta_log`, `_spark_metadata` or `_versions`. Its folder made every later export beside it fail.
- `status` no longer gives a coordinator the pid and URL of a clone of it that has gone.
- A batch that awaits its load through an upgrade goes on if its files are known to be the same, and otherwise fails at once and says why. No batch is rerun on another release's reading of its files once any of it has been answered.
- A load whose mount has not answered for 10 s before its first rows gives its memory to other work, where it kept it for 80 s.
  One that holds rows does so after 40 s.
- An export goes on after a minute, and no longer after five, without a machine on which alone its destination hangs.
- A coordinator no longer takes a shared folder for silent, and gives up the lead again, once the folder has been mounted afresh.
- A node no longer deletes other people's `*.draft` files from its `data` folder when it starts.
- `export` writes a batch whose jobs are on two snapshots after a `rerun`, unless with `--join`. A job that uses a result on another snapshot is told what to do.
- A filter on the results that a job `uses` stays within `--memory`, however many columns it reads. If it names gigabytes of string ids in one shard, it fails alone.
- A job no longer fails as "does not fit" for memory that another's stopped work has yet to free.
- A user can no longer fill the catalogue with the reasons why jobs failed, or with the names of snapshots' columns.
- `catalogue backup` no longer replaces a file that is no backup, nor `generate` a part that another program has rewritten. `credentials` and `up` refuse a URL as their folder.
- A user's packed file no longer fills the disks before its load fails. What all nodes store together, the edges that they read and their scratch files count against the quotas as the load goes.
- `graphs` no longer gives up for good a snapshot whose copies may return, and its jobs name a node that holds back data which it cannot read.
- Without TLS, a middlebox that delivered a frame twice could spoil a result that was done. Such a frame now ends its connection.
- If etcd had forgotten a write, and the machines that had missed it came up first, a job that was done could be forgotten and its id given out again. An old or blank catalogue was listed until a node that knew better came.
- A revocation that no node had noted could be undone by a restore.
- An etcd whose JSON gateway is off is reported with the setting that turns it on.
- `submit --await-load` no longer answers from an older snapshot of the same name when its load has failed. **A night that reused a name may have had the last night's answers.**
- A user can no longer read every column of every snapshot. Any holder of a token may have done so.
- An export or a download no longer replaces files that a Delta, Iceberg or Hudi table has adopted, which broke that table, nor writes new ones inside it, which
  no reader saw and a vacuum deleted. It is refused.
- **A filter on a column of 32-bit floats missed the value that it named:** `risk >= 0.7` left out the rows at 0.7. The literal is now rounded as in DuckDB.
  An earlier snapshot does not know which columns those are, so load it again, and run such jobs again.
- **A `pagerank` that missed its `tolerance` in the default 1,000 iterations was `done`.** It now fails, and says how far it came. Give `iterations` to accept ranks that have not converged.
- Loads and exports go on although the leader cannot reach S3 or a shared folder, is denied there or lacks the mount. A node does its part.
- A result reaches an S3 that takes over 30 s to copy it, and one that cannot remove many objects at once, such as Google's.
- Loading one S3 object needs no right to list. A refusal is blamed on the keys only if they are its cause, and not for Glacier or a policy.
- **Earlier builds could load another graph than the files held, and exit with 0. Load such input again, and rerun its jobs.** Among string ids, `2.0`
  and `2` were two vertices, a header or Hive's time of day was a vertex, `\N`, `\\N` or `NULL` joined strangers, and rows that start with `#`
  were dropped. R's `NA` was text. `--edge-where` dropped every file that lacks its column, and a vertex table could match no edge.
- A filter on a column that has no value tonight no longer fails.
- The dashboard no longer hides failed jobs, counts unreadable results as done, forecasts jobs that cannot start, shows old figures as live,
  or gives a pass's time as a job's. It counts cancelled jobs, dates its times, finds a job by its id and draws the running batch.
- A dashboard link pasted into an open tab signs its user in, and nothing of the last user's stays. There is a button to sign out.
- A job's `superstep` stops at the one that answered it, and no longer follows the rest of its pass.
- A job that a node has stopped at the memory limit starts again in fewer lanes, where it used to fail at the same width.
- Suspensions, moves and stops by `SIGTERM` no longer count as faults, which made checkpoints more frequent.
- A load whose mount hangs a second time holds up other work for a minute, not 80 s.
- Wrong rows from the lake: an Iceberg folder could give uncommitted rows or those of a dropped table, a partition with a name such as `pay-day` read as NULL, a manifest
  that was cut short lost files, and a Delta partition of 32-bit floats had the wrong value. Load such tables again.
- Weighted `leiden` could miss the promised modularity, or run for minutes, at a vertex of over 32,768 neighbours.
- Many clients that listed jobs with one token could all be refused as `busy`, for as long as they kept trying.
- On several machines, a pass could stop for ever at the moment when another began.
