# Where copies go, and who computes on them

## The problem

Everything is on two machines, so some pairs of machines are fatal: lose both at once and a shard is gone.
Scattering copies makes most pairs fatal. Keeping them on a few partners has the opposite cost: when a machine
dies, only its partners can take its work without fetching it, and the slowest node sets the pace of every
superstep. And the catalogue must not grow with jobs × shards: at 1,000 nodes that is 800,000 entries a night.

## What we chose

- **Homes on a ring.** A shard's second copy goes to the idlest node within two machines of the first.
- **Owners by matching.** Each partner that takes a dead machine's shard hands one of its own to that shard's
  other holder, and so on, until no node owns more than ⌈shards ÷ nodes⌉. The layout has to be rebuilt on every
  node anyway, so these hand-overs are free, and every owner still reads its own disk.
- **No locations in the catalogue.** Nodes list what they have, as in GFS. A job's record names one object.

These are counts, and the same on any hardware: commit 24fcc5a,
`cargo test -p phantom-coordinator --lib -- --ignored --nocapture`.

| nodes on machines | shards | pairs of machines | fatal if scattered | fatal on the ring | busiest owner after a failure: the other holder takes over | by matching |
|---|---|---|---|---|---|---|
| 16 on 16 | 128 | 120 | 84 | **16** | 16 | **9** (was 8) |
| 64 on 64 | 512 | 2,016 | 450 | **64** | 16 | **9** (was 8) |
| 300 on 300 | 1,200 | 44,850 | 1,188 | **300** | 8 | **5** (was 4) |
| 1,000 on 50 | 4,000 | 1,225 | 1,178 | **50** | 8 | **5** (was 4) |

## A wrong guess

We meant each machine to have four partners, and assumed that it did until we counted. Choosing the idlest
partner breaks every tie towards the next machine, so a fresh load uses only that one: two partners, and half
the fatal pairs that we had planned for. We had wanted four so that a dead machine's work would spread, but
matching spreads it just as well over two, so we left it. The other two neighbours come into use when copies are
rebuilt. The price is that a rebuild reads from two machines and not four; that was not timed.

*Since then a machine sends [half of its second copies to each neighbour](load-beside-the-batch.md#what-was-changed). The pairs are the same.*

## What it costs

- Whole shards are the unit, so one failure costs the busiest node a shard: 12.5% with 8 shards a node, and
  25% with 4, however large the cluster. More shards would soften that, and make the blocks between them smaller.
- A new leader knows nothing of copies until the nodes have reported. It waits for all of them, or for 2 s without
  an arrival, before it answers or repairs.
- The leader holds the inventory in memory, about one entry for each node and output.

## Room for a loss

The first cost above came from giving every node the same number of shards: any loss then gives some node one more. More shards
would square the number of blocks. Instead a large ring now gets the shards of a slightly smaller one, so that a few nodes have one
fewer than the rest and take up a loss. These are counts, from `cargo test -p phantom-coordinator --lib the_busiest -- --nocapture`;
the column for before is arithmetic.

| nodes on machines | shards | busiest over the mean | after losing a machine | that, before |
|---|---|---|---|---|
| 16 on 16 | 128, unchanged | 0 | 5.5% | 5.5% |
| 64 on 64 | 504 | 1.6% | 0 | 10.7% |
| 256 on 256 | 1,008 | 1.6% | 1.2% | 24.5% |
| 1,000 on 1,000 | 3,936 | 1.6% | 1.5% | 24.9% |
| 256 on 16 | 960 | 6.7% | 0 | 17.2% |
| 1,000 on 50 | 3,920 | 2.0% | 0 | 22.5% |

The room is spread round the whole ring, so hand-overs travel far. With one node a machine they always arrive. With several, up to 5
shards are computed by a node that must fetch them. Breaking ties at random when choosing partners made that worse, and preferring
the next machine helped only some shapes, so neither was kept.

The simulation also found that matching could leave a node with an empty disk no shard at all, whenever the others' quotas added up.
The group then did not span the ring, and the leader started builds for ever. Every node now gets at least one.

## Not built

Storing each shard's two holders in the catalogue and marking a returning node as stale. It needs its own rules
for an old disk, a wiped disk, bit rot, a half-finished repair and a restart of the whole cluster. With an
inventory all five are one case: a node has what it shows.

## Runs of shards after a loss

The matching that assigns shards after a loss began from nothing, in the order of the shards. One loss among 128 machines moved 481 of 1,008 shards, and broke the line into 383 runs.
On 16 nodes such an assignment had 8.5% more message slots than whole runs. The matching now begins with the longest runs that the nodes hold, and what one hands to another is in one piece.

| machines | shards | moved | runs | the same once repair has made the lost copies |
|---|---|---|---|---|
| 16 | 128 | 20 | 23 | 10, in 24 runs |
| 128 | 1,008 | 128 | 183 | 63, in 179 |
| 300 | 1,180 | 60 | 344 | 28, in 327 |

`cargo test -p phantom-coordinator after_a_loss_most_shards -- --nocapture` counts these. The message slots were not measured again.

One run a node is possible only if shards are fetched, since a shard's other copy is half the cluster away. The dead machine's neighbours would each fetch half a share or more while all
the others wait, to save about a third of that 8.5%. So nothing is fetched, as before.
