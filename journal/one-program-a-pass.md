# One program a pass

This supersedes the tasks in lockstep of [programs for one job](one-job-programs.md), the
[stages and compact copies](state-in-proportion.md), and the restarts of [thirty-two bits on the wire](narrow-numbers.md).

## The problem

At `37d3a4b` every job, and every source of a job, was a future of its own. A scheduler polled them in lockstep and served like
requests in one superstep. Authors wrote for one job, and sharing came for free. But the batch took 3.7 times the processor time of
plain single-process programs, and tuning everything that a profile showed only got back to release 0.1.

The cause was in the form, not in any loop. Only mailboxes lay side by side. All else belonged to one task, so sixteen PageRanks
made sixteen closure calls a vertex, and no update could be a vector instruction or be fused with the gather. The same form
had three more faults:

- A pass ended only when its last task did, so a finished job waited for a stranger, and a cancelled one kept its lane.
- One task that needed wider numbers restarted all of them.
- A superstep did work for each task that was sized by the graph. Four sources that reached 26 vertices made a job of 0.3 s take 25.

## The options

| option | verdict |
|---|---|
| Keep the tasks, and fuse their closures | Not built. A closure for each task cannot be vectorised across tasks, and the three faults would stay |
| Keep the tasks for outside authors, and add kernels beside them | Not built. It is two engines, and two ways for one job to harm another |
| **One program a pass. An algorithm that shares says so, and is written on a primitive that works on all lanes of a vertex** | Chosen |

`Algorithm` is still written for one job, and its jobs run one after another. `SharedAlgorithm` is given all the jobs of a pass,
answers each as it ends, and sees which have been withdrawn. Its file holds the equation, and a named primitive of the engine holds
the lanes, the number formats and the wire format.

Commit `c293ae7` removed the task scheduler, the stores of lanes, the ladder of formats, the stages and the compact copies: 5,388
lines went and 2,147 came. Compact copies had been worth 4 to 5% of a night. What they gave PageRank, its
[plain rows](pagerank-walk.md) now give, without a second layout.

## What it costs

- **Jobs of an outside algorithm no longer share supersteps,** and neither do `scc`, `triangles` and `communities`. None is in the
  nightly batch. Their passes still run at the same time.
- A shared algorithm declares its memory, where a rehearsal used to find it out. A test holds each declaration to within a fifth.

## The history of a checkpoint

A pass resumes by replaying what its barriers returned. That record used to be dropped at 512 KiB, after which a pass saved nothing
more. It now has no limit, and is stored once and not with every shard. A long loop keeps its variables in a `Loop`, and the record
of its earlier rounds is replaced by their present values. [We had rejected that](one-job-programs.md#the-history), because a variable
that is kept outside the `Loop` resumes wrongly. That is still so. It is opt-in, and the tests resume every standard algorithm from each
of its checkpoints. A record that does not fit the program is now refused, where it used to panic.

## Saving a shard at a time

A checkpoint used to be packed whole before any of it was written, so a pass reserved room for a second copy of its state. It is now
packed and restored in eight waves of shards, of which one is compressed while another is on its way. The reservation is
three eighths of the saved state. The price is that the pass waits for the disks during all but the last waves, and that a checkpoint is given up
if a replica changes in the middle of it, since its earlier waves are no longer in memory.
