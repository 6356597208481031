# A rolling restart piled the vertex table on one disk

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** After one rolling restart the first of eight machines held 3.8 times its share, and machines that were added got no split.

**Cause.** Each split was placed as a snapshot of one shard, which shows no load on any node.

**Fix.** Splits are placed together, by bytes. Nodes with under half their share take copies, and those with over one and a half times give some up, which also mends a cluster that has the pile.

**Test.** The tests in `crates/coordinator/src/placement/tests/splits.rs`.

**Cost.** A new machine is now sent its share of the vertex tables.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
