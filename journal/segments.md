# A snapshot is a list of shared segments

## The problem

Users load nearly the same graph every night. With one day of 365 replaced, `--like` [carried the old rows over](carried-rows.md) into a whole new snapshot. That took
0.7 of a full load's processor time, sent 0.5 of its bytes and wrote all of them again. No function had 6% of the profile, so tuning could gain little. The aims were 0.2, 0.05 and 0.05.

A *segment* is the blocks, rows and origins that one load wrote. A later snapshot lists it as it is. That raises four questions, and each was answered for the fewest
readers that must know of it.

## 1. What happens to a vertex that vanishes

A segment names vertices by shard and index, so those must stay. But accounts close.

| option | costs |
|---|---|
| Addresses with holes, and a bitmap of the live ones | Every selection, result, export, count and checkpoint must start from the bitmap. One that forgets gives a wrong answer |
| An index is the rank among live addresses | Readers know nothing. But one closed account shifts all after it, and a block names two shards, so each node needs the holes of every shard: 36 GB in all for 1% of holes at the full size (modelled) |
| **New vertices fill the holes. If a shard shrinks, its last vertices move into the rest** | Readers know nothing. Only the few that move need a list, and a block needs only those that it names |

So every snapshot has dense indices, and its own keys, ids and order of properties, exactly as before. String ids are ranked afresh each night, and need no gaps. There is no stored directory:
the old ids go to their hash shards, as they did for a kept placement. The price is that the ids are written again, which matters only for long strings.

A vertex is *pinned* if a live row of an inherited segment names it. All others vote. That gives an account a second vote whenever the segments that name it are merged, with no rule for it.

## 2. How a row goes

A day of the first load is not a segment of its own. That would cost the first load its compression, and give a year 365 segments. A row's origin already says which files it came from,
so the holder of a block finds the dead edges from the origins, and sends a bitmap of them to the block's other shard. Both store it among the snapshot's *edits*, with the moves.
Storing origins with both shards would have spared that round, and cost every first load 9 to 17% more bytes. The edits also list the dead rows of edges that are still alive, so that no job needs the origins.

## 3. Who merges

| option | costs |
|---|---|
| Readers take spans from several segments | Folding, exact sums, totals and `edges` all assume that an edge's rows lie together. Five files to change, and each new reader |
| Store the merged topology, and share only edge columns | Writes 0.39 of a full load, and everything for a graph without columns |
| **`ShardColumns::piece` makes the pieces that one load would have stored** | One file knows. A shard's rows are merged once for as long as they are cached, and each chunk is gathered as it is read |

The merged rows are a list of runs, of one or two bytes a row, and no value is read to make it. They are held apart from the cache while they are in use, since a reader that found
them evicted would merge them again for every chunk.

## 4. How segments are merged on the disks

They are not. **A load that wants to be rid of a segment does not inherit it, and reads its files.** The input is all there, since it defines the snapshot. So there is no code to
compact, and a lost segment, a decayed placement and a short memory all take the path of an ordinary load. The code that carried rows is gone.

- Seven segments of about the new one's size are read again with it. A byte is then written under 3.5 times in a year.
- So is a segment of which under half is alive. We first judged that by the last snapshot, so that a first `--like` would read no file that has not changed. [That was wrong](bugs/inherited-segments-keep-dead-rows.md).
- A table of over 128 files has runs of files as its origins, whose bounds went by hashes of their paths. A new day then changed about seven days' runs. A load now keeps the earlier runs that have not changed, and divides only the rest.

## The coordinator

An object of a segment has a set of snapshots that list it, and lies beside the newest. A load does not hold what it inherits, since it can read the files instead: if a segment goes, the attempt
is stopped. Holding would have needed a place for an object that lies beside no snapshot. The commit waits until every inherited object is durable, by the same rule as for a stored split,
and each holder first reads its copies back, so that a new snapshot does not begin with old rot.

A first load stores what it always did, and its body serves as the segment's blocks. So no version of a shard was raised, and every stored snapshot is one segment.

