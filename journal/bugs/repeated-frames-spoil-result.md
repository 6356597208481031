# Frames that arrived twice spoilt the results of done jobs

**State:** mended.

**How it showed.** In the check of the promises (P11, P39). TLS was off, and a middlebox delivered pieces of the connections between nodes twice, which TCP itself never does. Jobs were `done`
whose parts did not match their shards, and a node panicked on a column of the wrong kind. No wrong table was seen, but only because the blobs differed in shape.

**Cause.** The frames of calls and sessions had a checksum but no number. After a repeat, each answer on that connection belonged to the call before.

**Fix.** Each direction of a connection counts its frames, and mixes the count into their checksums (`Sequence` in `crates/transport/src/frame.rs`). A repeat then ends the connection, as a flipped bit does.

**Test.** `a_message_that_arrives_twice_is_not_taken_for_the_next` in `crates/transport/src/rpc.rs` and `a_message_that_arrives_twice_ends_the_session` in `session.rs`, which fail without the count.

**Cost.** It is part of version 9 of the protocol. No frame is longer.
