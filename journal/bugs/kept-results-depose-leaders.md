# With many results kept, one failure stalled leader after leader

**State:** mended.

**How it showed.** With 120,000 results of 192 shards, one leader's death made five more fall in turn.

**Cause.** A round of repair looked at every shard of every unsettled object under the leader's lock, and every change of the ring unsettles
them all. The catalogue's heartbeat waited for that lock.

**Fix.** Objects that lie on the same nodes share one `Arrangement`, and whatever looks at shards does so once for each. A round stops after
30,000 steps and the next goes on from there. A node's listing is merged with the inventory in one pass, and a round asks for only so many
listings. A listing, a failure and `status` still take a few steps for each object, but none for each of its shards. The catalogue's
heartbeat has a thread of its own.

**Test.** `crates/coordinator/src/cluster/tests/repair.rs`, `no_event_looks_at_every_shard_of_every_kept_result`, which counts allocations
while 4,000 results of 128 shards are repaired. Without the fix one event made 1,621,815, and the test allows 51,200. The reproduction says
`held`, on a busy host, and no event was heavy enough to be logged. With this fix alone, before the heartbeat had its thread, one leader
still fell there. At full size, with 140,000 results of 192 shards, a node's death deposed no leader in four minutes (`bd6c5044`, on eight cores of a busy host).

**Cost.** None known.

**Attempt to break it.** The rewritten inventory and plan were compared with the old ones line by line, and no copy is dropped or counted
otherwise. But the bounded rounds could starve an object for ever. With a snapshot beyond repair and 30,000 lost results, each node was busy
with that snapshot whenever the round with a sound result came, and the result stayed at one copy. A node whose task brought nothing now
sits through a whole sweep for objects that have been sought less often.
`what_is_beyond_repair_does_not_starve_a_result_that_only_a_later_round_reaches` had 32 copies of 64 without that.
The reproduction, which leaves the leader a 40th of a core and asks for a quiet host, was run twice more. At a load average near 200 on 32
cores one leader fell, with no heavy event in its log, and the cause was not found. Near 90 none fell. On a quiet host, at `09327ee`, it says `held`.

The state machine was then timed by itself, with 140,000 results of 192 shards on 24 nodes, leaving out time in a run queue. The longest event, a node's
failure, took 62 ms. A page of jobs took 52, `status` 42, a listing 28, a node's hello 21, a tick 19 and a heartbeat under 1. The failure, `status`, listings and hellos still grow with the
results, by under 0.5 µs each. At the reproduction's 5,000 that is 2 ms, or 0.1 s on a 40th of a core, which cannot explain a silence of 2 s.
The heartbeat did wait for one thing: every so often it had etcd compact its history, for up to 2 s a member. That now runs beside it
(`a_heartbeat_does_not_wait_for_the_compaction_of_history_that_it_sets_off`, which failed before). The reproduction is unlikely to write the 64 MiB
that set it off.

A fall was then caught, at a load of 170, with the kernel's account of each thread. In those 20 s the whole leader was given 86 ms of a core, which is a 230th and not a 40th. The heartbeat's
thread ran for 20 ms and stood in a run queue for 16.5 s, and etcd answered within 30 ms throughout. So the leader was starved, and waited for nothing of its own. With 5,000 real jobs
kept, all events of the state machine in the minute after a failure take 0.15 s together, and the longest 7 ms. Ticks, listings, hellos and the failure grow no faster than the results, and heartbeats not at all.
Compaction beside the heartbeat was tried on a real etcd with 28,000 large jobs, in 155 MiB. History was compacted, and no leader fell.

After 0c139a4a one more leader fell in the reproduction, again with no heavy event. The load was 50 to 120, and an audit shared its four cores, so that was no quiet host either.

**Why it got less than a 40th.** Linux shared the processors out by session. Each rival had its own, while `up` left the leader in that of its sixteen nodes, so it got only a part of one share.
`up` now gives each coordinator a session (`a_coordinator_does_not_share_the_session_of_the_nodes` in `tests/cluster/local.rs`). With the nodes busy loading and a load average near 130, the leader ran for 196 and 135 ms
of the 20 s before, and fell once. After, it ran for 412 and 422 ms, and did not fall. A leader that is given no processor time at all is still replaced, as it should be.
