# Looking ids up by a prefix

## The problem

A node tells the hash shards of every distinct end of its edges. With UUIDs that was 37% of a load's bytes on 16 nodes. At the real size it took 85 s, at 35 MB/s a node, and [nobody knew why](all-links-at-once.md).

## Why registering is slow on many machines

**It goes at the pace of the machine whose time is being stolen most.** Every hash shard must take in its share, and no other node can do that for it. A fluid model sent 1.5 GB from each of 128 nodes to all others,
through backlogs of 8 MB. Each node had 150 MB/s, less the share that was stolen from one of 128 rented machines in that second. MB/s a node, from three moments of that record:

| | nothing stolen | with the record |
|---|---|---|
| a task sends one peer 1.5 MB, as today | 150 | 33, 42, 52 |
| tasks of 80 kB, to each peer in turn | 150 | 36, 46, 58 |
| a task goes to whichever peer has nothing waiting | 150 | 34, 47, 56 |
| *the slowest machine by itself* | | *36, 48, 59* |

The machines' mean speed was 0.8. Links of 15 MB/s, in place of 100, changed nothing. We had guessed that senders queue behind one slow receiver while other links idle, and were about to let tasks choose their peer.
The model says that no order of sending gains over a tenth. It is a model, on a record from other machines than that load's, but it gives the rate that was seen. So only fewer bytes help.

## What was built

The vertex table's ids are read first. A node then sends seven bits more than number those ids, in ascending order. The shard answers with the ones that it could not tell, and with a sum of SipHash digests for each
128. The node sends those ids whole, and all of any group whose sum differs from its own. The key is drawn for each attempt, so no input can be made to pass for another.

| MB, 4e7 rows of payments | registering, before | now | the whole load, before | now |
|---|---|---|---|---|
| integers, 16 nodes | 111 to 129 | 40 | 832 | 738 |
| integers, 64 nodes | 244 | 82 | | 1,181 |
| UUIDs from Parquet, 16 nodes | 769 | 48 | | 1,073 |
| UUIDs from Parquet, 64 nodes | 1,367 | 95 | | 1,585 |

Whole loads include [following the busy](following-the-busy.md). By arithmetic, a ghost takes 16 bits at the real size, in place of 39. It costs two more rounds, a digest for each ghost, and 41 bytes for each vertex meanwhile.
It is not used without a vertex table, without that memory, or for integers that are dense already.

| option | |
|---|---|
| Every node is told beforehand which prefixes are shared | One round fewer, but a list that grows with the whole graph. And one unlisted id fails its whole frame |
| A checksum that the shard checks | It cannot, until it has the ids that it could not find, so a failure would need a fourth round |
| A hash with no key, or a seeded XXH3 | Whoever chooses account names could make one account's payments another's |

## Registering while reading was not built

With room a node's edges are one section, which can be registered only once it is whole. Cutting it in two sends most ghosts twice. At the real size there are two sections anyway, so the first could travel
while the second is read. With prefixes that would hide about 15 s of some 330, by arithmetic, and three rounds would have to share a superstep with the dealing of splits.
