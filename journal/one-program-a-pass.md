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

## One cursor

Edge columns will lie beside the lists, so a kernel must be able to tell an entry's position. All four ways to read a list already ended in
one decoder, which counted positions and kept them to itself. It is now `layout::Cursor`, a sweep drives one too, and both give positions.
No reader could go: each has callers, and they differ in how far ahead they load, which is what the kernels' speed rests on.

It adds no work for an entry. Against `8532a51`, the machine code of the searches, the walk and the peeling is the same size to within
64 bytes each, and that of betweenness, whose files were rearranged, is 4% larger. Timing was too noisy to confirm that it is free. On 2 nodes × 4 threads at 5e7 edges,
in alternating runs on a host loaded to seven times its cores, the night's six kinds of job took 51.7, 53.6 and 55.0 core-seconds
before and 54.1, 55.8 and 57.4 after on payments, and 78.9, 85.8 and 81.9 before and 83.1, 83.0 and 82.4 after on rough. Other changes lie between
the two builds as well. A cost of a few per cent is not ruled out.

We did not carry positions through the kernels' chunks. That would be a second array to write for every entry, which nothing reads yet.
[A later entry](edge-values.md) says how they came to be used.

## The engine grew

The aim was no more lines and half the tuning constants. **Both were missed, by far.**

| | `37d3a4b` | `79d1a24` | ratio |
|---|---|---|---|
| `engine` and `algorithms`: lines | 12,618 | 18,583 | 1.47 |
| of which code | 9,431 | 14,185 | 1.50 |
| numeric constants | 91 | 130 | 1.43 |
| of which tuning constants | 56 | 97 | 1.73 |
| all of `crates/`: lines | 63,187 | 76,102 | 1.20 |
| of which code | 47,374 | 57,401 | 1.21 |
| numeric constants | 571 | 672 | 1.18 |

Lines are those of the `.rs` files under each crate's `src`, without files and modules of tests. Code leaves out blank lines and comments.
A numeric constant is a `const` of an integer, float or `Duration` type whose value names no other constant and no type's size. From the
engine's we took away by hand those that a format, a proof or the hardware fixes, which were 35 then and are 33 now, and call the rest
tuning constants. Those of the other crates were not sorted in this way. Numbers that have no name are not counted.

The five kernels are about 9,200 lines: `paths` 3,100, `walk` 2,000, `search` 1,700, `peeling` 1,700 and `forest` 700. Each has its own chunks,
distance of prefetching and batches on the wire, and so its own constants. `edge_map`, `sparse_push` and the containers
stay beside them, for the one-job API and the algorithms that are written on it. A search for public functions without callers found only
`Graph::at`, which is part of that API, and no two places in the engine share six identical lines but for the openings of tests. So what is left to save is in the design:
several kernels fill a chunk from rows in nearly the same way, and `plan`, `post` and `paths/slots` each turn a slot's number into its end.
Merging those changes the innermost loops, and was not tried.
