# Betweenness on real machines: memory, bytes and waiting

The rows and their memory have since given way to [levels in wide rounds](wide-rounds.md).

## The problem

On [the tenth](the-tenth.md), a pass of betweenness reserved 380 to 430 bytes for each vertex of the average node, sent 80 GB, and waited at barriers for one to four times as long as it computed.
We traced each superstep of the night's 20 jobs on `lifted` at 1e8 edges and 16 × 1. They are 209 sources in 13 rounds.

| supersteps | how many | core-s | MB sent |
|---|---|---|---|
| heavy, forward | 50 | 14.7 | 323 |
| heavy, backward | 39 | 12.0 | 523 |
| thin, with those in which a hub floods a fifth of the graph | 278 | 6.3 | 28 |
| tails | 182 | 4.2 | 9 |

The profile is flat: scanning 28%, adding and settling 26%, the kernel 17%. The host's load average was 70 to 110, and one build's core-seconds varied from 38 to 64.
So below, only bytes, counts and shares of a profile are compared.

## Memory

The room for a checkpoint was 97 bytes a master, as if all numbers and the longest possible levels were saved whole. But the counts of earlier levels are only ever read through
their 32-bit form, so saving that form loses nothing. Members are saved by their gaps.

| bytes a master, with 5 jobs' sums and 1.7 slots | before | after |
|---|---|---|
| 16 lanes | 386 | 325 |

One job of 16 sources on a uniform graph now reserves 276 and takes 231 at most, whenever it saves.

Worked out and not built:

| option | why not |
|---|---|
| Less room for the levels, and giving lanes back when it fills | Shallow graphs use 15 bytes of the 100 for members, but 50 for the counts that are set aside |
| Rows of 32 bits that only pull, from an inbox by slot | 64 + 19 + 45 bytes at the real size, against 128 + 50. Deep searches would need the old rows as well |
| No checkpoint within a round | A round on a road graph may last for minutes |

## Bytes

Numbers on their way back were 52% of all bytes, at 32 bits each.

| | bits a number | the pass's MB |
|---|---|---|
| before | 32 | 883 |
| a byte for a code that has come lately (5499b632) | 25.4 | 786 |
| **the count in place of its reciprocal** | 20.5 | 715 |

We had guessed that seven in ten would be repeats, since lanes meet at hubs. Three were, and only one in twenty equals another lane's. A dump showed what they are instead:
51% are exactly 1 / σ, from a vertex at which all paths end, and such a σ has 5 bits on average. The name is used only if it gives back the same code, so the error bound is untouched.

## Waiting

- **One thread served all of a hub's mirror,** which at the real size has millions of members, and two or three levels of each round are little else. All threads now merge such a slot before the exchange,
  and spread what it brings afterwards. A listed level is shared out by the plan's pieces, and no longer by its number of members, so a hub's own row is shared too.
- **Local sums came before the exchange,** with the link idle, and then the cores idled behind the link and at the barrier. They are now done in place of those waits, 2 ms at a time. Pulling takes no lock,
  so it cannot run beside the adding of what arrives. Taking turns with it needs none either.

One unfiltered job at 6e7 edges on 3 × 1, behind links of 10 MB/s and 2 ms, took 2.8, 2.8 and 3.1 s at ed4ce26a, and now takes 2.2, 2.2 and 2.0. It sends 38 MB in place of 48, which explains
0.33 s. The rest, 0.4 s, is the overlap. The builds did not take turns, and these answers were not checked. **Sharing hubs has not been timed,** for want of idle cores.

## Tails on large nodes

The same jobs took 549 supersteps at 1e8 edges and 829 on the tenth. By the trace, a node of the tenth has about 22,000 chains in a lane's frontier, and a tail started only from 6,500. So we take it that each round went
through tens of thin levels first. In a later run of the tenth a superstep waited 128 ms on average.

A level is some fifteen times cheaper than sixteen tails for the same vertices, so a larger constant would have cost a single host processor time. In 0e80a7d7 the nodes added up how long their threads had waited at the last barrier. If that was more than
tails would take for the frontier, it could be eight times as heavy.

| four sources, 130,000 chains behind a core, 2 × 8 on four cores, a round trip of 60 ms | supersteps | seconds | core-s |
|---|---|---|---|
| levels until the frontier is thin | 150 | 6.0, 5.9, 5.8 | 3.8, 3.4, 3.5 |
| wider tails | 117 | 8.8, 7.8, 8.1 | 9.1, 8.1, 8.0 |

Both answers were right. **It lost, and was removed.** We had first counted only the supersteps, and taken it for a gain. The rule forgot that a tail has barriers of its own, and can use only one thread a lane.
Here the chains are the whole graph, and on `lifted` a thirtieth, so it may still pay at the real size. No pair of runs has shown that.

## More nodes

On 64 × 1 the pass took 98 to 104 core-seconds and sent 1.4 GB, against 55 and 0.7 on 16 × 1 in the same hour. The thread that serves sockets is a third of that, `malloc` and `free` a twelfth, and no function has over 6%.
On 128 × 1, at half the edges, that thread is nearly half of 185 core-seconds.
The whole batch at 1e8 edges and `--groups 1` took 86 core-seconds on one node, 152 on 16 and 359 on 64. That is 1.8 and 4.2 times, **where the aims were 1.35 and 2.3.** These are single, unchecked runs
on four shared cores, with the node and the coordinator built at a low optimisation.
Nothing was changed for it. Slots and their lanes are now 35% of the bytes. A code by the number of lanes would save about 6% of all bytes, and a record of what was sent forward 7%. Neither was built.

## The sieve

Three fifths of its second stage is the gather instruction. Reading the masks in a plain loop of their own (a9c8553c) took 11.0% of the profile against 8.6%: the wait is for memory, which prefetching hides better.
