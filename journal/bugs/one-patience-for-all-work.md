# All the work on a silent node waits for it equally long

**State:** mended. **Found by** two independent tests of faults.

**How it showed.** It cost only time, in both directions.

| beside | what happens |
|---|---|
| three jobs that have just begun | A pause of 12 s restarts a PageRank that has 70 s unsaved. Alone, it is only delayed |
| another snapshot's job with 70 s unsaved | A job that saves every 100 supersteps stands still for 41 s after a cut, where it would take 17 |
| a load that has run for a minute | Such a job had made no step 45 s after a cut. The wait has no bound, since it follows the other work's age |

**Cause.** `stake_in` in `crates/coordinator/src/cluster/patience.rs` gave a node one price: the mean of its passes' unsaved times, or a load's if that was more. All attempts were then kept or stopped together.

**Fix.** A node is given up when the *dearest* attempt has paid its price. From the moment that it is out of the ring, each of the others is stopped when it has paid its own.
The layout of a pass that is stopped is *set aside*: it stays for the passes that wait, and takes no other until the node is back. The scheduler does not see it, and builds one without the node.

**Rejected.** Stopping attempts one by one before the failure timeout too. In a short night all are stopped within a second or two of each other, and the first would have a whole layout built where a spare could have taken the one seat.
Stopping them when a peer first reports silence: the node is still in the ring then, and they would begin again on it.

**Test.** `crates/coordinator/src/cluster/tests/stakes.rs`.

**Cost.** Two layouts may stand for a while. If the second does not fit, short work still waits. A short night goes on without a silent machine at a quarter of its oldest pass's price and not of the mean, which by reckoning is under a second later.
