# A rebuilt rack founded a new cluster before the live nodes could call

**State:** mended. **Found by** an independent check of a cluster under load and faults.

**How it showed.** The rack with the embedded coordinator lost its disks, and was started again. The blank leader confirmed a waiting `load` after 60 ms, and the other rack could never give the catalogue back. With one survivor, `result 1` was another job's (P14, P15, P20).

**Cause.** A blank catalogue waited for other nodes only while it had fewer than two machines.

**Fix.** It always waits: for a second on a loopback address, and otherwise for a failure timeout more, since a call to a machine that was off must first time out. Requests wait meanwhile, and are not refused.

**Test.** `nor_does_a_whole_rack` in `crates/coordinator/src/cluster/tests/lost_catalogue.rs`.

**Cost.** A new cluster answers 1 s later on one host, and 9 s later across hosts. Survivors that are down, paused or cut off for longer than that are [waited for only if the new nodes name one rack](late-rack-finds-a-new-cluster.md).

**Attempt to break it.** None yet.