## What it gained

A year of 4e7 payments with `amount` and `ts`, one day of 365 replaced, on 16 nodes of one thread (`benchmarks/nights.py --edges 4e7 --days 365 --vertex-count 5.2e5 --nodes 16 -- --edge-columns amount,ts`).
The host's load was over 100, so core-seconds vary by a fifth. Bytes do not.

| | core-seconds | MB sent | MB written |
|---|---|---|---|
| A full load | 34 to 38 | 1066 | 775 |
| The next five nights, each with a new table of accounts (two runs) | 6.9 to 10.1 | 46 to 55 | 43 to 50 |
| Two more, with the same accounts | 8.5 to 12.0 | 40 to 44 | 31 to 33 |
| **As a share, with new accounts** | **0.2 to 0.3** | **0.043 to 0.052** | **0.055 to 0.065** |
| The aim | 0.2 | 0.05 | 0.05 |
| Carried rows | 0.7 | 0.5 | 1.0 |

So bytes sent are about at the aim, and the other two miss it. Of 45 MB written, 20 are keys (the ids are random 63-bit numbers) and 15 the accounts. Keys could be shared too, but clients
fetch them by name and they outlive the body. Time grows with the number of segments. The profile is flat: a quarter is the layout, and a third the kernel, much of it for reading back many tiny pieces.

A month of 1e7 payments on 4 nodes: 2.0 core-seconds against 6.1 to 6.8, 31 MB sent against 223, and 34 written against 195. That is 0.3, 0.14 and 0.17.

More cases on 16 nodes, with `amount` and `ts`, in a debug build. Each has the two nights after a full load, as shares of that load.

| | a full load: core-seconds, MB sent, MB written | processor time | sent | written |
|---|---|---|---|---|
| A month of 1e7, on a disk | 14.6, 295, 201 | 0.34, 0.35 | 0.13 | 0.17 |
| The same in S3 (moto on loopback), with the files among the bytes sent | 16.0, 586, 201 | 0.31, 0.34 | 0.10 | 0.17 |
| The month with UUIDs | 22.6, 394, 235 | 0.29, 0.30 | **0.29** | **0.29** |
| A year of 2e7 with UUIDs | 37.8, 731, 424 | 0.21, 0.24 | **0.13, 0.14** | **0.13, 0.14** |

The aims for a month are 0.25, 0.15 and 0.2. UUIDs miss the aims for bytes by a factor of 1.5 to 2.8. Each night every id travels whole from the vertex table, from the old snapshot and to be sorted, and is stored again.

A snapshot that the release before segments had stored was inherited by hand, and gave the reference's answers once it was removed.

Jobs on a snapshot of eight segments against a fresh one, in core-seconds, from one run: the first that reads rows 9.8 against 6.8, the next 5.6 against 5.7, PageRank 1.2 against 1.2.

Pinned vertices do not spoil the layout. Over 100 nights of 1e7 payments on 8 nodes the slots grew to 1.048 times a fresh load's, and the placement was kept every night.
The snapshot took up to 72 MB against 42, with the folders of the third guess below.

## Wrong guesses

- Settled vertices went through the migration like all others. That was a quarter of a night's bytes, and now they stay where they are.
- Whether a placement is worth a search was judged by rows. A graph of six vertices and 880,000 rows then gave up its segments. It is now judged by linked vertices.
- The benchmark's folders were `day=0` to `day=464`. As text, those put an expiring day into most runs of files. Dates sort well, and the benchmark now begins at 1000. A user with such names and over 128 files inherits less.

## What is left

- A load that inherits segments cannot [go on from its stored ids](resuming-a-load.md). It repeats all but its reading.
- A job over a window of days still reads every day. No segment has bounds for its columns, and a first load is one segment.
- Keys and string ids are written every night.
- A shard's merged rows, 1 to 2 bytes a row, are not in a pass's footprint.
- A user's load is admitted by the size of its whole input, although it stores far less.
- Checking copies for rot by object instead of by piece should save about a tenth of a night's time (a guess from the profile).
