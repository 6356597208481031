# A load that had been stopped held up all later work on its nodes

**State:** mended.

**How it showed.** While each read of S3 took 20 s, a job of 0.2 s took over a minute once a load was cancelled. A load from a slow disk
that was suspended for a job read on for 80 s, and the job waited for that. A change of leader did the same.

**Cause.** A run starts only when those that were stopped have freed their memory. A load noticed its stop only after up to 1,024 tasks,
and never during a read.

**Fix.** A round starts no task once nobody waits for it, so a later attempt still has the edges that were read. A task that is under way
has 2 s, after which its reads fail, and one of S3 is broken off. That error is told to no other node. Nothing can break off a read from a
mount that hangs, so a stopped load is waited for for 20 s at most.

**Test.** `crates/bsp/tests/rounds.rs`, `a_round_that_nobody_waits_for_starts_no_further_task`, and `tests/cluster/input.rs`,
`a_load_that_is_stopped_gives_up_its_read_of_s3_and_holds_up_no_job`, and
`a_stopped_load_that_hangs_is_waited_for_only_once_and_not_for_ever` in `crates/node/src/running.rs`. All three failed without the fix. The job above now takes 2.3 s.

**Cost.** A node whose read was broken off reads all of its edges again. A load that hangs keeps its memory and its threads until the
mount answers, so work that needs those is stopped at the limit, or waits.

**Attempt to break it.** A node was killed in the middle of six loads of Parquet, CSV and gzip, while reads of S3 took 1 s or 5 s, so within the 2 s and beyond
them. Each snapshot had the counts and the PageRank of an undisturbed one. With a real FUSE mount that stopped answering, the first job after a load's
cancellation took 20 s, and the next no longer than usual. But a third such load [took the nodes' last driver](hung-loads-take-every-driver.md).
