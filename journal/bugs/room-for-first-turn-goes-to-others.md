# Room that was made for a first turn went to other passes

**State:** mended.

**How it showed.** In the state machine, under [random events in very little memory](rebuilt-layout-leaves-no-room.md). A load was stopped for a newcomer who had waited 52 s. Three suspended passes then had a turn
each, and the newcomer was late.

**Cause.** The load was protected from the passes, but not from a newcomer. Stopping a load that has a preview begins a new round, which went through the claims from the most urgent. The passes had waited for
three minutes, so they came first and found the memory free.

**Fix.** A first turn for which anything has been suspended goes before all other claims (`coordinator/src/scheduler/ages.rs`).

**Test.** `room_that_is_made_for_a_first_turn_does_not_go_to_overdue_passes`, in `crates/coordinator/src/cluster/tests/holdups.rs`. With checkpoints of 10 s the newcomer waited 75 s before, and waits 51 s now.
The seed that showed it passes.

**Cost.** A more urgent claim that could not make the room itself waits for that one turn. It may be another first turn.

**Attempt to break it.** Only fresh seeds: 100 of the tests of random events, which passed, and 120 in very little memory, of which two failed, as they do without the mend.
Overdue passes [still went first](overdue-passes-delay-first-turn.md) while no room had been made, which is mended.

A second attempt only read the scheduler, and found nobody whom the new order starves. A claim gets its precedence only after every more urgent one was passed over in that round, or from a pass that is split,
and loses it when it starts. If it has no victim, or a protected one, the claims behind it are still served. An overdue pass that was passed over goes before the next newcomer, and then holds for the work that was let past it.
