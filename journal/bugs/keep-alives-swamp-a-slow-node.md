# A node that was behind did nothing but answer keep-alives

**State:** mended, and never released. **Found by** a night on 1,000 nodes across 152 machines, with the first shared connections.

**How it showed.** No pass with a filter got through its first columns in 150 s. A tenth of the machines had 12,000 packets a second each way, of under 100 bytes, and all others waited for those.

**Cause.** Both ends of a connection sent a keep-alive each second while a call was open. A slow node has calls open from everyone, and so got slower.

**Fix.** Only the caller pings, and never while its last ping is unanswered. Each process paces the pings that it sends, and those that it is sent, to 64 in an eighth of a timeout (`crates/transport/src/calls/pacer.rs`).
The server's answer says how long to put the next one off, and that time counts as no silence. Keep-alives no longer carry a count for each call, since work is watched where it runs.

**Test.** `a_node_has_a_bounded_rate_of_pings_however_many_wait_for_it_or_it_for`: with 1,000 peers, at most 140 packets a second, where there were 2,000.

**Cost.** A node that waits for 1,000 peers finds a dead link in up to 24 s, and not 8. The leader's heartbeats and the mesh's probes are as quick as before.
