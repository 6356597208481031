# A snapshot that was only held back was given up for good

**State:** mended.

**How it showed.** While trying to break [the mend of wide tables](wide-table-passes-limit.md). Both holders of a shard were started with a `--memory` that had no room for its pack's table.
`phantom graphs` said "LOST: load it again", though the snapshot was whole after a start with more memory.

**Cause.** The leader knows that a node withholds something, but not what. It used that only to decide for how long jobs wait, and told nobody.
The listing also left out what jobs were told: that a copy may return.

**Fix.** The reason why a job on such a snapshot waits or fails names a node that holds back data, and points to its log, which has the figure.
The listing says that the copies may be down or held back, and asks for a new load only if none returns.

**Test.** `a_job_whose_snapshot_is_withheld_is_told_which_node_to_look_at_and_runs_once_it_is_back` in the coordinator,
and `a_listing_does_not_give_a_snapshot_up_for_good_while_its_copies_may_return` in `tests/cluster/disks.rs`.

**Cost.** Only words change. `lost` is still true in the API meanwhile, as it is while both holders are down, but `may_return` is true with it. Jobs still fail after 90 s and must be rerun.
Otherwise one unreadable pack would keep every snapshot that is really lost from being loaded again under its name. The node that is named may be holding back something else.

**Attempt to break it.** By reading only, and it found no fault. Nothing in the clients, the tests or the documents depends on the listing's old words. Only a node that has a session is named.
If several hold back data, only the first is, whichever snapshot is asked for.
