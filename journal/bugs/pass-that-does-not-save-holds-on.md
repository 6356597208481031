# A pass that does not save keeps others waiting for minutes

**State:** mended.

**How it showed.** In the state machine, a job had no turn within a minute beside a pass that never answered the request for a checkpoint, as a pass
in one long superstep does not. A pass that had saved in time at each of 24 suspensions was not stopped after two minutes either: it had 34 hours.

**Cause.** A pass has two minutes to save, and that doubled with every suspension. Meanwhile nothing starts but an express or a more urgent claim.

**Fix.** A pass now says when it begins to store a checkpoint. One that does, or stores its outputs, or keeps its cores busy in one superstep and has earlier ones
to save, is taking the time to save that the promise allows, and has the two minutes. Any other is stopped once it has had 8 s to answer and the claim is late.
While a claim waits for a slow pass, other work that fits starts. A pass that is stopped with nothing saved gets [longer turns](turns-that-no-minute-holds.md).

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `a_job_gets_a_turn_beside_a_pass_that_does_not_save`, which was the expected failure, and in `yielding.rs`
`a_pass_that_is_storing_its_checkpoint_is_waited_for_and_what_fits_starts_meanwhile` and `a_pass_in_a_long_superstep_is_waited_for_unless_its_cores_are_idle`.
`a_pass_that_never_saves_ends_all_the_same` holds the other side.

**Cost.** A pass whose first superstep of a turn outlasts a claim loses that superstep, until its turns have grown. There is a new event, `Saving`.

**Attempt to break it.** Two faults were found in the state machine, and are [mended](long-turns-cut-short.md). A pass that passed one barrier after the request, as the engine
may, was stopped just before it saved. And a pass in the first superstep of its turn was stopped again and again, even for claims that were late anyway.
