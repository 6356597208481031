# A keyed batch cannot be repeated once its snapshot was replaced by its equal

**State:** mended. **Found by** an independent test of the fixes to requests.

**How it shows.** A night is retried while two partners are down. The unchanged load replaces the snapshot, and the keyed `submit` is refused from then on (P117). `result --with` of the earlier jobs fails too.

**Cause.** `repeated_batch` in `queries/jobs.rs`, and the lookup of properties, want the very snapshot. A rerun accepts its equal.

**Fix.** A repeat and a rerun both ask `SnapshotRecord::is_fit_for`. The old snapshot [stays for `--with`](repeated-load-in-outage-strips-results.md).

**Test.** `a_batch_can_be_repeated_by_its_key_on_the_equal_of_its_snapshot` in `crates/coordinator/src/cluster/tests/away.rs`.

**Cost.** None.

**Attempt to break it.** An independent test tried `--with`, `--path-to`, `--join`, `uses` and `--like` through restarts and removals, and found nothing.
