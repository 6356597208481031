# A job that ran alone shut out all others

**State:** mended.

**How it showed.** After two crashes of one node, a long job ran alone for as long as it lasted, and nothing else started.

**Cause.** Waiting for such a job held no reservation, so nothing was ever suspended for it.

**Fix.** [The rule for every wait](every-wait-ends.md). The job still runs alone, in turns with the others.

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `a_job_that_must_run_alone_takes_turns_with_the_others`, which fails on the earlier scheduler. The reproduction says `held`.

**Cost.** That of [the rule](every-wait-ends.md).

**Attempt to break it.** The reproduction was run again and says `held`. [The attempt on the rule](every-wait-ends.md) covers the rest.
