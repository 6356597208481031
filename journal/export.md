# Exports by the nodes, and picking a few rows

Every result used to leave through one client, which decoded it and wrote one file. `--top 10` fetched the whole result.

## Figures

`benchmarks/results.py`: the standard night on payments at 2e7 edges, on 4 nodes of 4 threads and 1 GiB, which exports
as 920 MB. One run, on a host that was shared and overloaded, so trust the processor time and the bytes and not the
seconds. Twenty of the exported results were verified.

| | seconds | nodes' core-s | leader's | client's | MB sent |
|---|---|---|---|---|---|
| the night | 16.54 | 35.42 | 0.34 | 0.04 | 1329.95 |
| download it | 3.56 | 0.77 | 0.12 | 7.08 | 152.38 |
| export it | 3.59 | 8.30 | 0.36 | 0.02 | 1.38 |
| export it with `--join` | 1.82 | 5.38 | 0.02 | 0.02 | 0.38 |
| export it again | 0.19 | 0.00 | 0.18 | 0.02 | 0.15 |
| `--top 10 --with risk` | 0.06 | 0.05 | 0.00 | 0.02 | 0.02 |
| `--top 10001 --with risk`, which the client picks | 0.22 | 0.06 | 0.00 | 0.14 | 22.54 |

On one host an export is no faster than a download: it is the same work. The gain is that the work is now on the nodes
and nothing crosses the client, which has not yet been measured on real machines. It costs 23% of the night's processor
time, against an aim of adding 15% to its length. So `export --batch` writes each job as it ends, beside the passes.

At first it took 10.45 core-seconds. `perf` showed 19% in decoding a shard's keys, once for every file, and a writer now
keeps them. Snappy came next at 12%, and the kernel had 36%.

## How files reach their names

| option | why, or why not |
|---|---|
| Nodes write the final names | The earlier table is lost before the new one is whole. And a node that was frozen can wake after the next night's export, and add last night's rows to a folder that has its `_SUCCESS` |
| A folder for each attempt, renamed at the end | S3 cannot rename a folder, and the user's own files would go with it |
| Nodes upload parts, and the leader completes the uploads, as S3A's magic committer does | It saves the copy on S3, but needs a second way for disks, and a record of the uploads that outlives a leader. It is the next step if the copy proves slow |
| **Nodes stage under hidden names, and the leader renames** | One way for both. A late node can add only a hidden file |

A name carries a hash of all that decides the table's rows. A whole file of that name is right whoever wrote it, so the
folder is the record of progress, and the catalogue holds nothing about exports. A new leader, a scheduler's retry and a
second run are then one case. The price is that the coordinator must see the destination too, as it must a load's input.

An export is an attempt like a pass, for the sake of the memory ledger and the failure detector. Unlike a pass's, each of
its files counts alone, and its faults stop no other work.

## A wide table in little memory

A joined table of 200 results would hold 200 columns of a shard at once. Parquet stores a row group column by column, so
the node decodes one result, writes its column and drops it. Rows follow the stored order of the properties, so each
chunk of those is read once. With wide properties a row group is short, and every result is decoded again for each.

## A few rows

One node gathers them in two rounds: candidates of a few numbers each, and then ids and properties for the winners only.
The answer passes through the coordinator as JSON, so that any HTTP client can use it with no decoder. That is why it is
bounded, at 10,000 rows and 4 MiB.

No directory says which shard has a vertex. Each step of a path therefore asks every node, and so does naming a component
by its string id. Both would be one request with a stored directory.

## Whose a folder is

In a shared root, one user could remove another's table by exporting a failed job of the same name, or put a table of their own in
its place, with a valid `_SUCCESS`.

| option | |
|---|---|
| The user's name in each file's footer | It protects only tables that exist. Anyone could still write tomorrow's folder, or one that a failed job has emptied |
| Users write only in `ROOT/<user>/` | It needs no state, but refuses ordinary destinations, and teams cannot share one |
| Owners in the catalogue | They would outlive the folders, and go back with a restore |
| **An empty `.owner-USER` in each folder directly in a root** | It covers all that is below, goes with the folder, and needs only a listing on S3. A name can be taken by whoever comes first, unless the operator has reserved it |

In S3 the file has since been [signed](bugs/export-folder-can-be-taken.md).

## The deposed leader that never came back

Once in 368 faults, a leader that was deposed during an export did not return as a standby, and its log ended at "no longer
leading". The first guess was that stepping down had blocked on a lock. It had not: the process had aborted.

The exporter ended its export when it found the term over, and left the attempt running. If a session then handed in one more
"file staged", the state machine found an attempt without its export, and panicked. The message went to stderr, which need not be
the log file. With 2,000 small tables, six nodes, `--failure-timeout 3s` and a freeze of about 2 s, the leader died in 37 of 63 freezes.
Ending an export now stops its attempts in the same step, and it died in none of 50. Stepping down no longer takes the state's lock
either, and `--log-file` takes the place of stderr.

## Ids in pandas

pandas reads a column of integers that has a NULL as floats, which rounds ids above 2⁵³. Converting in `to_pandas()` would have mended
only that call, and most results are read with `read_parquet`. So the files themselves carry pandas' own metadata, which names `Int64`.

## The steps of publishing a table

Exports and downloads share one way, on a disk and in S3.

1. The new files are written whole, under hidden names.
2. The leader, a node in its place, or the client of a download makes a hidden folder `.publishing-ID` with the future `_SUCCESS` in it. That is its
   *turn*. A leader then proves that it still leads.
3. It removes all other turns there, and only then looks at what the folder holds, and decides. It also removes any turns in the folders above,
   and is refused by one below, so that no table appears inside another.
4. It links or copies the new files into its turn. In S3 it checks those copies, and tries how the server copies, before it touches the earlier table. It then removes `_SUCCESS`, moves them out to their names, removes the earlier table,
   and moves `_SUCCESS` out. On a disk each step is synced before the next.

Whatever becomes visible comes out of a turn, so a process that has been overtaken can add nothing. On a disk it removes files by
moving them into its turn, so it can remove nothing either. In S3 a file comes out as a multipart upload, which whoever ends the turn aborts.
Each file of an export has its turn's ID in its name, so no later
table has the names that it meant to remove. Whoever goes on with an export that was interrupted keeps its names, which the empty file
`.naming-VERSION-ID` records, so a copy that S3 ends late adds no file. A command that is overtaken while it still runs tries again.

After an outage of S3 a leader or a download takes a new turn, which ends its last one. Only a copy out of a turn is repeated within that turn, for
five minutes, so that the first request writes the same bytes under the same name if it is served after all.

If the leader alone cannot write to the destination, a node prepares and publishes the folders in its place, one call at a time.

A command that waits for its job leaves word in `DIR/.awaited-NAME`. A later batch's download or export that finds its job of that name failed answers it there.
