# Work waits for as long as another user's load or export lasts

**State:** mended.

**How it showed.** In the state machine, a job that needs all the memory had no turn within a minute beside a load or an export that did not end.
Nor did a second user's load, with memory to spare. [The rule for every wait](every-wait-ends.md) promises that turn beside any work.

**Cause.** Only passes are suspended, and users' loads run one at a time. A user's load takes at most half of the memory and an export less, so work
that fits in the rest does not wait. By the code, exports that each last over 30 s can also overlap, by their own claims, and so keep the large job
waiting beyond the end of any one.

**Fix.** Loads and exports are suspended like passes, though only if no pass would make the room, and only once the claim has waited 50 s (`scheduler/victims.rs`,
`suspension.rs`). An export goes on from the files that it has staged, and is not given up for the lack of a client meanwhile. A load goes on from the edges that
its nodes have read, which they move to disk before they start anything else. One that got no further than before, and an export that staged nothing, get
[longer turns](turns-that-no-minute-holds.md), so they end. A second user's load starts beside the first once it has a claim. Work now ages beside a load too,
except for the jobs on that load's own preview. Publishing is untouched: a suspension only stops an attempt, as a fault does.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `a_job_gets_a_turn_beside_a_long_load`, `a_job_gets_a_turn_beside_a_long_export` and
`a_load_gets_a_turn_beside_another_users_long_load`, which were the expected failures. `yielding.rs` holds that each ends, and `crowd.rs` has them among random events.

**Cost.** A load that is suspended repeats all but its reading, and so do the jobs on its preview. The operator's then has only half of the memory, [unless that is too little](suspension-fails-load.md). There is a new order, `SpillLoad`.

**Attempt to break it.** On three real nodes of 88 MiB with slow files, a load with a batch on it and an export were each suspended for another user's job.
The batch's answers equalled the reference's, the table equalled an undisturbed export's, and no scratch or staged file was left. But the stopped load
[went on reading its slow files](stopped-load-stalls-jobs.md), and the job waited for that: 133 s in all. In the state machine [a suspension could fail the operator's load](suspension-fails-load.md),
[other users could make it take several times as long](users-delay-nightly-load.md), and [an export might never get its long turn](long-turns-cut-short.md).
