# A waiting client took another batch's results for its own

**State:** mended.

**How it showed.** In the check of the promises (P5, P20, P43, P46). `submit --out` and `export --batch` were paused while they waited for a PageRank. A term was abandoned, or the cluster was
made anew, and a search got the same ids. Both commands then succeeded with its table.

**Cause.** Ids were given out again, and clients matched by id alone.

**Fix.** After `--abandon-term`, ids go on from the clock. For a cluster made anew, whoever follows a batch compares its time of submission with each answer, and again after asking
for a manifest or rows. A request for an export names it, and the leader refuses if it differs. Python compares it before each command.

**Test.** `a_wait_does_not_take_another_batch_with_the_same_ids_for_its_own` in `crates/client/tests/failures.rs`, `the_ids_of_an_abandoned_term_are_not_given_out_again` in
`crates/coordinator/src/cluster/tests/history.rs`, and `python/tests/test_identity.py`.

**Cost.** One more request for each download and each of Python's commands on a job, and for each round of an export. Ids have about twelve digits after `--abandon-term`.

**Attempt to break it.** An export that was being requested while the cluster was made anew wrote the other job's table, and only then failed. That is why its request now names the time
(`a_job_is_not_exported_in_the_place_of_another_that_had_its_id`). After `--abandon-term`, `jobs`, `report`, `result`, `export` and Python took the large ids. Python's methods
on a removed job or batch raise `NotFound` as before, and no batch is empty.
