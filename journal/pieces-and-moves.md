# Pieces that are added up once, and passes that move

## The problem

On 16 real machines at `37d3a4b`, most of a rough night had ended by second 38, and one machine then ran one betweenness pass until
second 85 or 92. Nothing could split that pass or move it. This entry is about the means to do both, which must be right through
any fault. When to use them is the scheduler's choice.

## Adding up once

Betweenness is a sum over sources, and a sum is not idempotent. Attempts are repeated after faults and run twice while the leader hedges,
so some sources will be computed twice. They must be counted once.

| option | verdict |
|---|---|
| Groups pull sources from a queue, and add into one running total | Not built. The total is a stored object that changes, against the rule that a name always means the same bytes. Each addition needs its own commit and its own record of which sources are in |
| Readers add up the pieces at each download | Not built. Every reader, export and `uses` would have to know of pieces, and a result would take as many times the disk |
| Fold each piece into the last sum as it arrives | Not built. It keeps fewer outputs at once, but writes twice as many and makes the commits wait for each other |
| **Each piece is an ordinary job with an output of its own. One last run adds them up** | Chosen, in `0658347` |

A piece is a *share*, every `count`-th source from the `index`-th. The leader never needs to know the sources, which matters because samples and
`sources_where` are known only on the nodes. The only way to make pieces is to replace one by shares that partition it, and a piece has
one place for an output in its job's record. So "once" is a property of that record, and no protocol has to keep it. A piece is queued,
shared, checkpointed, resumed and committed by the code that does so for any job. A piece whose output is out of reach is computed again.

The order of the sources must not depend on the layout, and all pieces must have read the same results. If a used result is computed
again meanwhile, the job starts afresh.

The sum needs no layout: each node adds the parts on its own disk, a shard at a time, in 64 bits. No term is negative, so the error is that of
the worst piece and one more rounding.

One job of 256 samples on rough at 5e7 edges (3,125,000 rows), 4 nodes of 2 threads, at `4a5a1af`, on a very busy host. The sum is timed from
the leader's log to the job's `ended_at`.

| `--groups` | pieces | the job, s | its sum, s |
|---|---|---|---|
| 1, two runs | 6, 8 | 16.8, 9.1 | 0.15, 0.09 |
| 4, two runs | 16, 16 | 17.4, 6.9 | 0.16, 0.14 |

The sum is 1 to 2% of the job. The real price is that each piece stores an output of the job's full size, so a job has at most 64.

## Moving

A move is a fault that the leader chooses. It asks for a checkpoint, stops the attempt when that is committed, and the pass waits like any other
that was interrupted. Checkpoints are stored by shard, so any group can resume them. Sending state straight from group to group would spare a
write, and was not built: it is a second path with failures of its own.

Checkpoints are saved a few shards at a time, and a member gives one up if its routes change in the middle. Asking again at each
reroute is not enough. One member may begin its save after the second request and another before it, and then they never again want one at the same
barrier. So the leader asks once a second until a checkpoint is committed.

## Taking lanes back

The first version could take lanes only from a pass that had no checkpoint, since a job must never lose one. That left out just the long passes.

| option | verdict |
|---|---|
| The program reports which lanes it has not begun, and only those can leave | Not built. Each algorithm must say so, each checkpoint must record it, and it does nothing for lanes that advance together |
| **The lanes become a second pass, which resumes from the same checkpoint with the other lanes withdrawn** | Chosen, in `57d6fc7`. It took 20 lines of the leader, and nothing on the nodes |

The checkpoint is deleted when neither pass has it. A new leader gives a job to the newest pass that lists it.

## A lost machine when memory is tight

A checkpoint resumes only at its own width. The scheduler offered an interrupted pass to the least busy group first, and if it did not fit there, it
concluded that groups were too small and dissolved them all. With groups of 2, 3 and 3 nodes, one lost machine thus cost every group its layout.
Since `4a5a1af` a pass goes to a group that it fits in, if there is one.

The rough night at 5e7 edges on 16 nodes of one thread, `--memory 330MiB --groups 4`, at `4a5a1af`. A node of the oldest running pass was killed
once half of the healthy night's processor time had been used. The host had about three runnable threads a core, so these times are rough.

| round | healthy, s | one killed, s | ratio | processor time, s | jobs restarted | the group's three survivors |
|---|---|---|---|---|---|---|
| 1 | 39.9 | 52.2 | 1.31 | 147 against 180 | 1 | computed no pass |
| 2 | 36.2 | 42.9 | 1.19 | 159 against 166 | 1 | joined another group |

Little work is lost, because jobs are [committed as they end](early-commits.md). What costs time is that the survivors cannot hold the graph alone.
Three groups that do half of four groups' night make it 1.17 times as long.

## Testing what rarely pays

On the small graphs of a test the scheduler hardly ever splits or moves anything. So a leader can be made *restless*, and then does both at
random. The simulation and the audit both run under one. The results are in
[the last section](#the-runs).

The simulation's check was wrong in one place. With two machines and one bad disk a job may fail, and then so does any job that uses its result.
The check excused only the first, and seeds 27 and 39 of `--uses` were the first to show it. It now also excuses a job that names such a
job as the cause, and nothing else.

## The runs

Since jobs are [split and moved](../docs/recovery.md#jobs-pieces-and-moves), 6,600 runs of the simulation have passed, with 42,908 faults and 181,041 answers checked:
3,000 just after `4a5a1af`, 3,000 at `6a47cf2` and 600 at `556116b`. In 2,850 of them the leaders were restless.

| under restless leaders | the simulation | the audit of `6a47cf2` |
|---|---|---|
| faults | 18,559 | 32 |
| answers that were added up from pieces | 11,273 | 301 |
| of those, with a piece that resumed from a checkpoint | 4,503 | 109 |
| answers of jobs that were moved or taken back | 24,754 | 1,443 |
| ended beside an endless job | 2,522 batches | 48 jobs |

That audit kept all 28 rules. Its flags were these:

```sh
python3 -m audit run --out DIR --seed 2 --faults 34 --kinds machines,power,groups_and_power,kill_under_groups --restless \
    --habits groups,chains,exports,sums,companions --string-ids --large-edges 300000 --memory-mib 128
```

With the [planted bug](../audit/README.md#would-it-notice) that adds a source twice, 17 of 20 seeds of the simulation fail, and a short audit finds 15 wrong answers.
