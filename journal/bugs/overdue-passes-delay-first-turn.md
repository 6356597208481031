# Overdue passes make a first turn late

**State:** mended.

**How it showed.** In the state machine, under [random events in very little memory](rebuilt-layout-leaves-no-room.md). Two newcomers waited 52 s for the groups that they had asked for. Suspended passes then had two turns
before them, and the second newcomer was late. It also shows when a long load ends by itself just before it would be stopped for a newcomer: with checkpoints of 10 s, the turn comes after 73 s, where 70 s are promised.

**Cause.** A first turn went before a further one only until that was two minutes later (`HEAD_START` in `coordinator/src/scheduler/ages.rs`). Further turns pause after one for which something was suspended, but by then
two may have begun, and each must save before it stops. The pause can also be shorter than a turn and its checkpoint.

**Fix.** While any first turn has a claim and can still be in time, all first turns go before further ones, however overdue. Each that passes an overdue claim is counted against it, as the shortest turn and a checkpoint.
After two minutes of those, which is twice what a line takes that is served in time, that claim gives way no more (`GIVING_WAY` in `ages.rs`). Turns are counted and not the time since the first, or a pass would use up its
patience behind a long load. The case in which [room had been made for the newcomer](room-for-first-turn-goes-to-others.md) was mended before.

**Test.** In `crates/coordinator/src/cluster/tests/holdups.rs`. `overdue_passes_leave_time_for_a_first_turn` was the expected failure, and now has the load end in each second of the newcomer's minute. It and
`so_they_do_for_several` fail without the fix. `a_suspended_pass_gets_its_turns_although_newcomers_never_stop_coming` fails if overdue passes give way without a bound.

**Cost.** While newcomers come as quickly as they can be served, a suspended pass waits longer for each turn. With one every 3 or 4 s it had three turns in 1,000 s, where it had five. With one every 6 s or 22 s it has as many as before.
In such a stream the turn of a pass that gives way no more can still make a newcomer late, as [one more user in the line](turns-that-no-minute-holds.md) would.

**Attempt to break it.** Only fresh seeds, which all passed: 200 of each test of random events in `crowd.rs`, and 240 of the first two with room for just one large job. Those 240 pass without the fix too.
