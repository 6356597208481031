# A load that keeps the machines busy, and a batch that does not wait for it

*[A later entry](load-on-uneven-machines.md) has newer figures, sends the rows later, and changes what happens in little memory and on one node.*

**Problem.** Once the batch was quick, the load was a third to a half of the night. At 37d3a4b it sent 1,450 MB from each of 16
machines for a rough graph of 3e8 edges, and used a fifth of their cores. Nothing could be submitted until it ended, and a lost
machine made it start again from its files.

All figures are from 16 virtual machines of 8 cores, at 3e8 edges from Parquet with 128 bytes of padding, by `benchmarks/machines.py`.
The phases are from the nodes' logs at `--log-level debug`. There were four sets of machines, and 37d3a4b's load of the rough graph took
15.0 s on the first and 9.5 s on the third, so only figures from one set can be compared.

## Where it stands

The load alone, on the third set, in three alternating runs. **The aim was 0.6, and it is missed.**

| | 37d3a4b, s | e5d5794, s | medians | summed peak, GiB |
|---|---|---|---|---|
| rough | 9.6, 9.5, 9.3 | 6.6, 6.9, 7.0 | 0.73 | 7.0 → 9.2 |
| payments | 9.0, 9.4, 9.0 | 5.9, 6.4, 6.4 | 0.71 | 6.9 → 8.9 |
| chung-lu | 5.4, 4.9, 5.0 | 3.7, 3.8, 3.9 | 0.76 | 4.4 → 7.9 |

With `--memory 1GiB` the rough graph took 8.1 s and 6.1 GiB. One of the loads of payments went like this:

| | read | register ends, rank | probe | place | edges, rows, layout | last fsync |
|---|---|---|---|---|---|---|
| seconds | 0.5 | 0.6 | 0.2 | 2.4 | 2.0 | 0.7 |
| core-seconds a machine | 2.1 | 1.1 | 0.7 | 7.3 | 7.6 | 0.2 |
| MB that a machine sends | 3 | 114 | 32 | 265 | 523 | 0 |

A link carries 250 to 400 MB/s, so the 940 MB alone are about half of the time. The properties must cross twice while a row is stored
with its vertex, and are a third of those bytes. A profile has no function above 8%.

## What was changed

1. **Edges stay where they are read.** [They used to go](load.md) to the hash shard of one end, with the other end's whole key, and again
   when their vertices were placed. Now a reader numbers its distinct ends in a dictionary, only those keys travel, and an edge crosses
   once, as two small numbers. We had ruled this out on paper, because a dictionary approaches the size of the whole graph. It does, and is
   most of the added memory, but it can be cut into sections that fit. With numbers packed to the bit, and the small levels of the search
   handed to one node, the rough graph went from 1,450 to 1,043 MB a machine, and from 15.0 to 8.9 s (first set, one run each).
   Chung-Lu has short ids and is not placed, and gained little: 654 to 621 MB, and 5.6 to 5.2 s.
2. **Tables are mapped first and touched afterwards.** Every load began with up to 0.8 s on one core. Each thread mapped a table and had
   the kernel fill it, and a thread that maps waits for all that are filling. Reading went from 0.7–1.1 s (first set) to 0.45–0.5 s on most
   runs of the later sets.
3. **Second copies go to both neighbours.** Two machines went on sending for 1.5 s after the rest, at half of what their links carried in a
   shuffle. [Every second copy went to the next machine](placement-of-copies.md), and one pair of machines is slower than a link. Four partners
   would have doubled the pairs whose loss is fatal. Half to each neighbour leaves the same 16 pairs.
4. **Rows travel beside the edges,** on an exchange of their own, if memory is ample. A machine's link then carries 400 MB/s where it carried
   250, and the disks start 0.8 s sooner. From the numbering to the end, Chung-Lu took 3.4 s before (second set) and 2.5 s after (third).

## Jobs before the load ends

A snapshot is in the catalogue only when all of it is on two machines, and we kept that. When every node has stored its topology, the
leader makes a *preview*, which exists only in its memory. The scheduler treats it as any snapshot. The reports that would commit a job or
a checkpoint are held, and heard when the load is committed. If the attempt fails, the preview is dropped with all that ran on it.
So no other part of the coordinator knows of half a snapshot.

