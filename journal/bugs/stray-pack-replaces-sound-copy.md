# A damaged duplicate of a pack replaced the sound one at a restart

**State:** mended.

**How it showed.** In the check of the promises (P12, P21). A pack was copied to a higher number under a running node, and the copy was damaged. Then all nodes restarted, and the other holder's
disk was emptied. A shard of a snapshot was lost, though this disk had held it sound. The cause was read from the logs and the code.

**Cause.** A start believes the highest pack that has a blob, without reading it, and the lower one is then deleted as garbage. The running node had not known of the copy, so no scrub had read it.

**Fix.** If a start finds the same bytes in two packs, it checks the higher copy, and keeps the lower if only that one is sound (`crates/storage/src/pack_store.rs`).

**Test.** `a_start_keeps_the_sound_one_of_two_copies_whichever_pack_is_higher` in that file, which failed before.

**Cost.** A start reads each blob that it finds twice, as after a crash amid the rewriting of a pack.

**Attempt to break it.** The check's case held with the same seed. On real processes every pack of a node was also copied to two higher numbers, and the cluster started again with the partner's disk emptied.
With both copies damaged, or only the middle one of the three sound, `bd6c5044` lost the snapshot and a result, and the mended build lost nothing. Copies with different checksums have [their own record](copy-given-up-for-unread-one.md), which also widens the fix.
