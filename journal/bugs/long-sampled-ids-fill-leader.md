# Long sampled ids took 1.7 GiB of the leader

**State:** mended.

**How it showed.** On a graph whose ids are URLs, 110 jobs that were charged 50 MiB took the leader past 1 GiB.

**Cause.** Each job's record lists the ids that it sampled, and `job_bytes` counted 24 bytes for each however long it was.

**Fix.** What an id has beyond 24 bytes is charged when its job or piece is committed. If that would pass the user's quota, the cluster's limit or the room in the
catalogue's store, the job fails instead, and can be rerun.

**Test.** `crates/coordinator/src/cluster/tests/quotas.rs`, `long_sampled_ids_count_against_job_bytes_and_fail_the_jobs_that_have_no_room_for_them`, and `pieces.rs`,
`the_long_ids_that_pieces_have_sampled_are_charged_once_and_given_back`. The reproduction says `held`, with a peak of 547 MiB.

**Cost.** A job that was accepted can fail at its end for want of quota. Jobs that earlier builds finished are now charged in full too.

**Attempt to break it.** Nothing was found. Both tests fail if long ids are charged nothing. The changes to a job's pieces and answers were read, and
each gives back what it had charged.
