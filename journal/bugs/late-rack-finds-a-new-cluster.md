# A rack that booted late found a new cluster in the place of its own

**State:** mended. **Found by** an independent test of copies and membership.

**How it showed.** A power cut took both racks, and the coordinator's lost its disks too. It was replaced, and the other booted 20 s later. By then the next night had been confirmed as another job 1, and the two catalogues could not be merged (P20, P89, P132).

**Cause.** A blank catalogue [waited 9 s](rebuilt-rack-outruns-live-nodes.md) for old nodes. No time is long enough, since blank nodes at a blank coordinator look the same in a new cluster as in one whose other machines are off.

A later test found that one blank machine was enough. It denied every job after 9 s, and a command that it refused counted as the cluster's first use, which shut the old nodes out for good. So did an `accept-loss` with nothing to accept.

**Fix.** Beyond loopback, only `phantom catalogue init` founds a cluster. It is a command, since a flag would be left in a unit file. Until then any old node that keeps calling has its catalogue taken back, and `accept-loss` is refused.
`status`, the log and every waiting command name both ways out at once. Commands wait rather than fail, since the old nodes may be about to call. `phantom.ray.start` and the chart run it themselves.
The chart's Job passes `--nodes`, so that an install over old volumes cannot found a cluster before the last of them has called.

On loopback no machine can be late, so the timers stay, and `up` needs no command. If it gave one, no backup could be restored into a fresh folder. There, a refusal or a stamp that only tries the keepers is no longer a first use.

| option | outcome |
|---|---|
| A longer wait | Only moves the edge |
| `catalogue init` only where all blank machines name one rack | The first fix. It left out machines that name no rack, and its rules are gone |
| **`catalogue init` for every cluster beyond loopback** | Chosen |

**Test.** `blank_machines_wait_for_the_others_however_late_they_boot_and_whatever_racks_they_name` and the next two in `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, and `tests/sandboxed/test_late_rack_finds_a_new_cluster.py`.

**Cost.** Every script that starts a new cluster across hosts needs one more command. Python shows the advice only when its call gives up, after two minutes.
