# Jobs from before grants outlived `revoke`

**State:** mended.

**Found by:** an independent test of the operator's tools.

**How it showed:** A job that a user had queued under a release without grants ran after her grant had been narrowed and revoked.

**Cause:** Its record did not say that it needs a grant, so it passed for the operator's.

**Fix:** A leader marks such a batch if its receipt shows that the user submitted it. With no receipt, the upgrade from a release
without grants marks any batch that the user could have submitted. A batch that has been through an earlier upgrade and has lost
its receipt cannot be told from the operator's.

**Test:** `a_job_from_before_grants_needs_one_unless_the_operator_is_known_to_have_submitted_it` in
`crates/coordinator/src/cluster/tests/admission.rs`. It was seen to fail before the fix.

**Cost:** A field in the batch's record. An old batch that the operator submitted for one user may come under that user's grants.

The reproduction restarts one machine of two, for which [a leader now waits](embedded-old-copy-forgets-writes.md). With `catalogue accept-loss` at that point it holds.

**Attempt to break it.** None yet.

**Why the rest stays.** 32410fc1 and every later build mark such a batch at the first upgrade. So only a catalogue that an unreleased build before that upgraded is left, and there the batch's record has the same bytes as one
that the operator submitted for that user. Putting all of those under grants would fail the reruns of every night that the operator submits with `user`.
