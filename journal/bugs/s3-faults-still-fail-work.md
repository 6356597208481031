# Machines that lost S3 one after another failed a load or an export

**State:** mended. **Found by** reading, after [an earlier mend](node-cut-from-s3-for-good.md).

**Cause.** A load changed its readers at most twice after slow failures, lest half of the cluster wait in turn for a store that is down. So a third machine failed it, however well the others read (P28).
And a node that S3 had never served took a cut of 10 to 20 s for a wrong endpoint, which counts against an export as its user's mistake (P46).

**Fix.** That limit does not hold if the store has served another node that had something new to read. A node takes any outage during an export for one that may pass, since the folder has been prepared by then.
A leader or a client that S3 has never served still cannot tell a cut from a wrong endpoint. It says so within seconds, before anything is accepted.

**Test.** `machines_that_slowly_lose_the_input_in_turn_are_all_left_out_while_the_others_read_it`. The export has no test of its own.

**Cost.** An export fails only after five minutes if the leader has the right endpoint and every node a wrong one.

**Attempt to break it.** An independent test dropped and cut requests and replies. The values were right, and two multipart uploads were left open.
