# Work waits for as long as another user's load or export lasts

**State:** open.

**How it showed.** In the state machine, a job that needs all the memory had no turn within a minute beside a load or an export that did not end.
Nor did a second user's load, with memory to spare. [The rule for every wait](every-wait-ends.md) promises that turn beside any work.

**Cause.** Only passes are suspended, and users' loads run one at a time. A user's load takes at most half of the memory and an export less, so work
that fits in the rest does not wait. By the code, exports that each last over 30 s can also overlap, by their own claims, and so keep the large job
waiting beyond the end of any one.

**What was tried.** No mend was written. A load cannot be asked to save as a pass can, so stopping it in turns might never let it end. Holding back
later exports for the job was considered and dropped: one export to a hung mount would then stop all the others.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `a_job_gets_a_turn_beside_a_long_load`, `a_job_gets_a_turn_beside_a_long_export` and
`a_load_gets_a_turn_beside_another_users_long_load`, which are expected to fail.

**Cost.** Only time. The operator can cancel a load.
