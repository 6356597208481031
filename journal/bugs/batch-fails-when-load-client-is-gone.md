# A batch fails if both the leader and the `load` command are gone

**State:** mended for the operator's loads, and open for users'. **Found by** a check of the manual against the promises.

**How it shows.** `load` is stopped, which does not stop the load, and then the coordinator restarts. Five minutes later the waiting batch fails, and `failed-loads` lists nothing (P37). Nothing is lost: run `load` and `rerun`.

**Cause.** The catalogue records a load's fingerprints but not its request, so the next leader goes on only when a client asks again.

**Fix.** The record of an operator's load has its request, and a new leader asks for it after a minute, under the same key and receipt. The minute leaves a running client, or a night that is run again
with other input, to do as before.

**What stays open.** A user's paths are checked by the server against its `--load-root`, which the next leader may have been given anew. The coordinator cannot make that check, so it does not ask for a user's load.

**Test.** `a_load_outlasts_both_its_leader_and_its_client` in `crates/coordinator/src/cluster/tests/load_records.rs`, which was expected to fail, and the simulation's `abandoned.rs`.
