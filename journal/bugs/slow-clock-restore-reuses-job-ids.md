# A restore by a slow clock gave out ids again

**State:** mended. **Found by** an independent test of earlier leads.

**How it showed.** A backup was restored on a machine whose clock was behind. The next job had the id of one that was confirmed after the backup (P20).

**Cause.** Only the clock kept new ids beyond the forgotten ones.

**Fix.** The nodes keep the highest id with each stamp, and a leader goes on from the highest that it hears. Refusing a clock that is behind the backup's would miss one that is only behind the lost writes.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_restore_by_a_slow_clock_gives_out_no_id_again`.

**Cost.** One more sync on each node for each batch. After `accept-loss`, the ids that only absent machines know of still depend on the clock.

**Attempt to break it.** An independent test of the operator's tools tried a clock that was an hour behind, with one node wiped, and found nothing.
