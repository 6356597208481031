# A node from before a restore stops the recovery from an etcd that has forgotten the restore

**State:** open.

**How it showed.** In the simulation. A backup is restored, and a batch is acknowledged. etcd then goes back to before the restore as the leader dies, and one node comes back with
the disk that it had then. The coordinators exit with `the catalogue has gone back`. Nothing is deleted. To judge by the code, going back by over 32 leaders does the same.

**Cause.** The old node shows a stamp that etcd's catalogue has and the keepers' has not. A client may have been told of that write, so the successor does not give it up.

**What was tried.** With the old node kept away for a minute the cluster recovers by itself, and then takes that node in. So stop it, and start the coordinators.

One could give up every stamp of a term that the keepers' catalogue has closed. That was not done: a cluster that went on from the old catalogue while the keepers
were away draws stamps in the same terms, and its acknowledged writes would be dropped unasked. To tell the two apart, a restore would have to record the stamps that it replaces. That has not been tried.

**Test.** `testing/simulation/tests/simulation.rs`, `a_restore_survives_a_store_and_a_node_that_forget_it`, which is expected to fail. `a_restore_survives_a_store_that_forgets_it` has the way out.

**Cost.** None.