**Columns.** A filter needs its columns, and all columns of a shard share one order of rows, which was that of their arrival. We weighed
three ways to store some ahead of the rest, and built the last:

| | why not |
|---|---|
| an order for each group of columns | it changes the stored format |
| a temporary copy of the named columns | they travel twice, and a running pass may still want the copy when the load ends |
| **the first columns fix the order, and later rows wait until their chunk is whole** | a chunk's rows are chosen before their width is known. If a chunk grows too large, the load is tried again with all columns together |

**It gained less than we expected.** On the third set, with one group, the night took 22.7 s when the batch was submitted early and 22.3 s
when it was not (rough), and 17.1 against 16.7 s (payments; one run each). We had told an awaited load to build no layout, since the
scheduler might want groups. The ring's layout was then built only after the slowest disk had synced the topology, which was 0.9 s behind
the median, and was ready half a second before the load ended. Now the load always builds it, and the first order for that layout takes it.

Payments on a fourth set, in three alternating runs:

| | first pass starts, s | load ends, s | night, s |
|---|---|---|---|
| submitted early | 7.3, 6.1, 6.1 | 9.1, 8.0, 8.3 | 17.8, 16.6, 16.4 |
| submitted after the load | 7.5, 7.2, 7.3 | 7.5, 7.2, 7.2 | 16.9, 17.1, 17.8 |

Jobs start a second sooner, but the last columns then share the links with them, so the night gains about 3%, which is within the noise.
The gain should be larger where rows are wider. We have not measured that.

Forming groups overlaps the last columns, but it is not quick: 4.1 s for four groups and 8.2 s for sixteen (first set), against 1.1 s for
the ring. A machine that holds the whole graph spends about 20 core-seconds on fetching it and laying it out. We did not make that cheaper.

## Placement only for a night that repays it

Load and batch in seconds, with the choice forced by a throwaway switch. One run each.

| | jobs | placed | by hash |
|---|---|---|---|
| rough (second set) | 200 | 10.0 + 21.1 | 6.7 + 27.8 |
| payments (second set) | 200 | 10.6 + 11.1 | 6.9 + 22.9 |
| rough (third set) | the first 28, about 115 sweeps | 7.1 + 3.1 | 4.6 + 5.6 |
| payments (third set) | the first 20, about 55 sweeps | 7.6 + 1.9 | 4.4 + 3.7 |

We had guessed that groups would make placement worthless to a whole night. It wins back two to three times its cost. So the search is as
thorough as before, and is left out only when the waiting jobs are under 100 sweeps. A load with no batch is always placed, because its night
is unknown. So is a sparse graph, whose searches would take thousands of barriers, and one that is short of memory. A stranger's few jobs
decide nothing.

## A lost machine

Each node keeps its encoded edges until the load ends, and a placement is kept on two machines. The next attempt has the same shards, the
survivors keep their splits, and they share those of the lost machine. Keeping the blocks and rows that were stored would need an attempt to
adopt another's blobs, against the rule that a name always means the same bytes.

A machine fell silent 4 s into the load of the rough night, just before the search would have ended, which is the worst moment. The night
took 31.5 s against 22.7 s, with a failure timeout of 8 s (third set). Reading took 0.2 s the second time. The search is not saved part of the
way, and was repeated.

On payments a machine fell silent at 4.7 s, when the placement had been saved (fourth set). The second attempt had it back in 0.1 s, and
took 4.5 s in all. The night took 31.4 s against 16.6 s, which **misses** 1.25 times plus the timeout by 2.6 s. Of that, 0.9 s went to building
the ring's layout a second time, because the load had ended between the order and its arrival; a node now looks at ended loads too. The batch
itself took 13.5 s on 15 machines and about 10.5 s on 16. We suspect the uneven shards and a placement that was cut for 16, and did not check.

With string ids nothing but the placement is kept, because their keys are given afresh.

The simulation cuts the power of a random host at a random moment of a load that a batch awaits. In 850 seeds it found nothing. In 296 of
them the crash fell between the start of a job and the end of the load. At first its links had no limit, and hardly a job began early.
