# The leader spun for ever over a pass that did not fit where it was moved to

**State:** mended.

**How it showed.** Seed 1744 of a fuzzer of the state machine never returned, under `--restless`.

**Cause.** Resuming at the destination gave the decision to enlarge the groups. That left the pass its destination, so the same decision
was made again without end.

**Fix.** The destination is used only if the pass resumes there at once. Otherwise it is placed like any other.

**Test.** `crates/coordinator/src/cluster/tests/moves.rs`, `a_pass_that_does_not_fit_at_its_destination_goes_on_elsewhere`. Without the fix it never ends. Seed 1744 now returns.

**Cost.** None known.

**Attempt to break it.** Some 570 further seeds of that fuzzer, with [suspensions among the faults](every-wait-ends.md), all returned.
