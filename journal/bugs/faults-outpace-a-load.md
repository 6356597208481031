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

**A further attempt.** With 1e7 edges and a restart every 0.9 s, a seventh of the usual time, an attempt has 0.65 s to work. After all that is saved it needs 2.3: 0.4 to read the lost splits, 0.2 to register and rank, 0.4 to probe,
0.6 to shuffle, 0.4 to pack and 0.2 to store. So even saving after every phase would barely do, and every phase would need a second copy of each node's state.

A smaller group is struck less often, so a trial build gave a load, from its sixth loss on, only the machines that had restarted last, and skipped the probe. Six nodes shared four busy cores, and a run was stopped at eight times the usual time.

| machines | restarted in turn | at random |
|---|---|---|
| all | never | |
| three | never | |
| two | 4.4, 5.4 | never, 5.4 |

It was not kept. It gains where nodes share their cores, and on machines of their own a third of them need three times as long, which undoes most of the gain. It also puts a whole snapshot in two machines' memory and on their disks, so it cannot serve
a load that is long enough to meet so many faults.

**With [stored ids](../resuming-a-load.md).** Six nodes of one thread loaded 5e7 edges in 12.8 s, and one restarted every 1.8 s. The load had not ended after 52 restarts, and the attempts that we read never got as far as its ids.
When nodes restart in turn, the next to go has read a third of the input, since it took a share at each of the last five losses. Reading that again took 1.0 to 1.3 s of an attempt's 1.7, and registering needs 0.9 more.
So the read edges themselves would have to be stored on two machines, and after them each shard's, in steps of under a second. That is a second pipeline, and was not built.

**Test.** `a_load_that_keeps_losing_nodes_replaces_its_copies_last_and_then_gives_up_its_search`. For what is left, `tests/sandboxed/test_faults_outpace_a_load.py` is expected to fail.
