# Why a pass took so long to begin

## The problem

On 128 machines [a pass took 20 to 160 s to begin](real-size.md#the-fourth-attempt), and a search of four supersteps lasted 46 s. We suspected the [reshaping](wide-tables.md) of its filters' columns,
and within that the asking of eight holders at a time.

Sixty searches of one hop show it on one host. On `lifted` at 5e7 edges and 32 nodes of 4 threads with TLS, the first such batch took 37 and 43 core-seconds, and the same again 0.7.
**Over half of the profile was TLS handshakes.** Each shard and column had a gather of its own, so a node put 56 questions to each holder, up to 14 of them at once, and each of those
needed a connection. A handshake takes about 4 ms at each end, and the holder's end is on the thread that also serves its heartbeats. Reading the code showed three more causes.

- **A late answer was thrown away.** After a second, the other holder was asked too. It began to sort the same rows and said *not yet*, which won the race. The first call was dropped with its rows on their way,
  and with it every idle connection to that holder. On a link of a few MB/s that could go on for as long as the other holder took.
- **Shards were gathered two at a time,** so each of a node's four turns waited for the slowest holder again.
- **On a tight disk all of it was repeated for each pass.** Idle columns are dropped after 5 s once they take a quarter of the free room. At the real size the sorted and the gathered halves take about 0.75 GB each, of 5 GB that were free.
  This is worked out, and was not seen.

The hundred connections a minute that a node dropped as timed out were the idle ones among all those. They were no fault, and are no longer logged.

## Options

| option | verdict |
|---|---|
| Evaluate filters where the table is stored, and send a bit a row | Not built. Every pass would then wait for every holder, also in a group |
| All columns in one pull | Not built. It saves only round trips, and one damaged column would need a way to fail alone |
| Compress the rows | Not built. They would shrink from 32 bytes to about 7, but are a hundredth of a night's bytes, and a lone job on one host would pay for it |
| A cheaper curve for the handshake | [Rejected before](link-threads.md#a-wrong-guess) |
| **One pull a column for all of a node's shards, with one question at a time for each holder** | Built |

Answers no longer have to come in order. They wait in memory, or beyond an eighth of the slack in a scratch file, and each shard is cut into chunks when all have come. So a slow holder delays only its own rows.
*Not yet* from a second holder no longer ends the first's call. The two halves have files of their own, and the sorted one is dropped first.

## Figures

One run each, on four busy cores. The changes were made together, so we do not know what each gains alone.

| the first sixty searches | seconds | core-seconds | MB sent | open files |
|---|---|---|---|---|
| 32 × 4 with TLS, before | 9.5 and 10.9 | 37 and 43 | 131 | 8,300 |
| the same, after | 1.5 | 5.8 | 102 | 3,100 |
| 1 × 4, before and after | 1.0, 1.0 | 2.3, 2.0 | | |

## What is left

- The first use of the seven columns still costs 0.8 µs a vertex on one node, which is 19 core-seconds a node at the real size. Its profile is flat. Its 32 bytes a vertex take 12 s there on links of 65 MB/s.
- It could begin while groups form, if the order to build named the columns.
- A member of a group that holds the second copy of some shards gathers them again, rather than ask their first holder.

## What went wrong

The first build asked the leader for the holders before it began any work. A request that was dropped meanwhile thus began nothing, and a client that never waited so long never got its column.
The simulation found it (`--away`, seed 1000002). That question is now a task of its own.
