# Frames that arrived twice spoilt the results of done jobs

**State:** mended.

**How it showed.** In the check of the promises (P11, P39). TLS was off, and a middlebox delivered pieces of the connections between nodes twice, which TCP itself never does. Jobs were `done`
whose parts did not match their shards, and a node panicked on a column of the wrong kind. No wrong table was seen, but only because the blobs differed in shape.

**Cause.** The frames of calls and sessions had a checksum but no number. After a repeat, each answer on that connection belonged to the call before.

**Fix.** Each direction of a connection counts its frames, and mixes the count into their checksums (`Sequence` in `crates/transport/src/frame.rs`). A repeat then ends the connection, as a flipped bit does.

**Test.** `a_message_that_arrives_twice_is_not_taken_for_the_next` in `crates/transport/src/calls/tests.rs` and `a_message_that_arrives_twice_ends_the_session` in `session.rs`, which fail without the count.

**Cost.** It is part of version 9 of the protocol. No frame is longer.

**Attempt to break it.** It held. The case with more repeats, which had failed in both of its runs, was run on a release build of `8bf3f83e` with those two seeds and a third. In all, 137 batches ran while 26,186 pieces
arrived twice: every result could be read and was right, and no process panicked. [The whole check](../promise-checks.md#the-checks-of-ee368ef7-and-8bf3f83e) then found nothing but known issues.
Reading found no way to put the two counts out of step. Whatever cancels a read or write of a numbered frame drops its connection. Neither end counts a keep-alive, or a message that its sender refuses as too long.
A connection is wrapped anew only before its first numbered frame, and a pooled one keeps its counts. The links of the mesh have no such count, but number their bundles and ignore repeated credits and barriers.
Not tried: repeats under TLS, or on the connections to clients, etcd and S3, which do not use these frames.
