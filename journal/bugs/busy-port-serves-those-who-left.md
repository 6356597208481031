# Nodes that restart together do not rejoin a leader that is busy

**State:** open. **Found by** an independent test of overload.

**How it shows.** A leader with 2% of a core has 300 nodes, and 60 restart together. After 50 s, 28 had not rejoined (P32). It may be why [197 of 1,000 nodes once stayed out](../unreleased-work.md#faults-that-it-recorded-and-did-not-mend).

**Cause.** `Server::serve` in `crates/transport/src/server.rs` accepts one connection for each round of a busy thread, and more only when one authenticates. A caller that has waited 8 s hangs up and dials again.
The queue is served oldest first, so once it is that long nobody authenticates. A node's port has the same code.

**The fix to try.** Accept as many as the time since the last round allows, and drop a connection whose caller has gone before any work is done for it.

**Test.** `a_busy_thread_answers_a_member_behind_callers_who_have_gone` in that file is expected to fail.
