# A busy node was called cut off, and one fault began twenty epochs

**State:** mended. **Found by** a run on 300 nodes, and an independent test of overload.

**How it showed.** With no fault, a filtered batch began 2 to 7 epochs. A rack that was cut off began 20 in three seconds, and five nodes that returned had five layouts built.

**Cause.** One failed probe was a verdict, though a node that is behind fails probes too. Each verdict was an event: work began again at once, and the next verdict stopped it.

**Fix.** This is part 5 of [the design](../one-connection.md), made smaller.

| rule | where, in `membership/` |
|---|---|
| A heartbeat carries the node's `lag`. A failed probe is a cut only if neither end has lagged or been late within the last timeout, and the leader hears its target. Otherwise the link is tried again | `links.rs`, `detector.rs` |
| Work waits for a busy peer however young it is, since it would only begin again on the same nodes | `patience.rs` |
| Both end after eight timeouts, so a node that is both starved and cut off still goes | the same |
| A busy node is probed by four others a second at most, and a silent one by none | `links.rs` |
| After a loss nothing starts while a heartbeat in the ring is overdue, or a probe within the ring is open | `settling.rs` |
| While links heal, the ends that sit out stay the same. The last link of a healing node used to put its working end out | `judgement.rs` |
| A layout is regrown when all that left together are back, or none has come for a timeout | `settling.rs` |

On 1,000 nodes the voters also changed 77 times in 130 s, as late nodes lost their votes and regained them. Each change sends every node a stamp, which makes more of them late.
So among many nodes, late voters are dropped together, once in a minute at that size, unless the prompt ones lack slack (`history/mod.rs`, tested in `cluster/tests/voters.rs`).

**What differs from the design.** Probes have no numbers, since a node has one in flight for each peer. The epoch still ends at the first loss: no run begins until the event is over, so there is no second.
An event waits up to three timeouts for probes, because one finds the cut and another surveys it. Returns are gathered for a whole timeout, since the five came 2 to 3 s apart, and work goes on meanwhile.
The lag is that of the sockets' thread's timers, and leaves out the queue at the port.

**Test.** `crates/coordinator/src/cluster/tests/busy.rs`, most of it on 300 nodes.

**Cost.** Work resumes up to a timeout later if one node fails while another is overdue. A true cut at a busy node is found up to 64 s later.
