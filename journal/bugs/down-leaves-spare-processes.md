# After two `up` at once, `down` can leave processes running

**State:** open. **Found by** an independent attempt to break the mends.

**How it shows.** `down` within 10 s of them exited with 0, and in 4 rounds of 25 up to three processes ran on.

**Cause.** Both start a process for the same pid file. The loser waits for that file, and takes it when `down` has killed its holder.

**The fix to try.** Lock the folder for the length of `up`.

**Test.** None yet.
