# A load replaced a snapshot whose machines were only restarting

**State:** mended.

**Found by:** an independent test of loads during outages.

**How it showed:** Two partners were off for seconds, and a `load` of changed files under the same name succeeded. The machines
deleted the old snapshot on their return.

**Cause:** One failure timeout of absence counted as a loss, whatever the new input was.

**Fix:** `Presence` in `queries/presence.rs` tells away from gone. A load takes a snapshot's place only if it makes the same, or
if every node that may have had a missing shard was given up or is back without it. The start and the commit share that check.

**Test:** `other_input_takes_the_name_of_a_snapshot_only_once_that_cannot_return` in
`crates/coordinator/src/cluster/tests/away.rs`. It was seen to fail before the fix.

**Cost:** Loading other input under the name of a snapshot on dead machines needs `give-up` or `rm --graph` first.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
