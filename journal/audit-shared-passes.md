# Auditing shared passes, pieces, and batches that do not wait for their load

The engine, the scheduler, the barrier and the load were largely rewritten after 37d3a4b. An independent audit listed the promises
afresh, read the new ways to a commit, checked every change to an existing fault test, and ran real processes under faults.
[fault-tolerance.md](../docs/fault-tolerance.md#the-audit-of-4f8aab0) has the commands and the counts. The host was overloaded throughout.

## What the audit lacked

It covered pieces, moves and endless companions, but no batch that is submitted during its load. It now has a user who does that
(`--habits early`), seven faults that are aimed at such a load, and the rule `no_job_is_done_before_its_snapshot_is_loaded`.

The first version passed and proved little: in 20 such batches, no job was seen to run before its load ended. So the verdict now counts that.

| what was tried | faults that struck after a job had started |
|---|---|
| rows of 4 KB, and one machine's link capped at 100 Mbit/s | 1 of 13 |
| a user with nothing else running, a filter on a narrow column, and 60 Mbit/s | 0 of 8 |
| the same, with `--memory` of 8 GiB instead of 1 | 4 of 8 |

Our wrong guess was that the window was too short. It was over 2 s long, but a load is promised 1 GiB and more, so under that limit no job had any memory.

## What it found

None of these gave a wrong answer. Each mend has a test that was seen to fail without it.

| seen | cause | mend |
|---|---|---|
| Honest jobs waited for over five minutes, beside a user with 42 endless passes in groups of one node | A user with one endless job of her own counted as busy, and so never had another slot. Also, passes on different nodes were summed against the limit of twelve | The limit is per node. A user whose passes are all over a minute old is not busy beside one who has more than twice as many |
| Nights that asked for 2, 3 and 5 groups reported 3 to 6 | A pass could be moved into another batch's groups, and the report counted groups that were formed later | A move keeps to the batch's own division. The report counts no more groups than were planned when a pass began |
| A coordinator took 1,051 MiB, where the audit allows 1,024 | 31 jobs with filters of 1 MB shared one pass, whose order is encoded once for each node | A pass takes jobs only up to 16 MiB in all its orders. The same seed then peaked at 593 MiB |
| `stored_on` named one machine, 1 s after the other was evicted | The time to reconnect ran from when the others began to work around it | It runs from the end of the session |
| Simulation seed 30064 with `--restless` never had two durable copies again | A pack was numbered when its draft was opened. A dead copy that had rotted lay in a higher pack than the live one, and would have hidden it after a restart. No scrub reads dead copies | A draft that has been overtaken is numbered again when it is published |

Two breaches were the audit's own. It submitted an early batch again after removing its snapshot, and it asked for `full-records` of 4 KB rows
in 64 MiB. Both were refused as documented.

**Not mended then;** [the cause](false-cuts.md) was found later. In one run at 9e86024 a node of one thread did not answer its peers in time, twice, and sat out as `down` for 3.1 and 0.9 s.
Once it was running for a tenth of the time, on a host with 1,157 runnable threads. Once a stranger held idle connections to its machine while it
evaluated filters of 1 MB. We suspected that members' new connections then queue behind the stranger's. But it happened a third time with no
stranger, under endless jobs on 18 nodes, where sound machines were also called slow eight times. The overloaded host may be the whole cause, and we have not
shown that either. The audit's probes time out after 1.5 s, and the default's after 4.

## The tests that were changed

| test | verdict |
|---|---|
| A flipped bit in a pack's version | Sound, with twice the cases. Such a pack is now deleted only if its table passes this format's checksum, and no version will have even parity |
| The exchange's fault tests wait until every host listens | Sound. A real node listens before it joins, and the seed, the faults and the assertions are the same |
| The reservation of a pass | **Weaker, and restored.** One of the seven layouts was given a terabyte to spare, which made the check empty there. A pass now gets only what it declares that it can use |
| `sharing.rs` in place of `stages.rs` | **Weaker, and restored.** It had lost the tiny and the empty subgraphs, resumed from every seventh superstep instead of every third, and no longer checked that nothing runs twice |
| A sweep over damping has 30 iterations, not 31 | Sound. It still lies at the most steps of the narrow format, which is now 30 |
| Every checkpoint resumes | **Weaker for components, and left so.** They may now go 20 supersteps without a checkpoint, whatever `--checkpoint-every` says |
| The scheduler's tests | Its policy was replaced. Batches must be larger to form as many groups, and the tests of wide passes went with that rule. No assertion about a fault is weaker |
| The simulation | Old seeds draw the same faults. A rerun may no longer be refused. A job may fail because one that it uses met a bad disk, as documented |
| A lost machine interrupts only its own group | It allows one restart for each of a job's `moves`, which it must |

With only the memory that a coordinator grants, 40 jobs of components took 104 supersteps where one took 50. The test that
holds this below twice as many still grants more, and now says so.
