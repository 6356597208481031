# The coordinator as parts that own their state

**Problem.** One struct, `Cluster`, had about 30 fields that some twenty files all changed. Loads, layouts and passes each had their own
copy of an attempt's life: starting, counting reports, counting faults, being interrupted. The scheduler changed the state while it decided,
a snapshot had a slot for exactly one layout, and memory was one number for the whole cluster. None of that leaves room for several
layouts of one snapshot on different groups of nodes.

**Options.** Only the last was built. They differ in structure and not in speed, so there was nothing to time.

- *Parts as tasks that exchange messages.* A commit changes jobs, copies and attempts in one atomic write, which would become a protocol.
- *A trait for each kind of attempt.* The kinds differ only in their order, their progress and their commit. The commit needs most parts at once,
  so the trait would have been handed the whole cluster again.
- *Plain structs with private fields, and a thin root.* Each part records its own writes and orders in a `Context`. The root says only in which
  order the parts hear of an event. The scheduler gets a read-only `View` and returns one `Decision` at a time.

One decision at a time costs a second look at a candidate after each eviction. In return the scheduler never has to predict what its own
decisions will do to memory, which a list of decisions would need.

**What became simpler.** Whether work is running is no longer stored with the work: it runs if `Runs` has an attempt at it. A hedge used to
move attempts and layouts into a side table that every sum of memory had to remember. Now they stay where they are, marked as stalled.

**What it showed.** Making room dropped idle layouts even when that could not free enough. With backfilling, another job could then build
the layout again, for ever. An idle layout is now dropped only if that helps.

**What changed on purpose.** The audit found that three endless passes of one user let everyone else start one pass in 3 s, so a pass that
has run that long no longer takes a slot from idle users. It also found that jobs which share a checkpoint gave it up after a node had been away
for 8 s; they now wait as long as one job does. Work that reaches a node's memory limit beside other work is tried again and not blamed.

**The leader's memory.** Outputs on the same nodes now share one list of their copies. With `benchmarks/soak.py --nights 60 --every 20`, on a
debug build and a shared host, the leader grew from 46.05 MiB at night 20 to 74.30 at night 60: 3.7 KB for each kept job. That was not profiled further.

**Left.** A failure still ends every attempt, because nodes drop all runs at a new epoch. Each attempt knows the nodes that it depends on and can be
stopped alone, but only a hedge uses that so far. A job's whole line is written again whenever it starts or ends.
