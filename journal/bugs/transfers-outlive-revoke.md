# A request's body and a blob outlived a revocation

**State:** mended. **Found by** reading [the fix for links and exports](links-and-exports-outlive-revoke.md).

**How it showed.** A batch or a grant whose body was still arriving at `token revoke` was accepted. A blob that was being sent was sent to its end, however slowly it was read.

**Cause.** The token and the permit were checked only before the transfer.

**Fix.** Both readers of bodies check the token again once the body is parsed. Every blob leaves in slices, and none leaves over 100 ms after the leader last vouched for its permit.
What is already in the connection's buffers still arrives.

**Test.** `a_request_whose_body_arrives_after_its_tokens_end_is_not_carried_out` in `tests/api/grants.rs`, and `a_blob_that_is_being_sent_ends_with_its_permit` in `crates/server/src/blobs.rs`.

**Cost.** A user's slow blob asks the leader up to ten times a second, and is fetched again if the leader changes meanwhile.

**Attempt to break it.** None yet.
