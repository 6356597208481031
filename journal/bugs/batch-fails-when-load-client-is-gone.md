# A batch fails if both the leader and the `load` command are gone

**State:** mended. **Found by** a check of the manual against the promises.

**How it shows.** `load` is stopped, which does not stop the load, and then the coordinator restarts. Five minutes later the waiting batch fails, and `failed-loads` lists nothing (P37). Nothing is lost: run `load` and `rerun`.

**Cause.** The catalogue records a load's fingerprints but not its request, so the next leader goes on only when a client asks again.

**Fix.** The record of a load has its request, and a new leader asks for it after a minute, under the same key and receipt. The minute leaves a running client, or a night that is run again
with other input, to do as before.

**Users' loads** were at first left out, since the server checks their paths against its `--load-root`, which the next leader may have been given anew. The leader now has its own roots, and makes the same check before it asks. A load that they no longer allow fails.
It was a wrong guess that the roots which go with a load would be enough: they bind only files on a disk, and nothing but that check keeps a user within a prefix in S3.

**Test.** `a_load_outlasts_both_its_leader_and_its_client` in `crates/coordinator/src/cluster/tests/load_records.rs`, which was expected to fail, the simulation's `abandoned.rs`, and `tests/sandboxed/test_batch_fails_when_load_client_is_gone.py`.
