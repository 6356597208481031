# A request for a column that was given up at once began nothing

**State:** mended. **Found by**, among others, a fresh seed of the simulation: `phantom-simulation --away --replay 3100845` at cdec9f1b.

**How it showed.** After every machine was back, a result's column could not be read for 1,000 simulated seconds.

**Cause.** A node asks the leader where the vertex table is before it begins to gather a column, and it did so within the request. The simulation's client gives up at once and asks again a second later, by when the answer is too old to be used.
So the gathering never began. A real client could meet that only if it always gave up before the leader had answered.

**Wrong guesses.** A call to a dead holder that kept its turn, and an answer of the leader's that went to the wrong question. A log of each step showed that no request got past the first.

**Fix.** The gathering begins in a task of its own (`crates/node/src/reshape/gather.rs`).

**Test.** None of its own. The seed has taken another course since.
