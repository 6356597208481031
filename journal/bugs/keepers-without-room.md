# Keepers with no room for a base were counted, while machines with room had nothing

**State:** mended.

**How it showed.** By reading. A keeper that gave up its base, or the writes since, still answered that it had kept each part. The leader counted it, and appointed no other.

**Cause.** The node had no way to say so but to fail, and would then have been sent no writes either.

**Fix.** It reports `LacksBase`. It is still sent the writes, but takes none of the three places, and counts only if no keeper has room (`coordinator/src/keepers.rs`).
On five real machines, three keepers' disks were all but filled. Clients were answered while no other machine was up. The other two got bases when they returned, and
every job was there after etcd had forgotten 28 MB.

**Test.** `keepers_without_room_for_a_base_count_only_if_no_other_machine_has_room` in `keepers.rs`, which fails if the report is ignored, and
`a_base_that_is_given_up_is_known_to_be_lacking_until_the_next` in `storage/src/tail.rs`. There too, `a_base_is_known_to_be_lacking_once_a_note_since_is_dropped_for_lack_of_room` and
`a_base_that_would_take_over_its_share_of_the_room_leaves_the_last_one_in_place` each fail without their rule.

**Cost.** One more kind of report, and up to six keepers. If the only keeper with room hangs, answers wait until it is evicted or its disk is given up. A keeper that lacks
its base is sent the whole catalogue every ten minutes. If six keepers or all machines have no room, the tails still reach back only as far as their writes do.

**Attempt to break it.** A keeper whose disk had been short of room for a moment got no base until 64 MiB more were written, and was not counted even then. It is now sent one after ten minutes, and counts
once it has taken that (`a_keeper_that_has_given_up_its_base_is_sent_another_and_counts_again_if_it_takes_that`, which failed before). Random mixtures of full, nearly full and hung disks found
[writes that no keeper was offered](healed-keepers-are-not-asked.md). Every request was answered. On four real nodes with real etcd and 20 MB of jobs, `rm` took 0.05 s with every disk full, and 5 s
after a failover with three disks frozen. All was there when etcd then went back, and also when three disks had no room for a base.
