# Rot in a keeper's tail is never noticed, and voids the writes after it

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** On two machines, a bit flips in the tail of the one without the coordinator. A later job is `done`. When the coordinator's machine is lost, its successor stops, and the job's record is gone.

**Cause.** Nothing scrubs a tail, and reading it ends at the first damaged note, though later ones were appended behind that.

**Fix.** A node reads its last base and the notes since, apart from the scrub of its packs. If any is damaged, short or missing, it begins a new file and tells the leader. That sends a new base at once, and counts the keeper for no write until it has it. An unreadable file that the base stands for no longer ends a recall.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_batch_that_is_taken_after_a_tail_has_rotted_outlives_the_coordinators_machine`, and the unit tests of `storage/src/tail/scrub.rs` and of the keepers.

**Cost.** One more kind of report. A keeper reads its tail at 8 MiB/s, with 20 s between rounds. Rot within one round of the loss of the only other machine is still not mended.

**Attempt to break it.** None yet.
