# Overdue passes make a first turn late

**State:** open.

**How it showed.** In the state machine, under [random events in very little memory](rebuilt-layout-leaves-no-room.md). Two newcomers waited 52 s for the groups that they had asked for. Suspended passes then had two turns
before them, and the second newcomer was late. It also shows when a long load ends by itself just before it would be stopped for a newcomer: with checkpoints of 10 s, the turn comes after 73 s, where 70 s are promised.

**Cause.** A first turn goes before a further one only until that is two minutes later (`HEAD_START` in `coordinator/src/scheduler/ages.rs`). Further turns pause after one for which something was suspended, but by then
two may have begun, and each must save before it stops. The pause can also be shorter than a turn and its checkpoint.

**What was tried.** The case in which [room had been made for the newcomer](room-for-first-turn-goes-to-others.md) is mended. Putting every late first turn ahead was considered and not tried, because enough
newcomers could then keep suspended passes from ever ending.

**Test.** `overdue_passes_leave_time_for_a_first_turn`, in `crates/coordinator/src/cluster/tests/holdups.rs`, which is expected to fail.

**Cost.** Only time, and a few seconds of it wherever it was seen. More memory ends it.
