# Keepers with no room for a base were counted, while machines with room had nothing

**State:** mended.

**How it showed.** By reading. A keeper that gave up its base, or the writes since, still answered that it had kept each part. The leader counted it, and appointed no other.

**Cause.** The node had no way to say so but to fail, and would then have been sent no writes either.

**Fix.** It reports `LacksBase`. It is still sent the writes, but takes none of the three places, and counts only if no keeper has room (`coordinator/src/keepers.rs`).
On five real machines, three keepers' disks were all but filled. Clients were answered while no other machine was up. The other two got bases when they returned, and
every job was there after etcd had forgotten 28 MB.

**Test.** `keepers_without_room_for_a_base_count_only_if_no_other_machine_has_room` in `keepers.rs`, which fails if the report is ignored, and
`a_base_that_is_given_up_is_known_to_be_lacking_until_the_next` in `storage/src/tail.rs`. No test drops the writes since a base for lack of room.

**Cost.** One more kind of report, and up to six keepers. If the only keeper with room hangs, answers wait until it is evicted or its disk is given up. A keeper that has once
lacked its base is not counted again until its session ends. If six keepers or all machines have no room, the tails still reach back only as far as their writes do.

**Attempt to break it.** Not yet made.
