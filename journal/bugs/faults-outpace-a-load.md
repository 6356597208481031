# A load may never end while machines keep restarting

**State:** narrowed. A load still needs one stretch of about a third of its usual time in which no machine fails.

**How it showed.** Six machines of two nodes loaded `--model rough --edges 6e7 --pad-bytes 400`. Every half of the load's usual time, the next machine was killed and started again.
A load of 14 s had not ended after 85 s and 10 restarts. The host had several times as much work as cores.

**Cause.** A restart ends the attempt, and [the next keeps what was read, placed and stored](../carried-rows.md). Two stretches cannot be resumed. Up to the end of the search is about 45% of a usual load.
From there to the stored topology is about 30%, and then a sync. That waited 3 s of 15 on a disk to which both repair and the attempt were copying a third of the vertex table, for a machine that was back within a second.

**Mend.** From its second loss on, a load replaces lost copies only after all else is stored, and repair leaves them to it. From its fourth it gives up a search that has not ended.
One loss changes nothing, since copying beside the rest is then quickest. The price of the fourth is a snapshot that is not placed, on which a night takes up to twice as long.

With 3e7 edges on four cores of an overloaded host, in turn, in multiples of the usual time. A run was stopped at six.

| a restart every | before | after |
|---|---|---|
| half | 1.7, 1.6 | 1.5, 2.9 |
| third | never, never, never | 4.1, 2.1, 3.3 |

The first of each is of a debug build. The two steps were not timed apart, but every run at a third had more than four restarts, and the one log that was read ended without a search.
The first case, with 6e7 edges, ended in 1.6, 1.7 and 1.9. It also ended in the one run before the mend, so a half was always near the edge.

**Not built.** Waiting for the machine to come back spends the very time that is short, and delays every real loss. Keeping packed shards would shorten the second stretch, but needs shards that stay with their nodes when the ring changes.

**Test.** `a_load_that_keeps_losing_nodes_replaces_its_copies_last_and_then_gives_up_its_search`. For what is left, `tests/sandboxed/test_faults_outpace_a_load.py` is expected to fail.
