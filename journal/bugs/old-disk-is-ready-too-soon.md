# A node on an old disk was ready as soon as the leader changed

**State:** mended. **Found by** reading the code, and shown by an independent test of copies and membership.

**How it showed.** A host came back from an image of its disk, and the coordinator's host rebooted during its repair. `/readyz` said 200 with 73 parts on one disk, and replacing the next host lost a snapshot (P137).

**Cause.** While a leader lacks machines, a node that has its data is ready at once, so that [nodes can be started in turn](rolling-start-never-ready.md). Every node that was not blank was taken to have its data, and every new leader lacks machines for a moment.

**Fix.** A node whose folder is [older than the one that it had](drain-believes-blank-folder.md) awaits its repair as a blank one does, whichever leader meets it first. And a leader calls no node ready for want of machines until the running ones have had time to call.

It would have been simpler to hold back every folder that has missed a commit. But a node that was down for a night would then stop a start in turn.

**Test.** `a_node_with_an_old_folder_is_ready_only_after_its_repair_whichever_leader_meets_it_first` and the two tests after it, in `crates/coordinator/src/cluster/tests/folders.rs`.
In the simulation, `no_node_is_ready_before_what_its_own_disk_had_has_two_copies` looks at the disks at that moment.

**Cost.** When a whole cluster is started in turn, its first node is ready up to a failure timeout after the coordinator's start.
