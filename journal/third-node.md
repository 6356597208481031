# Letting a third node add up an edge

## The problem

PageRank waits for the links, and every message slot sends in every step. On rough at 64 nodes `partial` has 0.77 of `full`'s slots, and
[no better cover between two nodes](mirror-rule.md#a-better-cover-dropped) gains over 3%. But if some third node already reads an edge's source and merges for
its target, it can add the edge up for no slot at all. The aim was 0.65.

## The prototype

Commit df600ff1 has it, as one process. It builds the cover on the placement of a real load, and checks that one step over it adds every edge once.
**It was never built into the engine.** Targets and sources take turns. In its turn a vertex chooses a greedy hitting set of its neighbours' nodes, and hands any
slot that serves one edge to that edge's other end. Rough at 5e7 edges on 64 nodes, with the filters of the night's PageRank lanes:

| | slots, millions | of `full`'s | values, of `partial`'s | those into the fullest node | edges on third nodes | sets told, MB |
|---|---|---|---|---|---|---|
| `full` | 9.63 | 1 | 1.26 | 1.41 | | |
| `partial` | 7.38 | 0.77 | 1 | 1 | | |
| one turn | 6.77 | 0.70 | 0.94 | 0.95 | 1.8% | 30 |
| two | 6.16 | **0.64** | 0.88 | 0.91 | 3.7% | 69 |
| four | 5.88 | 0.61 | 0.85 | 0.89 | 5.1% | 149 |

The engine's own layout had 7.42 million. We had hoped that mirrors which exist anyway would do, with no turns. They cover only 6% of the phantoms.

## Why it is not kept

Two turns meet the aim for slots. The rest is arithmetic.

- **Bytes.** At [14.7 bits a value](random-rounding.md) they save 351 MB of the night's 2,860 for PageRank. Telling the sets, moving edges and naming slots takes about 105, since the two ends
  can no longer derive their slots in silence. The fullest node sets the pace, and gains 5%. At 4.7e8 edges a node and 160 MB/s that is 11 s, or 15 s on the mean node.
- **Time.** The two turns took 6.5 s on a core that was half ours, or about 70 ns an edge. A second layout takes as long again. That is 8 s on eight cores, before PageRank can start and again after
  every failure. Each step would also have two barriers.
- **Memory.** The turns hold a bit for each node at both ends of each of `full`'s slots, 16 bytes at 128 nodes, or 1.5 GB a node for one turn. Searches, peeling and betweenness would pay two barriers a level, so
  they would keep the present lists, and the cut edges would be listed twice. That is about 1 GB a node, against 1.4 GB that sixteen lanes would save in slots.

So one night gains a few seconds at best. It would pay on a snapshot that serves several nights of PageRank. `full` has no read copies, so none of it applies there.

## Balance

The fullest node receives 1.28 times the mean, and sends 1.21 times. A layout cannot change that: whichever end of a slot is the mirror, one value goes from the same node to the same
other. Third nodes could, but the greedy choice favours nodes that are busy already, and two turns raised it to 1.33. It is a matter for [the placement](load-at-the-real-size.md).

## Also counted, and not built

- **Slots that end only at vertices with no out-edge** matter only in the last step. They are 1.4% of the values.
- **Summing local edges while the links are busy.** The sums would need 128 bytes more for each vertex, since the masters' other row is the senders' base. By our estimate a step's summing is an eighth of its time on the links at the
  tenth, and a twentieth at the real size. Other passes use the links meanwhile.
