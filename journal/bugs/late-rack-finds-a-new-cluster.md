# A rack that booted late found a new cluster in the place of its own

**State:** mended where the nodes name their racks, and open where they do not. **Found by** an independent test of copies and membership.

**How it showed.** A power cut took both racks, and the coordinator's lost its disks too. It was replaced, and the other booted 20 s later. By then the next night had been confirmed as another job 1, and the two catalogues could not be merged (P20, P89, P132).

**Cause.** A blank catalogue [waited 9 s](rebuilt-rack-outruns-live-nodes.md) for old nodes. No time is long enough, since blank nodes at a blank coordinator look the same in a new cluster as in one whose other machines are off.

**Fix.** Beyond loopback, blank machines that all name one rack make no cluster, because the loss of that rack explains all that the leader sees. It waits until a node of another rack calls. If that is an old one, its catalogue is taken back.
A new cluster of one rack is founded by `phantom catalogue init`, which `phantom.ray.start` runs itself. It is a command, since a flag would be left in a unit file.

| option | outcome |
|---|---|
| A longer wait | Only moves the edge |
| `catalogue init` for every cluster beyond loopback | Ends the bug altogether. But every script, chart and test rig that starts a cluster across hosts must then run it. Not done yet |
| **`catalogue init` only where one rack's loss could explain the blank disks** | Chosen. Clusters of several racks, and those that name none, start as before |

**What is left.** Two blank machines that name no rack, or different ones, still found a cluster after 9 s if no old node calls. That takes the loss of the coordinator's disk, two new or emptied machines, and every survivor being off.
Start the old nodes first, as [the steps](../../docs/backup.md#the-coordinators-disk-is-lost) say.

**Test.** `a_blank_rack_waits_for_the_others_however_late_they_boot` in `crates/coordinator/src/cluster/tests/lost_catalogue.rs`. `blank_machines_that_name_no_rack_wait_for_the_others_too` is expected to fail.

**Cost.** A new cluster whose nodes all name the same rack needs one more command, and its nodes are not ready until then.
