# On one host a long job starved another user of its batch

**State:** mended.

**How it showed.** A job of half a second never started beside another user's long one, with slots and memory free.

**Cause.** `is_extravagant` holds a pass back while its batch keeps the cores busy, and had no limit in time.

**Fix.** [The rule for every wait](every-wait-ends.md). A job with a claim is never extravagant.

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `a_long_job_does_not_starve_another_user_of_its_batch_on_one_host`, which fails on the earlier scheduler. The reproduction says `held`.

**Cost.** That of [the rule](every-wait-ends.md).

**Attempt to break it.** The reproduction was run again and says `held`. A variant broke the fix: while the other user's short jobs of the same batch
kept starting, the job never got a claim. [That is mended](batch-users-wait-in-line.md).
