# A repeated `load` succeeded on a lost snapshot, or left the batch of a reload waiting

**State:** mended. **Found by** an independent check of the promises (P13, P37, P69).

**How it showed.** A repeat that was waiting for a snapshot's second copy exited with 0 when the first was lost too. And if the power failed during a reload and the old snapshot came back, the night's `load` succeeded
at once, while its batch waited for five minutes and failed.

**Cause.** The repeat got its receipt before it was done, so all that it could do afterwards was wait or succeed. And only a load that really began took over an earlier leader's, with its jobs.

**Fix.** A repeat gets its receipt only when the snapshot is durable. Until then each poll is taken anew, and loads the snapshot afresh if it is lost. A repeat also ends the interrupted loads of its name and input,
and starts their jobs. A try that finds a receipt for a snapshot that has been lost since waits as long as jobs would, and then says `lost`.

**Cost.** Each poll of a repeat that waits surveys the input again. If the snapshot is removed during that wait, the repeat loads it, as one that came a moment later would.

**Test.** The three after `a_lost_snapshot_is_loaded_afresh` in `crates/coordinator/src/cluster/tests/repeated_loads.rs`.

**Attempt to break it.** None yet by anyone else.
