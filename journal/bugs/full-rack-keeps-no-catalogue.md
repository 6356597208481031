# While the second rack was full, writes were confirmed in the coordinator's rack alone

**State:** mended. **Found by** an independent test of copies and membership.

**How it showed.** The only disk of the second rack was full. A batch of 1 MB was taken, and a removal and a revocation were confirmed after it. When the coordinator's rack was lost, the new coordinator exited with `the catalogue has gone back`.
After `--abandon-term` the removed job was back (P14, P89).

**Cause.** [New work is taken, and a write confirmed,](full-disks-write-has-no-tail.md) by the word of a keeper on any machine but the embedded store's. A machine in the same rack was enough. The batch did not fit the other rack's reserve, and so stood in the way of every later write there.

**Fix.** Only tails that would outlast the store count, for room and for confirmation alike (`Exposure` in `history/keepers/room.rs`). That rules out the store's rack too, while a node is up in another whose disk works.
So the batch waits, the reserve stays whole, and removals and revocations are kept in it. Beyond the reserve they are carried out at once, and confirmed when there is room.
While no keeper outside the rack has ample room, every machine there becomes one. The first attempt then let go of the one that had a base, for a newcomer that was just as full. The simulation showed that.

| option | outcome |
|---|---|
| Take new work in one rack, and have only removals wait for the other | A confirmed batch is still lost with the rack, and `rm` fails until the other rack has taken all that it has missed |
| Wait for any rack that is up | Disks that have failed would stop the cluster, and nothing that a user does would end that. Such a rack counts as one that is down |
| Wait for a time, and then go on in one rack | The same loss, a little later |
| **Wait for a rack that only lacks room** | Chosen |

A disk that is full and says that it has room, as under a quota, counts as one that has failed.

**Test.** `what_is_confirmed_while_the_other_rack_is_full_outlasts_the_stores_rack` and `writes_wait_for_no_rack_that_has_room_on_one_machine_or_whose_disks_fail`, in `testing/simulation/tests/simulation/forgetting.rs`.

**Cost.** With the embedded catalogue, a cluster whose other racks have no byte free takes 128 KiB of further writes. It then takes and ends no work until one of those disks has room, or their nodes are stopped.
Before, it went on in one rack. A rack that is too small for its copy of everything can come to that. With etcd nothing changes.
