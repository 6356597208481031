# A load goes on from its stored ids

## The problem

A lost machine left the next attempt only the edges that had been read, and a placement if the search had ended. It registered all ends again, migrated all vertices,
and sent, packed and stored all edges. The aim was that a loss at any moment makes a load's bytes at most 1.15 times as many.

The same cost kept a load from giving up a slow machine. The price of that was the attempt's whole age, so at the real size one machine with two of its eight cores cost 263 s.

## What was built

| step | what it keeps | where |
|---|---|---|
| The ids of all shards are stored as soon as the vertices have their numbers | The outcome of registering, placing and migrating | On two disks. They were stored anyway, only later |
| A node keeps the numbers of its edges' ends | The fetching of those, and the need to keep their ids | In memory, or a scratch file |
| A shard keeps the edges that have reached it, and packing only reads them | The shuffle, but for the lost shards | The same, while there is room |
| Shards stay with their nodes | Both of those | |

A later attempt sends the stored ids to their hash shards, and registers only the edges that it has read again. What a node has kept carries a digest of all keys and their locations, so
it is used only with the very same numbering. That also lets a new leader's attempt, which knows of no stored ids, use the kept edges.

The price of giving up a slow machine is now the time since the ids were stored, and a sixth of the time before. On the real night's times it would have been given up at about second 480, where it stayed until 784.

## What it gained

`benchmarks/load.py payments:4e7:0 --nodes 16 --threads 1 --lose-at …`, one run each. The healthy load sends the same 722 MB as before.

| a node is killed at this share of the bytes | 0.15 | 0.3 | 0.43 | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 | 0.97 |
|---|---|---|---|---|---|---|---|---|---|
| which is in | registering | sampling | the search | migrating | locating | the shuffle | packing | storing | storing |
| before | 1.11 | 1.27 | 1.39 | 1.27 | 1.32 | 1.40 | 1.50 | 1.68 | 1.68 |
| now | 1.11 | 1.26 | 1.39 | 1.22 | 1.30 | 1.23 | 1.18 | 1.35 | 1.36 |

From 2e7 rows of Parquet with `amount` and `ts`, a loss at 0.6 costs 1.31 in place of 1.42, at 0.8 it costs 1.25 in place of 1.64, and at 0.97 it costs 1.43.
With unlimited memory the kept edges raise a load's peak by a tenth to a quarter. For 3e7 edges on three nodes the fullest went from 221 to 230 MiB to 265 to 292. `estimate` did not count them at first, so its test failed in about half of its runs. Under a limit they are kept only while there is room.

**The aim is missed.** About 0.1 is the lost node's own share and the ids. The rest is the phase that was under way.

## What was not built

| option | why not |
|---|---|
| Waves of shards, each packed and stored before the next is sent | It is the only design in which finished work is on the disks. But the shuffle now overlaps the scan of the edges, and storing overlaps the layout. Waves would undo both, and a shard's own block is one task, so fewer shards at once idle the cores |
| Every node logs its messages, and a spare replays the lost node | It would cover the search too. But the log is all that a load sends, 18 GB a node at the real size, and sections are not the same twice |
| Keeping the first attempt's name for the snapshot | Chunks of rows and origins are numbered as threads finish them, so one name would mean two things |
| Replicas copy unchanged pieces from the stopped attempt's name to the new one | It saves up to 0.14 of the bytes, and more with edge columns, but no time: the layout is built again meanwhile. And it doubles a snapshot on the disks |
| Receipts for each batch of a shuffle that was cut short | Up to 0.17 of the bytes. A spare must be sent its shards' edges in any case, which takes its link as long as the whole shuffle |
| Keeping the sampled arcs | The search would still cost 0.23, by arithmetic. Only a search that saves between its rounds reaches the aim |

## Wrong guesses

- The first measurement gained far less than we had reckoned. The leader deleted a stopped attempt's pieces at once, ids and all, and the next attempt quietly took the long way.
- A node that had stored its topology freed its held edges, while others were still storing. A loss at 97% then cost 1.66.
