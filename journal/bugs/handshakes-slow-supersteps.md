# A stranger's TLS handshakes slowed every job

**State:** mended.

**How it showed.** One process sent the first message of a TLS handshake to a node's port for members, on 1,000 connections at a time. A PageRank of half a second had not ended after 25 s.

**Cause.** That port is answered on the thread that carries the supersteps' messages, so each message waited while all those handshakes were signed.

**Fix.** Accepting and handshakes go one step at a time, and the thread looks at its other sockets between steps (`crates/transport/src/turns.rs`). A thread that is busy with
other work still takes a step for each millisecond, so that members can connect to it.

**Test.** `crates/transport/src/server.rs`, `other_tasks_run_between_the_handshakes_of_strangers_who_all_speak_at_once`. Without the fix all 60 were answered in a row.
On a busy host the PageRank now takes 0.7 s without the flood, and 1.5 to 2.9 s with it.

**Cost.** A handshake takes a few more turns of the runtime. A flood can still keep the thread busy whenever it has nothing else to do.

**Attempt to break it.** Two nodes were killed during each of three floods on a node's or the leader's port. Each was back within half a second, and the next job was done.
But a busy thread [accepted too few of a crowd of members](busy-thread-accepts-few.md), which is mended.
