# Forming a pass walked a job's sources once for each job that might join it

**State:** mended.

**How it showed.** Three searches of 2.9 million sources ahead of a thousand small ones made one round so long that the leader was deposed.

**Cause.** Whether jobs can share a pass, and its footprint, were worked out by walking and comparing their sources.

**Fix.** A `SourceList` knows its size and a keyed 128-bit digest from when it is parsed, so it is measured and compared in constant time.
The keys are random and never leave the process.

**Test.** `crates/coordinator/src/cluster/tests/sources.rs`, `a_jobs_sources_are_not_read_again_for_each_job_that_might_join_it`, which counts the reads of a list. It failed
when one of the walks was put back. The reproduction says `held`.

**Cost.** Parsing a list hashes it twice.

**Attempt to break it.** The reproduction was run again: no leader was deposed, and a job of 0.1 s took up to 2 s on a busy host.
[Batches of several large jobs](split-job-deposes-leaders.md) found nothing either.
