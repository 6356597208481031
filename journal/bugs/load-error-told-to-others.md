# Whoever submitted to another's loading snapshot was told that load's error

**State:** mended.

**How it showed.** Reported from reading the code, and confirmed by the test. A user's job that awaited the operator's load failed
with that load's error, which may have paths and a cell of a file that the user cannot read.

**Cause.** Every job that awaited a load was given the same reason.

**Fix.** A job has the load's error only if it is the loader's or has no user, or if the load was cancelled or lost its name. Any
other says that its snapshot could not be loaded.

**Test.** `crates/coordinator/src/cluster/tests/early_jobs.rs`, `only_the_loader_and_the_operator_are_told_why_an_awaited_load_failed`.
It failed with the check taken out.

**Cost.** A job that the operator submits in a user's name does not have the reason either, since that user reads it. `load` prints it.

**Attempt to break it.** Every error that is still passed on was traced to its source, and none quotes a file. But the
[warnings of a load that succeeds](warnings-shown-to-others.md) showed every user the same paths and cells.
