# A pass that does not save keeps others waiting for minutes

**State:** open.

**How it showed.** In the state machine, a job had no turn within a minute beside a pass that never answered the request for a checkpoint, as a pass
in one long superstep does not. A pass that had saved in time at each of 24 suspensions was not stopped after two minutes either: it had 34 hours.

**Cause.** A pass has two minutes to save, and that doubled with every suspension. Meanwhile nothing starts but an express or a more urgent claim.

**What was tried.** The time now doubles only when the pass has been stopped without having saved. The two minutes stay, and so does that doubling:
a pass that is always stopped before it can save would never end.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `a_job_gets_a_turn_beside_a_pass_that_does_not_save`, which is expected to fail.
`a_pass_that_has_always_saved_in_time_gets_no_longer_for_that_than_any_other` failed without the mend, and `a_pass_that_never_saves_ends_all_the_same`
holds the other side.

**Cost.** None known.
