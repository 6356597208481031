# A power cut undid a download, or the removal of a stale one

**State:** mended.

**How it showed.** After a power cut a finished download had no `_SUCCESS`, and a failed job had the earlier night's table.

**Cause.** A download synced neither its marker, its removals nor the folders that it made. An export ignored the failure of a
sync.

**Fix.** Both sync each step before the next, and each new folder's parent. A sync that fails is an error, unless the file system
has none for folders.

**Test.** `crates/io/src/tables/publish/tests.rs`, `each_step_is_durable_before_the_next_and_before_success_is_reported`, holds
the order of the calls, and fails without the last sync. The reproduction says `held`. It cuts the power of a real file system.

**Cost.** A download makes about five syncs where it made two, and removing an earlier table four where it made none. In one rough
run, of a debug build against a release of 9fc7536 on a busy host, 200 tiny downloads over earlier ones took 0.7 s against 0.5,
and their export 7.8 s against 6.4.

**Attempt to break it.** The reproduction still says `held` now that an earlier table is first set aside. On a disk with neither
room nor inodes, a failed job's earlier table was still removed.
