# A job beside its load was done with one copy of its output, or none

**State:** mended.

**Found by** an independent test of durability, on real processes.

**How it showed.** Four machines loaded a snapshot for a minute. One paused for 12 s, and a job was submitted meanwhile. It was `done` with `under_replicated` 0 and a quarter of its parts on one disk, and the loss of that machine
destroyed it. A cut of 25 s did the same, and so did the rerouting of a pass that already ran. With two partners paused, parts were on no disk at all, though nothing had died.

**Cause.** Three things met, and the last is the real one.

1. A pass on a load's preview was given the load's replicas. Since a load has waited for silent nodes, those can include one that takes no new work.
2. The routes left out that node's address, and an upload to one holder or to none succeeded.
3. The commit credited the replicas that the leader had planned. A member's report named none. Once the silent node had spoken again, the plan looked sound.

The next listing of the disks, up to 20 s later, showed the gap. Repair then mended a part that had one copy.

**Fix.**

- An upload returns what each holder has said is fsynced, piece by piece, and the member passes that on (`Event::Synced`). So does a node that has fetched its own copies to complete a load, or of splits that it inherits.
- The leader keeps those words for one version of an attempt's routes (`runs/synced.rs`). Each commit of a snapshot, segment, output, piece, sum or checkpoint takes its holders from a `Durable`, which exists only if every shard is whole
  on nodes that are far enough apart. Otherwise the attempt stores again. Repair was already credited only from listings.
- A route has a `ReplicaSet` or none. The set is never empty, and none is made with fewer nodes than the cluster keeps copies. To store by a route without one is a fault.
- A pass on a preview has its replicas placed on the present ring, as on any other snapshot.

| rejected | why |
|---|---|
| only place a preview's replicas on the ring | It ends this case, and leaves the next wrong plan unnoticed |
| keep the silent node in the routes | The job would wait for it, and new work must not |
| put the holders in each of the five reports that lead to a commit | A load's series are synced by three uploads at different times. One report for all uploads keeps one rule in the leader |
| commit what has one copy, and let repair make the other | That is the broken promise |

**Tests.** `cluster/tests/synced.rs` in the coordinator has members store less than they were told to. `a_job_beside_its_load_stores_two_copies_although_the_load_waits_for_silent_nodes` is the case itself.

The simulation missed it, because no scenario began a batch during a silence that its load waited out. `--silences` does. That and `--loading` now compare every commit with the disks in the step in which it reaches the store.
The audit's `waiting_loads` does the same to real processes, and looks for every part of the result. The planted bug `planned-copies` restores all three causes, and fails 10 of 16 seeds. The audit found 19 parts on one machine in two such faults on release 0.2.0, and none in three on the mended build.
Two older planted bugs, in which a node skips a copy, are now stopped by the leader, so they also have it trust its plan.

**Cost.** One more small report for each upload, with no further round trip or fsync. The leader keeps 12 bytes or so for each copy of each shard until its commit. The protocol has changed.
