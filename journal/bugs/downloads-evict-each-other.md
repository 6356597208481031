# Many downloads at once from small nodes failed each other

**State:** mended. **Found by** an independent test of overload.

**How it showed.** Forty users downloaded their batches from eight nodes of 256 MiB, with no fault. Fourteen failed with "no holder of a part answered", and each dialled 2,179 times, against 41 alone.

**Cause.** A node's HTTP port holds one user's connection for each 4 MiB of `--memory`. At that limit it closed another at once, even in the middle of an answer. That client dialled again, which closed a third.
A client kept eight connections to each holder whatever happened, closed one for each hedge, and gave a blob three tries in 200 ms.

**Fix.**

- A newcomer replaces an idle connection, or waits (`crates/server/src/places.rs`). A connection is idle once all of its answer has left the process. Only a user who holds more than her share can lose an answer.
- A full port says so in a header. The client then fetches one blob at a time from it, and hedges later (`crates/client/src/turns.rs`). It doubles that after 16 calm answers.
- Hedges share [a budget](lateness-adds-handshakes.md). A holder that closes connections is asked again for half a minute, with pauses that grow. So do the pauses of a request to the leader.

None of the forty fails now, and each dials about 150 times.

**Tests.** `a_user_who_finds_the_port_full_costs_no_other_an_answer` and the next in `crates/server/src/listen.rs`, those of the two files above, and `a_holder_that_keeps_closing_connections_is_waited_for…`.

**Cost.** A download whose holders all accept connections and close them fails half a minute later. After an election of more than 16 s, a command may notice the new leader 1.6 s late.
