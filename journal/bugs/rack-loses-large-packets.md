# A rack whose link lost large packets stopped all work for five minutes

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Packets over 1,400 bytes were dropped on the way into one of two racks. A load that takes a second took 286 s, and a job 257 s.

**Cause.** A large order blocked the leader's connection to each of those nodes, whose heartbeats still arrived. Work waited for them and met no fault, so nobody was probed. After 28 s the nodes ended their sessions,
joined again, and were given the same work. Only their doubling quarantines ended that, once all overlapped.

**Fix.** A node that joins again without a restart is probed from another machine, in another rack if there is one. If the probe fails it is that node which sits out, even if its rack is the larger.
The load now takes 50 s, and the job 36 s.

**Test.** `a_rack_whose_sessions_broke_under_work_is_probed_and_sits_out_although_it_is_the_larger` in `crates/coordinator/src/cluster/tests/setbacks.rs`.

**Cost.** One probe for each reconnection. The first 28 s are still lost, and work may lose 8 s more whenever such a node reconnects.

**Attempt to break it.** None yet by anyone else.
