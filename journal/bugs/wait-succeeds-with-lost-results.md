# A repeated `submit --key --wait` succeeded although its results were lost

**State:** mended. **Found by** an independent test of the fixes to requests.

**How it showed.** It said that all jobs were done, and exited with 0. So did `--help` to a full disk.

**Cause.** Only jobs that had failed or were cancelled counted against a wait. The parser of arguments ignores an error of its output.

**Fix.** A job whose result is lost counts too. Without `--wait` the repeat still succeeds, so that a `rerun` can follow. Help that cannot be written is an error.

**Test.** `a_job_that_has_lost_its_result_fails_the_wait` in `src/commands/batch_file.rs`, and `a_command_whose_answer_cannot_be_written_fails_unless_its_reader_has_left` in `tests/cluster/commands.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
