# After a restore, the drain of a node whose disk had been replaced failed

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** With no copy missing, `drain --wait` failed after 90 s with "the node was given up", and the node had exited as drained. The restore could be months old.

**Cause.** A [stand-in](drain-believes-blank-folder.md) was accepted only while the catalogue listed everything. Otherwise nothing would show that both holders of a shard had been emptied.

**Fix.** A leader that has seen the former folder's listing now remembers its unlisted shards until they have two copies, and then accepts the stand-in for good.
If it never saw that folder, it cannot know. The drain is then refused at once, with the node still in the cluster, and names `--abandon-term` and `give-up`.

**Test.** `a_node_whose_disk_was_replaced_is_drained_once_what_the_catalogue_does_not_list_has_two_copies` and the next in `crates/coordinator/src/cluster/tests/folders.rs`.

**Cost.** Unlisted data whose holders have both been emptied counts in `under_replicated` until they leave or the leader changes.
