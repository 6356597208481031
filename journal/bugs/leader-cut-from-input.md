# A leader that alone is cut off from S3 or a shared folder fails loads and exports

**State:** open.

**How it showed.** Beside [the same fault of a node](node-cut-from-s3-for-good.md) (P28). With a coordinator that had never reached S3, and nodes that could, a load failed after 4 s and an
export after 16 s. One that has reached it before waits two and five minutes. The error names the endpoint, and nothing is lost.

**Cause.** The leader itself lists and surveys a load's input, and prepares and publishes an export's folders.

**What was tried.** Two mends were weighed, and neither was built. The leader could offer the lead when it cannot reach a store. But a user could then depose leader after leader by naming
one that nobody reaches, unless a standby first proves that it does, and a lone coordinator would gain nothing. Or a node could do these steps for it. That suits the survey, but publishing
is safe only because the one process that does it proves between two steps that it still leads.

**Test.** `tests/known_issues/test_leader_cut_from_input.py`, which is expected to fail.

**Cost.** None.
