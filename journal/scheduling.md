# Scheduling: turns, lanes, and how many passes at once

*Superseded in part.* How many passes run at once, and wide passes taking turns, were replaced by [dealing](dealing.md). Users still take turns.

**Problem.** Forty users' jobs should share passes over the edges, fill each other's barrier waits and stay inside
`--memory`, and one user's hundred jobs must not bury another's one.

**The rule.** Users take turns, those with nothing running first. The user whose turn it is picks their oldest job,
and the pass fills with whatever can ride with it, one job from each user at a time. Riding is free of charge:
it does not use up a turn. Three passes compute at once, and a pass gives up its place as soon as its last
superstep ends, while its output is still being stored. If no pass has started for 3 s, a user with nothing
running gets an extra place. Memory is promised before a pass starts, on its worst case.

## How many at once

The standard night's batch (`phantom bench --no-verify`, 8 nodes × 4 threads) at 667a3ac on a quiet 32-core AMD
EPYC host, with `PASSES` and the test for wide passes in `schedule.rs` changed for each row. The rows alternated,
three times; the host was disturbed in the first round.

| passes at once | wide ones at once | seconds | summed peak RSS | median wait | slowest 1% |
|---|---|---|---|---|---|
| 1 | 1 | 33.3, 28.0, 26.2 | 4.6 GiB | 3.1 s | 25.1 s |
| **3** | **1** | 26.8, 22.3, 21.8 | **5.3 GiB** | 1.5 s | 19.9 s |
| 3 | any | 24.3, 22.5, 21.4 | 7.4 GiB | 1.6 s | 18.0 s |
| 6 | any | 22.7, 21.3, 19.8 | 9.7 GiB | 0.0 s | 16.8 s |

Overlap is worth a fifth of the night. Beyond three passes it buys 5–15% more for 1.8 times the memory, and memory
is what Phantom is for. A *wide* pass, one promised more than twice its layout's memory, sets the peak. Running
those one at a time, with narrow ones beside them, saves 28% of the peak; in the two undisturbed rounds it cost
−1% and 2% of the time. It does lengthen the slowest waits, which are the last wide passes'. Between real
machines, where barriers wait longer, more overlap may pay; that was not measured.

The same question again at 112eb73, when the night had become half as long, on an idle host of the same size (three rounds, of which
the first was disturbed):

| passes at once | wide ones at once | seconds | summed peak RSS |
|---|---|---|---|
| **3** | **1** | 14.4, 12.5, 11.0 | **3.9 GiB** |
| 4 | 1 | 14.5, 13.3, 11.4 | 4.1 GiB |
| 3 | any | 14.7, 12.9, 11.3 | 6.0 GiB |
| 5 | any | 13.5, 12.6, 10.5 | 8.0 GiB |

By then the wide passes, end to end, were nearly the whole batch, and the first of them began 1.4 s into 9.7 because three narrow
ones had taken the places. **The last free place now goes to a wide pass if one is waiting** (67e4d9c), and the table has that rule.
We did not time it alone.

## Wrong guesses

- **The extra place came after half a second.** It was meant for the rare job stuck behind long passes. But with
  forty users someone always has nothing running, and passes take seconds, so the first night ran eight at once.
- **A pass could take only half of the free room**, so that a second could always overlap it. Under a tight limit
  (`--memory 400MiB`) that cut PageRank to one lane a pass, and each pass reads all the edges. Now a pass may take
  everything, and waits for running ones to end rather than start thin.
- **Promising memory was taken to be enough.** With `--memory 400MiB` the standard night peaked at 601–669 MiB a
  node. glibc kept freed arrays in its arenas, and had an arena for each of some
  forty threads that only waited for the disk; the program's own pages, 20 MiB, were not counted at all. With
  fixed thresholds, few arenas and a trim after each run, the same night with `--memory 600MiB --checkpoint-every 8`
  peaked at 448 MiB (c169dce). That limit refused 8 betweenness jobs as needing 603 MiB, so the promises
  are cautious by about a quarter.
- **Filters read whole columns**, which no promise covered: a filter on a 1 KB property needed three copies of
  a shard of it. They now run on 2 MiB of chunks at a time. `tests/cluster/memory.rs` holds the limit through such a
  filter, constant checkpoints and a recovery.

## The coordinator's own delay

An event is handled when it arrives, and the order for the next pass does not wait for the catalogue. In the logs of
a night at dc33244, run one pass at a time for want of memory, 0.1–0.3 ms passed between one pass's end and the
next one's start.

## Left unfair

When memory holds only one of two snapshots, the one that is laid out keeps it until none of its passes is running,
and the other's users wait. Taking turns would cost a layout for each pass.
