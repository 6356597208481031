# Half of the machines can vouch for an old copy of the embedded catalogue

**State:** open.

**How it shows.** Two of four machines are killed, and a snapshot is loaded on the other two. The cluster stops, and the coordinator's folder is put back from a copy that is older than the load.
The coordinator and the first two machines start. `graphs` then succeeds, and does not list the snapshot.

**Cause.** On the embedded store, [a new leader is content with half of the machines](../voters.md). If it waited for more, a cluster of two could not be read after a power cut that killed one.

**To avoid it,** go back with `phantom catalogue restore`, and never by copying the coordinator's folder. Or use etcd.

**Test.** `test_an_old_catalogue_is_not_served_to_the_half_that_missed_its_last_writes` in `python/tests/test_embedded_catalogue.py` is expected to fail.
It depends on timing: in one of its first three runs the leader did not answer in time, which counts as a pass.
