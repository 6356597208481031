# A machine that stutters is never found

**State:** open.

**How it showed.** At 9fc7536: one machine of five paused for 2 s at a time. The cluster fell from 399 supersteps a second to 5, and
`status` showed the machine as up and sound.

**Cause.** Suspected, from reading the code. Its pauses are too long for it to be measured
(`crates/coordinator/src/membership/health/watch.rs`), and too short for the failure timeout.

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_stuttering_machine_never_found.py`, which is marked as expected to fail.
