# Carrying rows over from last night, and objects that snapshots share

[Segments](segments.md) have since replaced the carrying of rows. Origins, and objects that snapshots share, remain.

## The problem

With one day of thirty replaced, `--like` still read every file and sent every row: 0.68 of a fresh load's core-seconds and 0.70 of its bytes.

## Two designs

**Pieces for each file** were [the plan](stored-rows.md#what-later-work-adds): a file's edges as its reader has encoded them, on two machines. It was dropped on paper, from
the phases of a load of 3e7 rows (15.5 core-seconds, 656 MB sent, 161 MB stored). It spares only the reading, which is 2.4 core-seconds and no bytes, because every row must
still go to its block. And it costs every load about 7 bytes a row, twice on disk and once on the wire, where the whole snapshot is 5.4.

**Taking the rows from the old blocks** spares the wire too, since a kept placement leaves nearly every row on its node. What the blocks lack is which rows to drop. So each row
gets an *origin*, the number of its run of files, in the low bits of its sort key, and the holder stores those in the blocks' order. That is log2(files) bits a row, which is the least that
lets any one file be dropped after it has been deleted. A generated graph has no origins, and one file needs no bit. Recording them only under `--like` would have made a plain load free, and the second night a full read.

- An edge that several files give has a row for each. The counts of repeats and self-loops come from a tally for each origin in the catalogue.
- A self-loop is in no block, but keeps its vertex alive. Its id is stored with its origin.
- Origins are capped at 128, for 7 bits. Beyond that, runs of files end at the folders, or at the paths with the least hashes, so most stay put as a window slides.

## A filter that changes

`day >= …` is other text each night. A reader notes the least and the greatest value of each column that the filter names, over all rows of a file, and a folder gives its own. The filter is
simplified for those extents, and what is left is hashed. Inside the window that is `true` on both nights. Parquet's statistics would have saved the measuring, but text has none, and they can be wrong.

That alone let `--like` accept a load that a fresh one refuses. `day = 1 OR risk > 5` is `true` for that day, but a fresh load decodes `risk` and may find a bad value.
So a column that the filter no longer depends on still counts, unless its folder gives it or last night measured it as the same kind.

## Carried rows are one more section

The first thought was to merge old blocks straight into new ones. But then a placement that has decayed, or a snapshot that was never placed, or another number of shards, would each have meant reading all files. So
carried rows become a section of the node's edges, and the vote, the search and the shuffle do not know the difference. Two things keep that cheap. Ends are numbered by a bitmap over the
old vertices, with no hashing. And only the node that reads an old shard registers its ids, and relays their values, so an id travels once and not once for each node.

One wrong guess: that nothing looks at an end's hash shard before its value. The probe does, and only the test that forces a new search on carried rows showed it.

Any failure to read the old snapshot ends the attempt, and the next reads the files. The splits that were read already are kept, so there is no second path inside the load.

## Figures

3e7 rows of `generate --model payments --night N --amounts` in thirty partitions, on four nodes of one thread. The host was overloaded, so the core-seconds are rough, and each is one run.

| | core-seconds | sent, MB | with `amount` and `ts`: core-seconds | sent, MB |
|---|---|---|---|---|
| 4da87425 | 14.7 | 655 | | |
| afresh | 13.7 | 561 | 21.2, 22.6 | 1,099 |
| `--like`, every file new | 9.6 | 375 | 17.2 | 912 |
| `--like`, one day replaced | 8.0 | 287 | 14.4 | 444 |
| the same with `--memory 256MiB` | | | 17.3 | 443 |

So a day costs 0.58 of a fresh load's core-seconds and 0.51 of its bytes, and with columns 0.64 and 0.40. The aim of 0.35 is missed. The origins are 18 MB of 153, and the two columns 4.75 bytes a row.

- **Bytes.** The second copy of the new snapshot is 153 MB, which is 0.27 by itself. Registering, recalling and moving the vertices is 65, the vote 19, carrying 8, and rows and blocks the rest.
- **Time,** from a run of 8.3: the layout and storing 2.5, carrying 1.4, packing beside the vertex table 1.6, the shuffle 1.0, the vertices 0.9, the vote 0.7, reading 0.2. No function has over 4%.
  Merging old blocks in place, with no sort, would save about one more core-second. With columns, sorting and compressing them again is 4 of 14.

Getting to 0.35 needs new snapshots that are not written whole, such as deltas, which slow every read.

Sixty nights of 1.5e6 rows (`benchmarks/nights.py`), each like the last, which was then removed: 15.9 MB of disk on night 30 and 16.0 on night 60, and 185 and 186 MB resident.
Message slots were 1.051 times a fresh placement's on night 33 and 1.060 on night 45, since the search had become better than [when the vote was tuned](kept-placement.md). A vertex's turn to move was drawn anew each
night, so a new one waited sixteen nights on average. Turns in rotation halve that at no cost: 1.036 on night 33, 1.048 on night 45 and 1.036 on night 60.

### Measured again

The same command on 35787eba, one run on an overloaded host: 7.3 core-seconds and 283 MB, against 12.6 and 512 afresh. That is 0.58 and 0.55, and the second has risen because the fresh load sends less.

| phase | carrying | registering, recalling, ranking | the vote | migrating | the shuffle | packing | storing and the layout |
|---|---|---|---|---|---|---|---|
| share of its time | 20% | 10% | 10% | 3% | 20% | 11% | 26% |

A third of all samples are in the kernel, and half of those clear new pages. None of our functions has 4%. The last two phases, which any whole new snapshot needs, are 0.21 of a fresh load, and its second copy
is 0.30 of the bytes. So the aim leaves 0.14 and 0.05 for what now takes 0.37 and 0.25. By estimate, sending ids once for registering and recalling, migrating by old index and not marking the ends would each save
under 5%. Only a second pipeline would do, in which old vertices never visit their hash shards and blocks are renumbered in place. It was not built.

Sixty-one nights of 3e6 rows (`--edges 3e6 --nights 61 --compare-every 3`) all kept the first placement:

| night | 3 | 15 | 33 | 45 | 57 | 60 |
|---|---|---|---|---|---|---|
| slots, against a fresh placement | 1.000 | 0.995 | 1.015 | 1.021 | 1.046 | 1.030 |
| disk, MB | 31.2 | 31.5 | 31.6 | 31.6 | 31.6 | 31.6 |
| resident, MB | 209 | 220 | 215 | 229 | 231 | 231 |

## Losing the leader

A node dropped its saved edges with its session, so the next leader had every file read again: 2.09 readings in `test_load_outlives_leader.py`. It now keeps them for two minutes of the next term, and hands them
to a load with the same hash of plan, stamps and user. The first version left out the stamps, and so went on from a file that had been rewritten with the same size and time.
A leader that sees another copy of the files has other stamps, and has them read again. Nothing is added to the catalogue: the new leader deals the splits as the old one first did, and a node that is dealt others reads those afresh.

## Losing a node

A load of the same rows on eight nodes sends 750 MB. With a node killed at a share of its usual time:

| at | 60% | 70% | 80% | 80% | 90% |
|---|---|---|---|---|---|
| bytes, against no loss | 1.21 | 1.39 | 1.39 | 1.33 | 1.05 |

It was 1.76 at 80%, and the aim was 1.3. The last figure is of a load that had stored everything and lacked only its layout: the next attempt now just replaces the lost copies. Before that point the ends are registered and the edges
shuffled again, and whatever was sent of the second copies is wasted too. Keeping the packed blocks would not help as things are, because the next attempt deals the shards out anew, and most would move.

On 35787eba the load sends 619 MiB, and the same loss cost 1.46 at 60%, 1.43, 1.28 and 1.38 at 80%, and 1.47 at 90%. The aim is still missed, for that reason.

With one of six machines restarted every half of a load's usual time, on four busy cores, one load had not ended after 11 restarts, and another ended after 4. Its log showed attempts that gave up all their
splits, because a piece was missing a second after the machine had come back. Its return made a third copy, which repair was free to drop from under the attempt. Spare copies now stay until the attempt ends. Two loads then ended after 1 restart and after 5, and gave up nothing. The margin is thin, since an attempt still needs about half of the usual time.

## Stored splits

A split of the vertex table is an object of its own, which loads and snapshots hold, and which goes with the last. It was to be named by load and file. But two attempts may cut the same split into
other pieces, and a name must always mean the same bytes. So it keeps the name of the attempt that finished it, and the leader hands it to later attempts. Each replica makes its copy whole within the attempt, and
first reads back whatever is older than the load, so a new snapshot never begins with one copy or with old rot.
