# A catalogue that has gone back is listed as it is, until a node that knows better is up

**State:** mended, by [voters](../voters.md): reads now wait for the same proof as writes. What follows is the record from before.

**How it showed.** In the check of the promises (P15). After a power cut etcd had forgotten two jobs, and the first machine to boot had been down while they ran. `jobs` left them out
until the others came. An old copy of the embedded catalogue is listed in the same way while no node is up. No write is taken meanwhile, and nothing is deleted.
A catalogue that has been lost altogether lists nothing, and takes writes, until the first node calls it.

**Cause.** No process that is up knows of the writes.

**What was tried.** A leader now [takes no write](leader-without-nodes-forks-catalogue.md) in that state, [starts and deletes nothing](load-forks-old-catalogue.md), and with etcd answers no read until one node is up. It cannot tell a machine that
missed the writes from the last one left of a sound cluster, whose jobs must say why they wait and whose results must stay readable. So no mend keeps both promises.
The embedded catalogue forgets only if somebody puts an old copy back. Refusing its reads would take `jobs` from every cluster whose nodes are down, and was not done.
A blank catalogue [answers nothing once the nodes have called](backup-of-blank-catalogue.md). Before that it is exactly a new cluster's, which must answer while it waits for its first node.

**Test.** `an_old_catalogue_is_not_listed_while_the_only_machine_that_is_up_has_missed_the_same_writes` in `crates/coordinator/src/cluster/tests/history.rs`, and
`a_blank_catalogue_is_not_listed_before_any_node_has_called` in `doubt.rs` beside it. Both were expected to fail, and now pass.

**Cost.** None.
