# A pass that was stopped at each checkpoint might never end

**State:** mended.

**How it showed.** It was found by a test of what the scheduler assumes: that a checkpoint at a later superstep takes a pass forward. Resumed from the first
checkpoint of each attempt, a search of 7 supersteps had not ended in 55 attempts, nor core numbers of 55 in 295. On a cluster that takes a pass whose
restore or first supersteps outlast its turn, and others that keep claiming its room.

**Cause.** Three kinds of work are done again after a resume, and a checkpoint could come before they had caught up. A search spends up to two supersteps in
finding its nearest level and whether that is heavy. Core numbers lose their bands, and the lowest was at once made a band again. A tail of betweenness
counts its receipts afresh, which takes more than one superstep if it is large.

**Fix.** A primitive can put off a checkpoint that would be no progress (`Checkpoints::put_off`). Searches do so for two supersteps after a resume, and tails
within their receipts. A lane of core numbers that has gone back to its lowest band finishes one core before it leaps again.

Tails that [find no room](deep-search-checkpoints-hold-nothing.md) were suspected, but are no cause. A checkpoint holds all that are being searched, and an attempt with
less room always keeps the first, as a [narrowed](lost-machine-costs-checkpoint.md) round keeps its first lanes.

**Test.** `crates/algorithms/tests/passes/progress.rs`. Without the fix, the tests of searches, of core numbers, of all algorithms and of a long tail fail.

**Cost.** With `--checkpoint-every 1`, a search skips two checkpoints after a resume, and a tail those within its receipts. Core numbers share no barriers among
their levels for one core after a resume.

**Attempt to break it.** Nothing was found. The random passes that attacked [narrowing](lost-machine-costs-checkpoint.md) were resumed mostly from the earliest
checkpoints of the attempt before, up to four times in a row. All ended, with the reference's answers.
