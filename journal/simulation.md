# A simulator of our own, and what it found

**The problem.** The promises are about rare interleavings: a leader paused between a swap and its reply, a power
loss between a rename and a sync. Real processes meet a few hundred faults an hour and cannot repeat one.

## Why not Turmoil

The plan was Turmoil, and the transport's own tests use it. Reading its source showed three things that it does not
do: pause a host, crash one without closing its connections, and repeat a frame. Those are three of the faults that
the promises name. A Turmoil version of the whole cluster was not built.

So each process is a paused Tokio runtime that a loop gives time to, and the transport takes its sockets from a
trait. The network is about 400 lines. The client is straight-line code in which time passes only while it waits, so
the checks read as the promises do.

Two wrong guesses:

- That a single-threaded Tokio is deterministic by itself. Its `watch` channel wakes waiters in a random order, so the
  catalogue's leader no longer uses one. A test runs seeds twice and compares.
- That seeds would scale over threads. On a busy host twelve threads got about one core, queueing for the process's
  memory map, because the engine maps every array. Long runs use one process for each hundred seeds (`--from`).

## Can it fail?

Four bugs were planted at `a79857e`, one at a time, and each run on seeds 0 to 39:

| planted | seeds that fail | as |
|---|---|---|
| A repeated batch of work messages is applied again | 28 | a load that never ends, in those that were read |
| An upload is acknowledged after its first holder | 34 | `acknowledged, but is durable only on machines {0}` |
| A pack is not fsynced | 40 | the same, on no machine |
| The catalogue's swap ignores what it expected | 3 | stuck clusters, one with a lost snapshot |

## What it found

No wrong answer, at any commit. Every defect was in what happens after the answer, or in giving up too soon. Those below were
mended in the system; no seed, limit or check was changed. A seed's course changes with the code, so these replay only
before their fixes.

| seeds | defect | fix |
|---|---|---|
| 20 | A pack's table rotted unnoticed, so a counted copy would not have survived a restart | The scrub reads tables |
| 6; 34, 67, 167, 274 | Unsynced writes were never deleted, in two ways | They are in the inventory |
| 978, 3200, 3466 | A sound spare copy was dropped because a rotten one was listed as whole. Losing one more machine then lost an acknowledged output | The homes read their copies back before a spare goes |
| 502, 2843 | `rerun` was refused, with advice to load the graph again, while both holders were only down | It waits, as a new job would |
| 3888, 404 | One rotten piece, with its other holder cut off, failed a job in 7 s | See below |

The last took two tries. The first guess was that the faults came too fast for the coordinator to order a recount, and
seed 3888 passed once it ordered one at once. Then seed 404 failed in the same way. The likelier cause was a repair
that waited out a timeout for every shard of a silent holder, and so never reported the damage. A repair now ends at the
first silence, and an unreadable piece counts against no job while a node is expected back.

The last three rows appeared in 6 of the first 4,800 or so seeds and in none of the first 300: the seeds that CI runs are
a check against regressions, and not a search.

## The first long run

At `5477d6f`, in release mode, seeds from 0 upwards in groups of a hundred, stopped short of 10,000.

| seeds | faults | answers checked | of them resumed from a checkpoint | frames replayed | failures |
|---|---|---|---|---|---|
| 4,800 | 31,259 | 89,570 | 7,318 | 2,111,647 | 0 |

The table counts the groups that had ended. **One seed outside them, 5912, failed.** A node that was cut off
was drained, which forgets it at once, while it held the only sound copy of a shard whose other copy had rotted. With no
node expected back, a job failed at once and asked for the snapshot to be loaded again. No answer was wrong. `drain` now
refuses a node that is down while anything is under-replicated, and the same seed passes.

## Ten thousand seeds

They take about one core-hour in processes of twenty seeds each, a tenth of what we had guessed from a busy host. Seeds 0 to 9,999
were clean at 88f48ac. At 0dcb582, with the [hedge](slow-or-dead.md) and 2,000 more seeds on sparse graphs, four failed.

| seeds | defect | fix |
|---|---|---|
| 6489, and sparse 1420 | A pass hung for ever. A batch was lost in its last superstep, and the watch for that wanted an empty inbox, but a trickle of mail is left unread until the rest has come. The fault was older than the hedge, which exposed it: a node can now return within the epoch in which its links died | The watch ignores such a trickle |
| 2381, 6925 | A result was lost, but through two faults at once. The last step of a run waits for two sound copies and then takes a machine away. It had counted a spare that was dropped and only lingered in a pack with others, while the real second copy had rotted unnoticed | In the test: a copy counts only if its node also lists it |

Both fixes were tried on 0dcb582 itself, where the four seeds then pass. The second makes the check of two copies stricter wherever
it is made, and was reviewed by someone who did not write it.

Then all were run again, at 57d4b43, on nine machines:

| seeds | faults | answers checked | of them resumed from a checkpoint | failures |
|---|---|---|---|---|
| 0 to 9,999 | 65,082 | 203,736 | 16,276 | 0 |
| 0 to 1,999, `--sparse` | 13,086 | 36,992 | 2,961 | 0 |

At `7d6f0c8`, 5,000 seeds with `--groups` passed, and of 10,000 without it **one failed**. In seed 8399 a flipped bit turned a pack's magic into that of another
version of the format, so the file stayed for ever. Versions [now differ in two bits](../docs/formats.md), and `cargo test` runs that seed.

## Fuzzing

`cargo fuzz` needs a nightly compiler, but the coverage counters that it relies on can be switched on in a stable one,
and reading them takes 40 lines. With `scripts/fuzz 2000000 1` at `7992581`, two million cases each found nothing in
packs, topologies, keys, columns, their orders, outputs or batch files. That run was stopped before the filter and the two
wire targets, which have had only the 20,000 unguided cases of `cargo test`.

The engine's decoders came later. They had been written to panic on bad input, which a fuzzer cannot tell from a fault, so they now
refuse it and their callers panic. That took several checks which were missing: a batch's count against its bitmap, a stacked
vertex's index against its shard, a row's length against its vertex's degree, and a section's claimed size, which could ask for any
amount of memory. With three of those taken out again the unguided cases fail at once. With them, a million guided cases each found
nothing in batches of three widths, in sections or in containers (a456d14, seed 1).

## Questions about one account

`--questions` asks `vertex`, `edges --latest` and `result --top --by` through the usual storm. Rows are checked against plain lists, since the reference answers only jobs. Where times are equal many answers are right, so the check
asks whether the rows can be shared out among the vertices that were named, by Hall's theorem.

No answer was wrong. Seed 533 failed the first version of its end, which waited for `under_replicated` to be 0 and then took any machine away. A pack on another machine had rotted 20 s earlier, and nothing had read it. That is two
losses, and the cluster rightly called one result lost. The second version took away the rotten machine, but then no answer ever came from a repaired copy. So after rot the scenario now leaves the scrub a minute, and takes away any machine.

The scenarios that load real files do not all replay exactly: of twelve seeds, two took another course in one of three runs. The likely cause is that files' inodes and times travel in messages and records, whose lengths then vary.
