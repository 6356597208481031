# Two coordinators of one name deposed each other for ever

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** With the same `--advertise`, they took the lead ten times a second, and no job ended (P30, P39).

**Cause.** A coordinator took any head with its own name at once, as that of its earlier process.

**Fix.** One that has been deposed knows that a later term of its name is another's, and stands by.

**Test.** `crates/catalogue/tests/catalogue/leadership.rs`, `a_leader_that_a_namesake_has_deposed_stands_by_while_that_one_lives`.

**Cost.** None. A twin still takes the lead once, when it starts.

**Attempt to break it.** None yet.
