# Carrying rows over from last night, and objects that snapshots share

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

## Carried rows are one more section

The first thought was to merge old blocks straight into new ones. But then a placement that has decayed, or a snapshot that was never placed, or another number of shards, would each have meant reading all files. So
carried rows become a section of the node's edges, and the vote, the search and the shuffle do not know the difference. Two things keep that cheap. Ends are numbered by a bitmap over the
old vertices, with no hashing. And only the node that reads an old shard registers its ids, and relays their values, so an id travels once and not once for each node.

One wrong guess: that nothing looks at an end's hash shard before its value. The probe does, and only the test that forces a new search on carried rows showed it.

Any failure to read the old snapshot ends the attempt, and the next reads the files. The splits that were read already are kept, so there is no second path inside the load.

## Stored splits

A split of the vertex table is an object of its own, which loads and snapshots hold, and which goes with the last. It was to be named by load and file. But two attempts may cut the same split into
other pieces, and a name must always mean the same bytes. So it keeps the name of the attempt that finished it, and the leader hands it to later attempts. Each replica makes its copy whole within the attempt, and
first reads back whatever is older than the load, so a new snapshot never begins with one copy or with old rot.
