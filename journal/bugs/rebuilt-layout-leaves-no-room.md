# A job with no memory to spare can fail after a fault

**State:** open.

**How it showed.** Once, in the last check of the promises (P8, P26). A betweenness job ran in 65 MiB, the least that admitted it, where `estimate` gives 133. The leader and then a node were killed
and came back. The job failed, saying that it needed 66 MiB. With 3 MiB to spare the same case held. `rerun` does it once there is more memory.

**Cause.** Not established. The new leader had built the layout again, and one whose shards are dealt otherwise may take a little more. In the state machine, a layout with 2% more vertices on a node has this effect.

**What was tried.** Nothing: it was found after the last change to the product. A job that has run before could be tried in the room that there is, as [a pass with a checkpoint](lost-machine-costs-checkpoint.md) already is.

**Test.** `a_job_that_has_just_fitted_still_fits_the_layout_of_the_next_leader` in `crates/coordinator/src/cluster/tests/narrowing.rs`, which is expected to fail.

**Cost.** None.
