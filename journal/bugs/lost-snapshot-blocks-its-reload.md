# A lost snapshot counts against the quota of the load that would replace it

**State:** mended.

**How it showed.** An independent test of the operator's tools found it. A user could have one snapshot, and both its machines were replaced. Her waiting job told her to
load it again, which was refused as over quota. The refusal advises `rm`, which fails that job.

**Cause.** `allow_load` in `crates/coordinator/src/queries/users.rs` counts the snapshot that `replace_lost_snapshot` will remove.

**Fix.** A load counts in place of its user's snapshot of that name, in `snapshots` and in `stored_bytes`.

**Test.** `tests/sandboxed/test_lost_snapshot_blocks_its_reload.py`.

**Cost.** If the lost snapshot returns during a load of other input, its user has one more than the quota.

**Attempt to break it.** An independent test tried reloads after a restart, and found nothing.
