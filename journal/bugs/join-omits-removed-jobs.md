# `export --batch --join` left out the columns of removed jobs

**State:** mended.

**How it showed.** After `rm` of one job of four, the command wrote a table of the other three and exited with 0.

**Cause.** A batch's status listed the jobs that were left, and did not say that any had gone.

**Fix.** The status counts them. With `--join` the command then writes nothing and fails. Without, it exports the others and
fails, since an earlier night's table may stand under a removed job's name.

**Test.** `tests/cluster/exports.rs`, `a_batch_that_has_lost_a_job_is_not_exported_as_if_it_were_whole`. With 9fc7536 the command
succeeded.

**Cost.** A batch has a field `removed` in the API. To export the rest of such a batch with success, name its jobs.

**Attempt to break it.** Only its test was run again, after the later changes to publishing. It passes.
