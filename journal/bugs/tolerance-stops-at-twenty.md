# PageRank with a tolerance stopped at twenty iterations, in silence

**State:** mended.

**How it showed.** A job that gave only a `tolerance` of 1e-9 ended `done` after 20 iterations, with ranks 3% off. `phantom verify` agreed with it.

**Cause.** `iterations` had one default, 20, in the algorithm and in the reference. Nothing recorded why a job had stopped.

**Fix.** With a `tolerance` the default is 1,000, in both. An answer says whether it `converged`, which is in the job's report and its status.
`submit --wait` and `--out` warn of each job that did not, and so does waiting in Python. The catalogue keeps a job as it was submitted, so one that an earlier
build queued runs with the new default; its checkpoint is refused, as after any upgrade. A job that an earlier build finished keeps its result, and has no `converged`.

**Test.** `crates/algorithms/tests/passes/structure.rs`, `a_tolerance_alone_has_a_thousand_iterations_to_be_reached_in`, and `tests/cluster/commands.rs`,
`a_job_that_misses_its_tolerance_is_warned_of_and_its_report_says_so`, which fails against 9fc7536 for want of the warning. The reproduction says `held`.

**Cost.** Such jobs run for longer. An answer has a new field, in the protocol and the catalogue, and the benchmarks' archives of answers are computed again.

**Attempt to break it.** Nothing was found. One batch had tolerances that are met at once, late or never, `iterations` of 0, 20 and null, sources, an
empty graph and two identical jobs. Each job's `converged` was as expected, and exactly the three that ran out of iterations were warned of.
