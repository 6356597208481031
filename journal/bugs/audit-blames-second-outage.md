# The audit took a rack's second outage for the end of its first

**State:** mended. The fault was the checker's. **Found by** CI.

**How it showed.** `audit racks` failed with 345 results that were "done, and stored on ['m2']". The same commit had passed before.

**Cause.** The stage pauses a rack, destroys the leader's rack, and kills the first rack some seconds after every copy is back. Which rack the leader is in varies. If
it is that of m1 and m4, the third fault leaves every result on m2 alone until repair reaches it, and the leader truly says so.

The checker allowed that for 30 s after a holder went. It asked whether the holder was in reach at the moment 30 s before the listing, and that moment could fall in the earlier pause.
With the racks forced into that order, three of six runs failed. Two named over 200 results, 4 s after the kill, each of which had had a copy in two racks until then.

Three more of its conditions were bounds on time that nothing promises, and the same runs came close to two:

| it asked | a sound cluster on a busy host |
|---|---|
| that repair end within 30 s | rebuilt 400 copies a second, and had 8,769 to go after 30 s |
| that the count of missing copies fall within 3 s of the listing | gave the audit no `status` for 8 s |
| that a copy be named 3 s after it reached a disk | names it when the node's whole task has ended |

**Fix.** The checker finds when the present outage began. From then on, every `status` must say that copies are missing, and the count must fall at least every 30 s.
Every holder from before the outage that is still in reach must be named. A job that was never seen with two holders must have ended before the outage.

The audit also no longer brings a rack back until every result has two holders without it. Before, the rack's return could hide a repair that never ended.

**Test.** `test_an_earlier_outage_of_the_same_holder_is_no_part_of_this_one` and its neighbours in `audit/test_excuses.py`. The three records that failed now pass, and so did three more forced runs.

**Cost.** A run that deals the racks in that order waits for the repair, which can take a minute on a busy host.

**Attempt to break it.** None yet.
