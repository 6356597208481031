# One store, and who makes the calls on it

**Problem.** One crate held the readers, S3, publishing, filters and generators. It asked `is_s3` in 48 places, and told a file that one machine cannot read from one that is wrong
through a thread-local, a global counter and the text of errors. Only the leader surveyed and published, so [a leader that was cut off](bugs/leader-cut-from-input.md) failed loads and exports.

## The store

`Store` has one method for each call that listing, reading and publishing make. What is left of the difference is `Moves`: a turn on a disk is fenced by renames, and one in S3 by
copies and a lease. Those are two protocols, not two spellings of one, so they are two files behind the steps that they share.

Errors keep their kind from the store upwards: `File` is the same on every machine, `Access` may not be, and it holds an `Outage` if it may pass. The Parquet decoder passes errors on
only as text, so an open file remembers its first failed read, and that replaces the decoder's error.

## Who makes the calls

| option | for | against |
|---|---|---|
| The leader gives way to a standby (4da87425) | No new requests | It needs a standby, waits 35 s and then stalls every user for 17 s. It missed a denial, a missing mount and a link |
| Nodes always do it | The leader needs no access, and one path is always exercised | A survey takes 16 threads and up to 128 MiB, and publishing in S3 16 folders of 16 requests. A node has 3T + 8 threads and promised memory, so it would do both one call at a time. And an arbitrary node with a half-copied folder would decide which files a table has |
| **The leader first, and a node if that fails** | Nothing changes while all is well, and the leader needs no access | A node is slower. The second path runs only in faults, so it needs its own tests |

The second was the plan, and was given up on these counts before it was built. Each step is a value, so both sides run the same code.

- A refusal moves one task, since a file may be missing on one machine. Silence or invalid keys move the store's tasks for five minutes. Slowness moves nothing: a copy may take minutes,
  so only a probe that names no file decides.
- An earlier record held that publishing is safe only because one process does it and proves in between that it leads. What matters is the order: the turn exists, the leader
  proves itself, the turn is finished. The turn is a folder with a name, so any process can take it up. Finishing is the one step that is never repeated.
- A leader without the mount does not fail, but writes to its own disk. So before an export to a new folder it asks three nodes how much of the path they find.
- A node's probes take the turns of its loads, and its tasks those of its exports. With one set of turns, a long task would have passed for a silent store and been moved for ever.

An export of 16 tables of 32 files to a local stand-in with 20 ms a request made 2,725 requests before and 2,830 after, the difference being the search for logs. It took 7.6, 8.5 and 34 s before
and 7.2, 7.8 and 21 s after, on a crowded host and with a debug build against a release one, so only the counts mean much. Surveying one object four folders deep fell from 25 listings to 5.

## Real services

| what | chosen | not chosen |
|---|---|---|
| A copy takes over 30 s | A client for copies that waits 15 minutes. TCP's keep-alive still finds a dead connection in one | A limit by size fails on a server that is slow for any size. A second request beside the first may land after a later table |
| No `DeleteObjects` | Plain `DELETE` always. Objects were removed one at a time anyway, and two guards against answers of the bulk request went with it | Finding out by trial |
| Profiles | Keys, region and endpoint from the two files, read again every 30 s. A named profile without keys is refused | AWS's own crates, which bring a second HTTP stack into every node for signing in and assuming roles |

`tests/sandboxed/test_real_s3.py` runs a night against SeaweedFS 4.18. Neither AWS's service nor Google's has been tried.

## Globs

A glob is matched one folder at a time. Listing all below its fixed part and filtering would be simpler, but `s3://lake/*/edges` would list the lake. Matched files are judged
together with the hidden names beside them, or `*.parquet` would be a way round `_temporary`.

## Partitions

Spark, DuckDB and Arrow let a folder's value override a file's own column. Here the file wins, since earlier builds read that column and a folder may be named after the day of a run.
That makes pruning a guess until files have been opened, so it is checked: if a file that was kept has the column itself, the folders no longer rule anything out by it.
A test of other columns counts as true, and as false under a `NOT`. `month=03` is the integer 3 as in Spark, unless `month=3` exists too and the two would merge.

Five filters on tables that Arrow and DuckDB had partitioned kept the edges that DuckDB counts. On about 2,100 files a window of a month loaded in 0.3 s, and the whole table in 1.2 s.
