# The builds between 0.1.0 and 0.2.0

These builds had no number of their own, and `phantom --version` prints 0.1.0 for them. [The changelog](../CHANGELOG.md) covers an upgrade from 0.1.0 or from `32410fc1`.
This is what each of the two builds between them changed, as it was written then. Whoever runs a build between those also needs the steps here. Some rules have changed again since.

## Build 32410fc1

This build only fixes bugs. It lists the changes since build `2c3c7b0a`, many of which build `f427a203` has too. If you come from before `2c3c7b0a`, read [its section](#build-2c3c7b0a) too.

### Upgrading

1. Let loads and exports end, and [back up the catalogue](../docs/backup.md).
2. Stop every process, replace the binary, and start them again. Queued jobs stay queued, and running jobs start again from superstep 0.
3. Upgrade the clients too. Exports and long decimals fail between the two versions.
4. Add `--replace` to scripts that write to the same folder every night, and look through [what else breaks](#what-breaks).
5. Take a new backup, and [check users' rights and copies](#check-after-upgrading).
6. Run again whatever [may have been wrong](#earlier-answers-that-may-have-been-wrong).

The catalogue is now in format 11, and the protocol in version 16. All stored data opens, but **you cannot go back** once this build has started on it.

### What breaks

**Results and exports**

| what changed | what to do |
|---|---|
| `submit --out`, `result --out`, `export`, and Python's `save` and `export` delete another table only when asked | Add `--replace`, `PHANTOM_REPLACE=1`, `replace=True` or `"replace": true`. A retry or a rerun needs none, unless it repeats an export that an earlier release wrote |
| An earlier batch never replaces a later batch's table, nor takes the name of a later job that has failed | To go back, first remove the folder, and `DIR/.awaited-NAME` |
| A destination anywhere below a table is refused | Choose a folder beside it |
| Tables appear in S3 by uploads that a later command can abort | Allow `s3:AbortMultipartUpload` |
| A download's rows come in another order | Sort them if you need one |
| A repeated download keeps the same table's `result.parquet`, which a lake's table may have adopted | Give `--replace` to write a damaged or an earlier build's file again |
| A decimal of over 15 digits comes out as a decimal, and in JSON as a string if no double spells it | Load with `--type COLUMN=float` to keep doubles. Load an earlier snapshot again if a download says that it would round |
| Decimals of several scales come out with 38 digits at most. A value that then does not fit fails its download or export | Give the files one scale, or load with `--type COLUMN=float` |
| Infinite dates and times are printed as `infinity` and `-infinity` | Expect those words in place of numbers |
| `--with` refuses a name that differs from a result's column only in case | Rename the value |
| `result --batch` and `rerun --batch` fail if some of the batch's jobs have been removed, after doing the others | Submit those jobs again |
| A repeated `submit --key --wait` exits with 1 if a result is lost | Rerun that job |

**Jobs and Python**

| what changed | what to do |
|---|---|
| `min` and `max` of integers or booleans are int64, and fail on a decimal that a double would round | Write `max(x * 1e0)` to get doubles |
| `sssp` fails where it gave `inf` | Scale the weights |
| As in DuckDB, the widest float in a `BETWEEN` or an `IN` counts for all of its parts. So `risk BETWEEN 0.7 AND 1e0` may keep other 32-bit floats at its limits | Write `1` in place of `1e0` to compare in 32 bits |
| A filter fails if it would order text such as `$900`, `9:05`, `64,75`, `31.08.22` or `Sep-22` wrongly by its letters | Load the column as numbers or times |
| Arithmetic on floats fails on a snapshot that `9fc7536` or an earlier build loaded | Load it again |
| Python refuses a `Job` outside `uses`, and a duration as a `window` | Use `uses`, and give a number |
| In Python an item of a list of columns is one name, even with a comma | Give each name as its own item |
| Python refuses a dict of Series that have the same labels in different orders | Give a `DataFrame`, or lists |
| For your own algorithms, `Walk::reading` and `Walk::step` take one argument less | Drop the last argument of the one, and the step's number from the other |
| For your own algorithms, `output_numbers` takes a `Numbers` for each column | Write `Numbers::Counts` for `true`, and `Numbers::Floats` for `false` |

**Loads.** Run each nightly load once before you rely on it.

| what changed | what to do |
|---|---|
| A repeated `load` or a `rerun` is refused unless the files are proved unchanged, which those of an earlier release's snapshot are not | Remove the snapshot or choose another name. The first `--like` reads every file |
| An Iceberg folder is refused unless a SQLite catalogue or a version hint confirms its commit | Give the `.metadata.json` that its catalogue names |
| A folder whose Delta and Iceberg logs disagree is refused | End the path in `/_delta_log`, or give the Iceberg metadata |
| A Delta partition's time that Spark wrote without a zone is refused if it is read | Add `--type COLUMN=timestamp` if Spark ran in UTC |
| A Delta `char(n)` is padded and compared as in Spark. Ids from one lose their padding, and so do the other ids of that load | Expect the spaces in properties, and give ids without them |
| A Spark folder with parts that are later than its `_SUCCESS` is refused. In S3 or in a copy, that includes a dynamic overwrite | If the data is complete, add `--allow-unmarked` or remove `_SUCCESS` |
| Each `where` of a spec must keep a row, and each vertex table must match an id | Add `--allow-empty` or `--allow-unmatched` if that is meant |
| A partition such as `k=004501` is text, unless its key is a part of a time, such as `month` | Add `--type k=integer` for a number. `k=NULL` among text needs `--null` |
| Values that can be read in two ways are refused: `1.200` beside semicolons, `12E3`, an amount that a float would round, formatted numbers among plain ones, and times before 1900 in Spark's old calendar. So is a spec's `type` over a table's own column | Add the `--type` that the error names |
| `--header` beside `--missing-header` is refused, and so are backslashes that one file escapes and another may not | Name the ids with `--src` and `--dst`, or add `--escape` |
| A quoted `\\` in CSV files that are named as Spark's is refused | Add `--escape '\'`, which in such files counts only within quotes, or `--escape ''` if a backslash is only text |
| In text, an id that starts with U+FEFF is refused, unless that starts its line | Remove the mark, or put the id in quotes |
| A value such as 0.1 in CSV, beside 32-bit floats in Parquet, fails the load | Add `--type COLUMN=float` |
| Polars' `Int128` is left out with a warning, or refused as ids | Cast it to a narrower integer or a decimal |
| A file such as `_b.csv` with rows like its table's is refused | Give its path too, or leave it out with the glob `'[!_]*'` |

**Users and quotas**

| what changed | what to do |
|---|---|
| `grant --except` refuses a column that no matching snapshot has | Add `--allow-unknown-columns` for one that is still to come |
| `edges` on a snapshot that another user loaded must name that user, as `submit` must | Add `--loaded-by USER`, or `loaded_by` in Python and the API |
| A user cannot load the paths from which the operator has loaded a column that is closed to that user | Use the operator's snapshot, or give the user files without that column |
| A user's download link ends with their token or any of their grants, and is served only while there is a leader | If you fetch blobs yourself, fetch the manifest again after a refusal |
| On a disk, `.owner-USER` counts only if it belongs to root, to Phantom's account, or to the owner of its folder or of the export root | `chown` any other |
| The operator's load of a user's lost snapshot, from unchanged input, stays that user's | Remove the snapshot first to take its name |
| A result counts its real bytes against `stored_bytes`. That quota's default counts no spot disk | Raise the quota if jobs fail as `over_quota` |

**Machines**

| what changed | what to do |
|---|---|
| A drained node does not join again when it is restarted | Empty its folder first. In Kubernetes, delete its volume claim |
| `status` lists nodes as `drained` or `given_up` | Use `drain --wait`, or wait for that list and not for the node to vanish |
| A full disk is no longer emptied onto the others | Free some space on it, or drain its node |
| `--spot` on one node holds for its whole machine | Check the flags of machines with several nodes |
| A blank node without `--name` joins under a new name if its host or its path differs from the absent node's | Give the old one up, or pass its `--name` |
| A new node is refused if its `--machine` is up in another `--rack` | Give machines in different racks different names |
| A node's `/readyz` answers 200 only once missing copies are rebuilt | Allow a rolling update the time for repair |
| `up` restarts the processes whose settings it changes | Change settings when a restart does no harm |
| On an existing folder, `up` refuses a `--machines` that would move a node, and a smaller `--coordinators`. Both were ignored | Leave them out |
| An `up --etcd` folder that was moved to another file system counts as a copy | Remove its `run/inode` |

**The catalogue**

| what changed | what to do |
|---|---|
| With the embedded catalogue, a write waits for most machines, as with etcd. After a restart of everything, one machine of two waits for the other | Start the nodes before you submit. If machines are gone for good, run `give-up` or `catalogue accept-loss`, as `status` says |
| With etcd, or a coordinator beside a node, writes wait if two of four machines are lost at once, unless those are a rack | Bring one back, or run `give-up` |
| While no node has room to keep them, batches, reruns, new tokens and grants are not confirmed, and jobs and loads wait to end | Remove something, or add room |
| A new cluster answers 1 s later on one host, and 9 s later across hosts | Allow its first start that time |
| `--abandon-term` acts only with the very number that a restore or a refusal names | Take the number from the new message |
| A saved catalogue is called `CLUSTER-STAMP.backup` | Update scripts that look for `term-N.backup` |
| `catalogue restore --dir` refuses root in another user's folder | Run it as the coordinator's user. `chown` any journals that an earlier restore by root has left |
| After a restore, and until `--abandon-term`, `drain` refuses a node that the leader has never heard | Start it, or use `give-up` |
| A restore into an empty store waits for every node, even one that was given up, if it has users' tokens or grants and the voters have changed since the backup | Start them, or use `accept-loss` |
| Restoring a backup of `9fc7536` into an empty store revokes all users' tokens | Take a new backup after the upgrade |

Some fixes cost time or traffic:

- `pagerank` sends about an eighth more bytes.
- `leiden` takes up to eight times as long on a graph with fewer than about 24 communities.
- In scarce memory fewer very long jobs run at once, and a slow machine may be borne for longer.
- A restore takes 2 s more.

### Earlier answers that may have been wrong

Load these snapshots again, and run their jobs again:

| input | when |
|---|---|
| Iceberg | It had deletes and a widened partition column, loaded with the warning that no catalogue was found, had an old version hint, had adopted files or a column that took a dropped one's name, stored UUIDs as bare bytes, or was named twice |
| Delta | Files spelled a column in other capitals, the folder also had an Iceberg or Hudi log, or the path had `link/..`. Or a `char(n)` held ids, or was read by a filter such as `kind = 'ACH'` |
| Spark's files | An append had failed, a Delta partition had times that were written outside UTC, or times before 1900 were in the old calendar |
| `--spec` | Tables spelled ids or columns differently, mixed decimals and doubles or named one changing table twice, or one kept or matched nothing. Or a `type` replaced a table's own column |
| Partition folders | Values had leading zeros or a plus, were empty or the word NULL, keys began with `_`, or links lay among them |
| Parquet | 32-bit floats stood beside files of another type, or Polars' `Int128` was loaded as bytes |
| Text | It had points between thousands or codes such as `12E3`, amounts of 16 digits or more, Spark's backslashes, or headers in different orders, or `--edge-where` ruled out the file with the header. Or a row began with `#` and had an escape, or an id began with U+FEFF |
| Matrix Market | It was skew-symmetric or cut short |
| Python | A table was given as `frame.to_dict()`, or as a dict of Series in different orders. Or a column had Polars objects such as UUIDs, integers beside `NaT`, or 16-bit floats beside integers. Or a generator or `dict.values()` mixed dates and times |
| Folders and globs | A file such as `_b.csv` had rows, or a glob's `?` or `[…]` met accented names |
| Any | Files were replaced by others of the same size and time before a `--like` or a repeated load, or during a load whose leader changed |

Run or fetch these results again:

- `min` and `max` of integers above 2^53, and the jobs that used them.
- Decimals of over 15 digits in `--with`, exports and `edges`, and arithmetic on decimals of a snapshot that `9fc7536` loaded.
- `--top` of an `aggregate` or `summary` whose first value is named `length`, `time` or `distance`, and aggregates of edge columns named `self.*` or `other.*`.
- Aggregates that combine a decimal of over 15 digits with an edge's other end or an edge column, or that compare UUIDs or dates in two spellings.
- Filters that ordered formatted numbers, times of day or dates that were text.
- `leiden`, where a few vertices have most of the weight, or the graph has a few large communities.
- Unweighted `pagerank` of up to 30 iterations on several nodes, if the graph or the filter was chosen from the last digits of an earlier result. It could miss 1e-6, and 4.4e-6 was seen.
- Weighted `pagerank` with NaN ranks. It could give those in a shared pass, if its `where` left out an edge some 1e308 times heavier than its neighbours.
- `edges`, if another user may have had a snapshot of that name.
- In Python: a NumPy `window`, a job given as sources, `uses` of another cluster's job, times with nanoseconds, and integer edge columns with NULLs through pandas.
- Rings that the dashboard drew for `cycles` with `members`.
- A folder that two commands wrote at once, an export to S3 during which the leader changed, and `result --batch` after a job had been removed. Those may hold an earlier night, a mixture, or repeated rows.

### Check after upgrading

- After several restores, revoked tokens and grants may have worked again. Look at `phantom token list` and `phantom grants`.
- A misspelt `--except` left its column open. Jobs that were queued before grants existed ignored them, and a `rerun` could read another user's result. Download links and exports outlived a revocation.
- Errors could show users a password in `AWS_ENDPOINT_URL`. Change it if you have one there.
- `under_replicated` could be 0 with both copies in one rack, if the other was cut off or a machine's name was in two. Wait until it is 0 again before you take a machine away.
- A repeated export could give its files new names, after a `rerun` or on some S3 servers, and a repeated download could reorder its file's rows. Check any lake table that had adopted them.
- After a restore by a slow clock, or from an old copy, one id may have named two jobs.
- `estimate --jobs` was too low for jobs that read stored rows or other snapshots' results. Check `--memory` again.

### Fixed

Beside what is listed above, these are fixed. [The journal](bug-round.md) has a record of each bug.

**Copies**

- Nothing is confirmed until all that is needed to read it is on two machines, and in two racks while two can store. That holds for a repeated `load` too, and beside a cut link.
- A node that sits out or is cut off keeps its copies, and `drain` and `give-up` call nothing safe unless they know that it is.
- A `rerun` keeps the old result until the new one is done, and a load of other input does not replace a snapshot whose holders are only away.
- Lost copies are rebuilt on disks that have room for them, and repair does not stall when a machine falls silent.
- A disk that recovers during a repair does not have its rack left out of commits seconds later.
- No load or job fails because several full disks take turns while two machines have room.
- A blank node, under any name, is ready only once repair has ended.

**The catalogue**

- The nodes keep the embedded catalogue, and mend rot in their copies of it. If the coordinator's disk is lost or old, start a coordinator and restore nothing.
- An `--abandon-term` that is left in place deletes nothing later.
- A write that was never acknowledged no longer stops the coordinators, and an emptied etcd needs no restart.
- Draining most machines at once no longer stops all writes.
- On full disks, a repeated batch or `rerun` is confirmed only once a node keeps it.
- After a restore, `drain --wait` takes no earlier drain for its own, and fails if its own has been forgotten. No blank node stands in for one that may know of a revocation.
- Two restores in a row take different terms, and a backup does not replace a newer one after a restore by `2c3c7b0a`.

**Loads and reruns**

- When the leader changes, a load stays listed, keeps its batches, and reads a lake table at the same version.
- A snapshot that is loaded again from the same input serves all that used the lost one. `rerun --batch` also takes results that have lost only their snapshot's columns.
- `--edge-columns` finds a header's names in other capitals, and several kinds of valid lake table are no longer refused.

**Slowness and memory**

- Timeouts count only time without progress: between nodes, to etcd, to S3, in the command and in the dashboard. `AWS_TIMEOUT` limits silence.
- A rack whose link loses large packets holds work up for under a minute, and no longer for five.
- A slow machine is shunned only when that ends the work sooner. A node whose `--failure-timeout` is longer than its leader's is not evicted for that.
- A job no longer goes from one layout to the next for many minutes while slowness wanders among the machines.
- Very long jobs, such as a PageRank of over 1,000 iterations, leave memory for a short search whenever both fit.
- At the memory limit a node stops the work that is beyond its plan, and not its neighbour. Work that does not fit on the smallest machines runs without them.
- No filter or batch can swell the leader by nesting `BETWEEN` or by using wide results.

**Results and clients**

- `submit --out --replace` leaves no earlier table under a job's name, wherever it is stopped.
- A download is spread over all holders, and one to S3 may exceed 105 GB.
- An export whose client and holders were away begins again, and uploads that an outage of S3 has ended are aborted afterwards.
- `result --top`, `edges` and `export` no longer fail or wait when their data is only on the side of a cut that sits out.
- On SeaweedFS, `export --join` accepts a folder that has been emptied.
- Filters no longer take e-mail addresses, or telephone numbers of over ten digits, for dates or amounts. A weighted `pagerank` no longer fails for an overflowing pair outside its `where`, unless another job of its pass keeps that pair.
- Python takes a filter that is longer than a command line.

**Operation**

- A revocation also ends requests that are still arriving, and blobs that are being sent. A closed column's files are closed to a user's load through links and globs too.
- The default `stored_bytes` does not shrink while a machine restarts.
- `up` leaves the rest of a cluster running when some nodes cannot start. `up --keep-results never` stops the removal of results.
- `good_night_age_seconds` no longer counts one question as a night, and `longest_wait_seconds` counts from a job's rerun. In the API a `lost` snapshot has `may_return`.

## Build 2c3c7b0a

These are the changes since 0.1.0. The catalogue is in format 8, and the protocol in version 12. Earlier data opens, but an earlier build cannot run on what this one has written, nor talk to it.

### Changed

| what changed | what to do |
|---|---|
| The embedded catalogue moves from `catalogue.redb` to the folder `catalogue/` at the first start | Never start release 0.1 on that cluster again |
| Results are stored in a new format, which an older client cannot read. A manifest in the API has a list `columns` in place of `column` | Upgrade the clients. Stored results still open |
| A checkpoint is restored only by the build that wrote it | Expect running jobs to start again from superstep 0 |
| **A user needs a grant to use another's snapshot.** The upgrade grants `*` to each user who has a token | Narrow that with `phantom grant '*' --user USER --except COLUMNS`, or revoke it. Give each new user a grant after `token issue`. Prometheus needs one for the metrics that have a `graph`, which also opens those snapshots to it |
| A batch for a snapshot that another user loaded must name that user. The operator's load takes its name from any user, whose snapshot becomes `NAME-moved-1` | Add `--loaded-by USER` |
| Only the operator or its loader can load over a lost snapshot. `rerun` refuses other input, and files that an earlier build loaded | Submit the batch again |
| **A load that used to warn of a guess is refused.** `\N` is NULL among text too, and `2026-01-01 23:00:00 UTC` is a timestamp | Run each nightly load once, and add [the flag that the error names](../docs/input.md): `--header`, `--no-header`, `--missing-header`, `--comment`, `--null`, `--delimiter`, `--quote`, `--type`, `--allow-empty` or `--allow-unmatched` |
| An `--edge-where` that reads a column which some file lacks is refused | Add `IS NULL` or `IS NOT NULL` |
| Hudi and similar tables, folders that Spark is still writing, and damaged or half-copied files are refused | See [the list](../docs/input.md) |
| With `--id account`, a column called `id` is left out with a warning | Rename it if filters need it |
| S3's keys in the default profile go before the machine's role | Check `~/.aws` on each machine |
| `submit --await-load TIME` fails unless a load is running, or succeeds within TIME | To run on a snapshot of any age, leave the flag out or repeat the `load` |
| A `pagerank` with a `tolerance` and no `iterations` runs up to 1,000, and fails if those are not enough | Give `iterations` to accept ranks that have not converged |
| A job whose input is only on machines that are down waits for six hours, where it failed after 64 s | Use `give-up`, or give the coordinators `--wait-for-machines 1m` |
| A turn within a minute is no longer promised, though [every wait ends](../docs/recovery.md) | Give a client that waited a minute for a job to start a longer timeout |
| A new leader answers only `status` until [enough machines have vouched for its catalogue](../docs/etcd.md) | After a power cut, start a majority and one more. Issue a new cluster's tokens after its first node has joined |
| Users have [quotas](../docs/limits.md), and a load's scratch files count against `stored_bytes`. A batch has 1 to 10,000 jobs, and a job at most 8 MiB | Raise the quota if work fails as `over_quota` |
| The chart gives coordinators a volume | Delete their StatefulSet before `helm upgrade`. Run that once after installing too, which tells etcd that it has formed |
| Data folders, the catalogue, logs and downloads are private to their owner, including folders that exist | `chmod` what you want to share |
| No download or export deletes a `result.parquet` of 0.1.0, and `--out` and `--to` refuse any URL but `s3://` | Remove such files yourself |
| A job may not be named `_temporary`, `_delta_log`, `_spark_metadata` or `_versions` | Rename it |
| `--keep-results` counts the time for which the cluster has run, and for earlier results it counts from the upgrade | Remove those sooner with `rm` |
| `--routing combining` is gone | Use `grid`, or one node on each machine |
| A password in `--etcd` is refused, and so is a flag, a setting or a JSON field that is given twice | Use client certificates, and give each once |
| `generate` no longer overwrites a file that it did not write, or a `jobs.jsonl` that an earlier build generated with other settings | Remove the file |
| From counts, `estimate` gives a bound, which is higher than before | Read `usual_limit_bytes` for the earlier figure |
| `cycles` from every vertex takes 24 more bytes an edge. Betweenness at full width, PageRank's message slots, and groups take more memory | Check `--memory` with `estimate`. `--groups 1` takes the least |
| `leiden` finds other communities than earlier builds did | Do not compare its results across builds |
| A repeated or late request takes effect once only if it has a key | Over plain HTTP, send [`Idempotency-Key` and `Phantom-Moment`](../docs/api.md) |
| Python's errors name its arguments and not the flags. It refuses a frame as `ids` or `sources` | Update code that matches their text, and pass a column |
| For your own algorithms: `graph.search` replaces `Search`, a mailbox carries `Or<u8>` in place of `bool`, `sparse_push` takes a set of senders and has no cascade or budget, a `Table` holds plain items, and `Multilevel` has changed | Follow [the guide](../docs/writing-an-algorithm.md). `Row::partition_point` is gone, so search the row's columns yourself. Jobs share supersteps only in a `SharedAlgorithm` |

### Answers of earlier builds that may have been wrong

Load these snapshots again, and run their jobs again:

| input | what went wrong |
|---|---|
| Lake tables | They were read with their deleted rows. Builds that read their logs could load an Iceberg folder's uncommitted rows or a dropped table's, take a partition such as `pay-day` for NULL, lose files of a manifest that was cut short, and misread a Delta partition of 32-bit floats |
| Parquet | INT96 timestamps after 2262 or before 1677 wrapped around, wide decimals were off by one step, nanoseconds were dropped, and a UUID equalled no literal |
| Parquet, in filters | `risk >= 0.7` missed 32-bit floats at 0.7, and decimals of over 15 digits were compared as floats |
| Text | `""` was an id, codes lost a leading zero or a plus, lines that end in CR were lost, a file without a header took another's, and R's `NA` was text |
| Text with string ids | `2.0` and `2` were two vertices, a header or Hive's time of day was a vertex, `\N` or `NULL` joined strangers, and rows that start with `#` were dropped |
| Damaged or unfinished files | Parts of no bytes, Parquet files that were joined with `cat`, text with a block of zeros, and folders that Spark was still writing lost rows. Durations in mixed units were mixed |
| Any | A file that was rewritten during the load, or differed between machines, gave a mixture. `--edge-where` dropped every file that lacks its column, and a vertex table could match no edge |

Run or fetch these results again:

- A job with two or more entries in `resumed_from`, the last above 0, on nodes with a `--memory`. **It could be `done` with another job's answer.**
- A `pagerank` with a `tolerance` and no `iterations`. It stopped at 20, or was `done` without having converged.
- A night that reused a snapshot's name with `--await-load`, or whose name another user may have taken. It may have been answered from another graph.
- Filters that compared dates in text, UUIDs in two spellings, two literals such as `0.1 = 0.10000000000000000001`, or a literal such as `9007199254740993.0` with integers.
- Weighted `leiden` at a vertex of over 32,768 neighbours.
- Results that pandas read with ids above 2^53 beside a NULL, Python's `ids=[None]`, and NaN or infinity that `result` printed as null.
- `export --batch --join` after a job had been removed, and a folder that two commands wrote at once.
- Jobs that ran without TLS behind a middlebox that could deliver a frame twice.

Any holder of a token may have read every column of every snapshot. A user could also read files outside the load roots, and remove or forge another's export.

### Added

- **[Algorithms](../docs/algorithms.md):** `scc`, `degree`, `triangles`, `cycles`, `sssp`, `temporal_reach`, `leiden`, `aggregate` and `summary`. An algorithm can [live in a crate of its own](../docs/writing-an-algorithm.md).
- **Jobs** take `uses`, `sources_where`, `missing_sources`, `edge_where` and `weight`. `bfs` takes `paths` and `stop_where`, and `pagerank` takes `tolerance` and `direction`. Expressions have `+ - * /`, `abs` and `coalesce`.
- **[Input](../docs/input.md):** Delta and Iceberg tables, globs, partition folders, `--spec`, `--edge-columns`, `--undirected`, more dialects of text, and AWS profiles. `--edges` and `--vertices` may be repeated.
- **[Loads](../docs/loading.md):** `--like`, a batch that starts during its load, and a `load` that is safe to repeat. `loads`, `failed-loads` and `cancel --load` watch and end them.
- **[Results](../docs/results.md):** `export`, `edges`, `result --ids`, `--path-to` and `--batch`, several columns with NULLs, `_SUCCESS`, and footers that name the job and its sources. A download goes on from where it was.
- **Scheduling:** [groups](../docs/groups.md), short searches that start at once, jobs that are done as soon as they end, split and moved jobs, and work without [slow machines](../docs/slow-machines.md). `jobs` says why each one waits.
- **Users:** [grants](../docs/access.md), [quotas](../docs/limits.md) and export roots.
- **[Operation](../docs/operations.md):** racks, spot machines, `give-up`, [backups](../docs/backup.md), `catalogue accept-loss`, saving on `SIGTERM`, a node's `/readyz`, more metrics, example alerts, and [versions](../docs/formats.md) for all that is stored or sent.
- **Clients:** `batches`, a report's `timeline`, [the dashboard's](../docs/dashboard.md) nights, paths and rings, every command in [Python](../docs/python.md), and `scripts/wheel`.
- **Test data:** the models `geometric`, `hyperbolic`, `chains`, `rough` and `lifted`, `verify-lifted`, and `generate --amounts`, `--fraud`, `--wide`, `--string-ids`, `--night` and `--days`.

### Faster

- Placement is a multilevel partitioning, which leaves up to a hundred times fewer messages. A graph takes about 40% less memory on its nodes.
- Loads are quicker, above all of text, string ids and wide vertex tables. One that loses a machine or its leader keeps what it has read.
- Searches, components, k-cores, PageRank and betweenness share passes, and send fewer bytes. Deep graphs take far fewer supersteps.
- A pass goes on while its checkpoint is stored, and a job that does not fit in `--memory` runs narrower before it is refused.

### Fixed

- **Copies.** A late mount, a hung disk, a stale host name, a wrong read or a rotten table no longer costs a copy, or counts as one.
- **The catalogue.** The nodes give back what etcd forgets, and the embedded store mends damage from a second copy. A record that cannot be read is set aside. A catalogue may exceed 4 GiB, and `rm` works on a full disk.
- **Restores** delete no result that the backup does not list, bring no revoked token back, and give out no id twice.
- **Memory.** A node counts every allocation, and stays within `--memory` under wide tables, long filters, large blobs and repair. No request can exhaust or depose the leader.
- **Progress.** Cut or lossy links, crash loops, hung mounts, full disks and outages of S3 no longer stop the cluster. Jobs keep their checkpoints when their pass is divided, and none waits for an endless one.
- **Requests.** A repeated or late one no longer undoes later work, and a waiting client never takes another batch for its own.
- **Downloads and exports.** `_SUCCESS` marks one whole table, a failed job leaves no earlier table under its name, and no other program's table is changed.
- **Security.** Floods of connections lock nobody out. Links lead no load or export out of its root, and a snapshot's warnings are shown only to its loader and the operator.
- **Size.** A node can hold more than 2³² edges, and a `--log-file` cannot fill its disk.
- **The dashboard** no longer hides failed jobs, counts unreadable results as done, or shows old figures as live.
