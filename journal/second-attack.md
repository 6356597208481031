# A second attack on the mended cluster

The mends for hostile users, memory, formats and downloads were attacked afresh, by reading them for likely holes and
then trying each on real processes: a debug build, two to six nodes on one host. The host was shared and its load was
two to five times its cores, so the times are rough. Each mend has a test. They were seen to fail with the mend taken
out, except those for links, delta strings, the report and Python's wait.

## What broke

| attack | before | cause | mend | after |
|---|---|---|---|---|
| 16 endless PageRanks, each with a 1 MB filter, and `--checkpoint-every 1` | The coordinator reached **36 GB**, and another user's call took 97 s | Each checkpoint wrote the pass's lanes again, faster than the catalogue committed | Lanes are written once, and a checkpoint has a record of its own | 201 MiB, 2 s |
| A job whose name spells a journal header, in a write that is torn (by `RLIMIT_FSIZE`) | **No coordinator could start again**: "both copies are damaged" | Recovery took any header with a valid checksum for a later entry | Its serial number must be near the last, which takes zero bytes that compressed JSON lacks | It starts |
| `rm` one job, then submit under the same `--key` with another job in its place | **Exit 0**, and that job never ran | Only the jobs that were left were compared | The key is refused. A wait does not pass over a removed job either | Exit 1 |
| `d >= '2022-09'` on dates such as `2022/08/01` or `08/01/2023` | **Wrong rows, exit 0** | Only whole dates were checked | A year or a month must be spelled as the column is | Refused, with advice |
| `--abandon-term 2147483647` | **Jobs hung and results could not be read**, even without the flag | The next term did not fit in a run's number | A term beyond the clock's is refused | Refused |
| 64 reruns at once of 8 MB jobs, within the quota | The coordinator died under a 6 GiB limit that we had set | The request has no body, so no budget counted it | Large jobs are rerun one at a time | 2.9 GiB, of which 1.7 was there before |
| 10,000 copies of one betweenness job with 3,000 samples | 1.4 GB in the coordinator, for 0.8 MB of quota | Each job keeps its sampled sources | They count against `job_bytes` | Over quota |
| A batch with no jobs, again and again | A record each time, that nothing removes or counts | | Refused | |
| An unknown source of 7 MB, or a column's name of 900 kB | `jobs` or `graphs` aborted, for the operator too | A format's width is limited to 16 bits, and a node's reason was not cut | Columns are padded to 200 at most; reasons and names are bounded | They list |
| Reports on a batch of 10,000 passes | Another user's tiny job took 6.9 s | Quadratic work under the leader's lock | One sweep | 0.5 s, at 4,774 passes |
| A `--no-sharing` batch behind another user's endless queue | It had not started after 15 s, and nothing would have let it | It demanded one group, and older jobs had several | It runs in whatever groups there are | |
| A Parquet schema 50,000 deep | **The coordinator died** | The `parquet` crate builds the tree by recursion | The depth is measured first | Refused |
| A footer that claims 2 GiB of a sparse file | 2 GB in the coordinator | Only nodes have a memory limit | 100 MiB at most | 26 MiB |
| A gzip, Brotli or LZ4 page that says 80 bytes and inflates to 600 MiB | A node took over 600 MiB of its 128 | The crate inflates to the end, between two safe points | We inflate the first two, and refuse LZ4 frames | 28 MiB |
| A file of 135 bytes whose delta strings count 2<sup>27</sup> lengths | 526 MiB of 128 | The decoder trusts the count | It is checked against the page's rows | Refused |
| Eleven folders with eight links each to the next | The load had no answer after 20 s | 8<sup>11</sup> paths | A folder is walked once | At once |
| `catalogue backup` to a named pipe | The pipe became a file, as `/dev/stdout` would have | Renaming | Refused | |

Two patterns account for most of these. A small request can cause work in proportion to something large that is
*already stored*, which no limit on bodies sees. And the memory budget stops work only at safe points, so whatever a
library allocates in one call, from a number in a file, must be checked before the call.

For the first row we also thought of merging queued writes of the same record. That bounds the memory, but the leader
would still encode 15 MB under its lock at every superstep.

## What held

- **Filters.** 600 random filters over six types, with NULLs, NaN and both zeros, selected as many rows as in DuckDB.
- **Parquet.** 81 random tables from pyarrow and DuckDB, over six codecs, both page versions, delta, split and dictionary
  encodings and pages of up to 256 MiB, came back equal through `result --with` under `--memory 128MiB`, as did
  17 more after the mends. Bombs in
  Zstandard and Snappy, and footers with absurd counts, were refused. So were CSV rows of gigabytes.
- **Groups and expresses under faults.** Five clients mixed `--groups`, `--no-sharing`, quick searches, cancels, reruns and
  removals for 100 s, on four nodes and again on six of 72 MiB, through 20 kills and pauses of nodes and the coordinator.
  All 3,265 results equalled those of one group, every job ended as done, and nothing panicked.
- **A node's memory.** Thirty filters of 1 MB, millions of sources, every vertex as a sample and 10,000 distinct jobs
  stayed within 64 MiB or were refused with the figure.
- **Restores.** Another cluster's backup, then an old one, then the newest: nothing on the nodes was deleted, and every
  result came back. A restore under a running cluster is refused.
- **Absurd numbers** in estimates and generated loads were refused or answered.
- Reading the merging of packs, the clearing of downloads and the limits on connections gave no attack worth trying.

## What is left

- A user who fills `job_bytes` with incompressible jobs costs the coordinator 1.7 GiB, about six times the quota. If they
  also keep rerunning those jobs, another user's tiny job took up to 14 s. The likely cause is that each change of a job's state
  writes its whole line, and that compaction then writes the whole catalogue. A line should be a record of its own.
- A snapshot's oldest waiting job sets its number of groups. One user's endless queue with `--groups 1` thus slows
  everyone's, and a batch that asks for another number waits behind it, saying why.
- The default quotas let a user fill the disks with a padded, generated graph.
- A user can load a snapshot under a name that the operator is about to use. The operator's load then fails, and a script
  that ignores that runs on the user's graph.
- An input file is checked by its size when a node opens it, not by its time. A rewrite of the same size goes unnoticed.
- `catalogue restore --replace` takes another cluster's backup without a word, and the catalogue that was there is gone.
