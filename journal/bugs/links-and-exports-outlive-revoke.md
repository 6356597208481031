# Links, exports and waits outlived a revocation

**State:** mended. **Found by** the check of the promises (P58, P70), and an independent test of access.

**How it showed.** After `revoke`, a narrower grant or `token revoke`, a download link gave a closed column for an hour, and an export went on to publish it. A long poll was answered after its token's end,
and a deposed leader answered `GET /v1/quotas` for a revoked token.

**Cause.** Rights were checked only when a request began.

**Fix.** A user's link carries a permit, about which the node asks the leader at every request. The leader proves that it still leads before it answers. Each revocation voids that user's permits, and fails
the exports that would now be refused. A request that reads or waits has its token checked again before it is answered. [Transfers](transfers-outlive-revoke.md) came later.

**Test.** `a_download_link_ends_with_any_right_of_its_user_and_with_nobody_elses` and `a_wait_is_not_answered_once_its_token_is_revoked` in `tests/api/grants.rs`, and `an_export_ends_with_a_right_that_it_needs` in
`crates/coordinator/src/cluster/tests/exports.rs`. The deposed leader's quota has none.

**Cost.** Two more messages in the protocol. Each blob of a user's download takes a round trip to the leader and its store, and the download waits while there is no leader. The operator's are as before.

**Attempt to break it.** An independent test tried four kinds of revocation, and 61 honest downloads and exports under faults, and found nothing.
