# Journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.

**The idea**
- [What the mirroring literature taught us](mirroring-literature.md)
- [Which copies to keep](mirror-rule.md)
- [Which node a vertex goes to](placement-of-vertices.md), and [placement that minimises messages on any graph](multilevel-placement.md)
- [Why the superstep exchange is our own](own-exchange.md)

**The engine**
- [One program a pass](one-program-a-pass.md), which took the place of tasks in lockstep
- [PageRank as a walk of sixteen lanes, and differences on the wire](pagerank-walk.md)
- [Betweenness: sixteen sources a round, along shortest paths only](shortest-paths.md), [a cheaper level](gathering-paths.md), and [what it keeps](room-for-paths.md)
- [Passes in scarce memory](scarce-memory.md): turns, and when a thin pass may start
- [Programs for one job](one-job-programs.md): what the engine supplies, and what that cost
- [The superstep's inner loops, and sharing them](superstep-kernels.md)
- [Keeping one node busy](one-node.md): vertex maps, serial parts, and what is still slow
- [One search for all jobs](shared-searches.md), and [components by a search and a forest](forests.md)
- [Searches of deep graphs](deep-searches.md): many hops between barriers
- [Fewer lanes for the same PageRanks](pagerank-lanes.md)
- [State in proportion to the work: stages, compact copies and widths](state-in-proportion.md)
- [The kernels, once communities were together](after-placement.md)
- [Thirty-two bits on the wire, with a proof](narrow-numbers.md)
- [Peeling many filters at once](peeling.md): k-cores and core numbers, and [finishing the highest cores on one node](gathering-cores.md), which was removed
- [What the engine could do without](smaller-engine.md)
- [Components and core numbers in few supersteps](components-and-cores.md), and [core numbers again](core-numbers.md)
- [Degrees, parents, a tolerance, triangles and cycles](more-algorithms.md), as a test of the API
- [One search on one large node](lone-search.md)
- [Barriers](barriers.md), [flow control](flow-control.md), [routing](routing.md) and [combining on the way](combining.md)
- [Thin supersteps: one trip across the network](thin-supersteps.md), and [a node's threads](threads.md)
- [A thousand nodes on a network that drops packets](congestion.md)
- [One superstep loop for the engine and the loader](one-superstep-loop.md)
- [One budget for every allocation](memory-budget.md), and [a year of nights](soak.md)
- [Scheduling](scheduling.md), and [predicting a node's peak](estimate.md)

**Data**
- [Reading input, and filters](input.md)
- [Columns on Arrow, and what stayed hand-written](arrow-columns.md), and [Parquet inside the memory limit](parquet-memory.md)
- [Loading](load.md), and [a load's memory](load-memory.md)
- [A quicker load, and a batch that does not wait for it](load-beside-the-batch.md)
- [The load on uneven machines, in little memory, and at the real size](load-on-uneven-machines.md)
- [More than 2³² edges on a node](many-edges.md)
- [Blocks and outputs on disk](stored-formats.md), and [blobs in packs](storage.md)

**Failures**
- [Checkpoints by replay](checkpoints-by-replay.md)
- [Sessions, epochs, and no recovery code](recovery.md)
- [A job is committed when it ends](early-commits.md)
- [Pieces that are added up once, and passes that move](pieces-and-moves.md)
- [Where copies go](placement-of-copies.md), and [spread or spare](spread-or-spare.md)
- [The catalogue](catalogue.md)
- [Reading the recovery code against its promises](review-of-recovery.md)
- [A catalogue that has gone back, or was never written](old-catalogue.md)
- [Versions, a catalogue that heals, and backups](versions-and-backups.md)
- [A job that crashes its nodes](crashes.md)
- [Keys, names, unreadable records, and work that waits for memory](hostile-users-and-the-scheduler.md)
- [The coordinator as parts that own their state](parts-of-the-coordinator.md)
- [Groups: moving the graph instead of the messages](groups.md)
- [Dealing work by what the night measures](dealing.md), in place of the forecast
- [What holds a batch on real machines](batch-on-machines.md): six designs that gained nothing, and when single machines win
- [Building a layout fast enough to do it every night](building-layouts.md)
- [A compressed layout](compressed-layout.md)
- [Slow or dead, and what a lost machine costs](slow-or-dead.md)
- [Finding a machine that limps](slow-machines.md)
- [Simulation and fuzzing](simulation.md)
- [The audit](audit.md)
- [A second attack on the mended cluster](second-attack.md)
- [Auditing attacks, power losses and tight memory](audit-attacks.md)
- [Auditing groups, slow machines and chained jobs](audit-groups.md)
- [Auditing shared passes, pieces, and batches that do not wait for their load](audit-shared-passes.md)
- [A node that looked cut off, and a seed that did not replay](false-cuts.md)
- [Auditing loads that go on without a silent machine](audit-young-loads.md)

**Users**
- [Seeing where a night went](timeline.md): `busy` and the timeline
- [The client, and a cluster on one host](clients.md)
- [Jobs that use other jobs' results](uses.md)
- [Exports by the nodes, and picking a few rows](export.md)
- [The Python client and deployment](python.md)
- [Who may do what, and what TLS costs](security.md)
- [Bounding requests and connections](limits.md)
- [A bound for every route, rehearsal at admission, and a quota that follows the disks](route-bounds.md)
- [Tracing an update and adding an algorithm, from the documents alone](first-reader.md)
- [Reading it all again, and trying it as a stranger](second-reading.md)

**Measuring**
- [The synthetic graphs and the two nights](night.md)
- [A rough graph, and random nights that look for cliffs](rough-night.md), and [hunting for those cliffs](cliffs.md)
- [A reference that can be believed](reference.md)
- [Checking every answer at the real size](lifted-graph.md), and [rehearsing that size](real-size.md)
- [The baseline](baseline.md)
- [Making the peers as fast as we could](peer-baselines.md)

## Words that have changed

Entries keep the words, crates and paths of their day. [The architecture](../docs/architecture.md#words) has today's.

| an older entry says | today |
|---|---|
| line | message slot; in the scheduler, a user's queue; in placement, the order of positions |
| owner | master; in the coordinator, the node that computes on a shard |
| home, seat | hash shard, replica or position |
| wave | mailbox; of tasks, a gang |
| tell, speakers, words, whisper | sparse push, frontier, messages, local cascade |
| crew | the group of nodes that runs a pass, or its peers |
| office, errands, chore | leader, single flight, repair task |
| vigil; scene, charges, acquit | failure detector; crash attribution |
| stash, dealer, shelf | spill buffer, shuffler, pack store |
| the crates `columns`, `graph`, `jobs`; `tables`, `filter`, `generate`; `load` | modules of `format`; modules of `io`; `ingest` |
