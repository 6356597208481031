# On full disks a new leader refuses to repeat a batch that is done

**State:** open. **Found by** an independent attempt to break the fixes.

**How it shows.** Every disk is full, a pipeline is retried, and the coordinator restarts. The repeat of a batch that was done long before then fails after 120 s (P42). It works once there is room.

**Cause.** [A new leader](new-leader-confirms-unkept-batch.md) cannot tell which of the writes that it inherits the keepers lack, so every repeat waits for all of them.

**The fix to try.** Store each batch's and each rerun's stamp, which is a new format of the catalogue.

**Test.** `tests/sandboxed/test_full_disks_refuse_repeat_of_done_batch.py` is expected to fail.
