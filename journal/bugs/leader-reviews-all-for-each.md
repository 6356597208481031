# The leader looked at all nodes for each node's report

**State:** mended on the state machine, and not yet run on many machines. **Found by** a run on 1,000 nodes across machines.

**How it showed.** The leader's one thread was 82% busy while 25 passes committed in a minute. It then stood for 15 and 35 s, the nodes dropped their sessions, and 903 failed. The standby went the same way.

**Cause.** Each report was an event, and several kinds had everything reviewed. So whatever all nodes say at once cost N², and the sessions' tasks, which did that work, sent no heartbeats meanwhile.

| each | had this done | now |
|---|---|---|
| failure | a review of the voters, and a judgement of all nodes | once for all that fail together, and a judgement for each group whose work is stopped |
| greeting | the same, and a round of the scheduler | once for all that call together |
| answer to a stamp | a sort of all ballots, and often a review of the voters | a tally by stamp, and one review |
| listing of a disk | every commit that was held was tried again, over all its shards | once for all |

By reading, the last is what followed the ends of passes. The profile does not prove that.

**Fix.** A session only posts what it brings (`Leadership::post`). One task takes in all that has come as one event (`cluster/mail.rs`), and any other event does so first. Arrivals only mark reviews as due.
So a leader that falls behind has larger batches, and does less for each report. The keepers' few reports are still events of their own.

**Test.** `crates/coordinator/src/cluster/tests/mail.rs` counts the reviews on 1,000 nodes in 25 groups.

**What is left.** A greeting still looks for its name and address among all nodes. One that replaces a session which has not ended still has the nodes judged.
