# A result that came back from machines that were given up never had its columns again

**State:** mended. **Found by** the simulation with `--away`, in about one seed of six.

**How it showed.** Two partners were given up, the snapshot was loaded again, and they returned after all. The earlier results could be read, but `--with` said that their snapshot had been removed, and `rerun` did nothing.

**Cause.** A superseded snapshot is deleted once it counts as gone, and a job that had its output was never rerun.

**Fix.** A job that is named to `rerun` runs again if its own snapshot is lost and an equal has taken its place. The refusal of `--with` says so.

**Test.** `a_rerun_gives_a_result_its_columns_again_if_they_went_with_a_superseded_snapshot` in `crates/coordinator/src/cluster/tests/reloads.rs`, and `testing/simulation/tests/simulation/away.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
