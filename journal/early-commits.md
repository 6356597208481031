# A job is committed when it ends

## The problem

At `37d3a4b` the unit of commit was the pass. Its outputs were stored together, and one write to the catalogue made all its jobs
done. That was simple, and it tied every job to whoever the scheduler had put beside it. Three reports had that one cause:

- A PageRank that took 14 supersteps never ended, because another user's had a tolerance below the rounding noise. Cancelling
  that job did not help, since its lane went on running.
- A user cancelled a job and removed the result that it used. After the next fault the pass could not evaluate that job's filter
  again, so a stranger's job lost its checkpoint.
- A filter failed on one node only, and its job ran on with a graph that depended on the layout. After a fault the checkpoint did
  not fit, and every node aborted.

Passes were also about to grow to 64 jobs each, and a lost machine would have cost every finished job of its passes. So the aim became a
rule: [no job's answer, checkpoint or completion depends on who shares its pass](../docs/promises.md#answers).

## The options

| option | verdict |
|---|---|
| Share passes only among one user's jobs | Not built. A night is many users' jobs, so it gives up most of the sharing, and a user can still hang their own batch |
| Keep jobs of unlike length apart | This is what `37d3a4b` did, and the first report is a job whose length it misjudged |
| End the pass when a job ends, and resume the rest from a checkpoint | Not built. It writes the whole state once for each job |
| **Store and commit each lane's answer while the pass goes on** | Chosen, in `62524e6` |

## What follows from it

**One signal does three things.** The leader tells a pass which lanes are *withdrawn*. A lane is withdrawn when its answer is
committed, when its jobs are cancelled, and when it is [taken back](pieces-and-moves.md). The nodes agree on the set at their next
barrier, stop computing those lanes, and free their answers. Until then a node keeps an answer, since new routes may call for it again.

**A checkpoint waits for the answers before it.** A pass that resumes never answers a lane that had ended before its checkpoint. If the
checkpoint were committed first and the machine then lost, that job would have no answer and no lane. Each checkpoint therefore names
the lanes that it leaves out, and is committed only when all of them are closed. Keeping the answers in the checkpoint would also
work, and would write each of them twice.

**A checkpoint holds what the filters came to,** a bit a vertex for each. A resumed pass evaluates no filter and reads no other job's result,
so nothing that a stranger removes can matter. Nodes agree that a filter has failed before the first superstep.

**Answers that wait together are stored together,** in one upload, one fsync a disk and one write of the catalogue. A pass
stops for its disks only when 16 bytes a vertex of answers are waiting, and that much is in its footprint.

## What it gains

The two nights at 5e7 edges on 4 nodes of 2 threads, `--groups 1`, at `4a5a1af`, one run each. The host was very busy, so only the ratios
mean anything. Times are each job's `ended_at`. The second figure of a pair is when the last job of its pass ended, which is when a commit
by passes would have made it done.

| | payments | rough |
|---|---|---|
| jobs, and passes | 200, 6 | 200, 6 |
| moments at which jobs were committed | 107 | 112 |
| jobs that were done over 0.1 s before their pass | 162 | 187 |
| mean time from submission to done, s | 9.7 against 12.4 | 12.7 against 17.4 |
| the whole batch, s | 23.7 | 31.5 |

The price is about 110 commits where there were 6. A build that commits by passes was not timed against it, since it breaks the rule whatever it saves.

## What the tests taught

- The first simulation with an endless job never ended. Computing takes no simulated time, so an endless pass in a group of one node
  stopped the clock, and with it the cancellation. A driver that is polled 64 times at one instant now waits 64 ms.
- The audit's first rule called a job held once its pass had run ten times as far as the job needed. That was dropped before it ran: a
  frozen replica delays a commit for seconds, which on a small graph is thousands of supersteps. The rule is now the audit's usual five minutes.

## Answers that wait for a load

A node used to keep an answer in memory until the leader had committed it, in case new routes called for it again. Nothing is committed while its snapshot is
[still loading](load-beside-the-batch.md). So an early pass stopped once 16 bytes a vertex of answers were waiting, and one that had ended kept all its memory.
We saw it only in [a rehearsal at 6e9 edges](real-size.md), where no pass started in the load's last 98 s. With little padding the load ends too soon for it to show.

A node now lets an answer go once it is stored twice, and reads it back from those copies if the routes change. The leader takes back the memory of a pass whose members have all finished.
The other way was to do this only during a load, and to fail the pass on new routes. That would have been a second path, which few tests take. The time that this saves has not been measured.
