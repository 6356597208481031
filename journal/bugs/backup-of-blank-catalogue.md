# A backup of a blank or old catalogue replaced the good one

**State:** mended.

**How it showed.** In the check of the promises (P14, P20, P25). The coordinator's disk was lost, its supervisor started it again, and the scheduled `catalogue backup` saved 2 records over the only
backup. So it did with an old copy of the embedded catalogue and no node up. The blank catalogue also told clients that their jobs did not exist.

**Cause.** A blank catalogue counted as a new cluster's even while it turned every node away. A backup needed only what a read needs, and the command did not look at the file that it replaced.

**Fix.** A catalogue with no snapshot and no job answers nothing while it is outnumbered by machines of another cluster, or has met one and has too few of its own to store anything.
A backup needs a node, and no doubt about the catalogue's age. The command keeps a file whose latest stamp the new backup does not know.

**Test.** Four tests from `a_blank_catalogue_answers_nobody_while_most_nodes_belong_to_another` on, in `crates/coordinator/src/cluster/tests/attestation.rs`, and `a_backup_of_another_cluster_is_refused_and_changes_nothing` in `tests/cluster/backups.rs`.

**Cost.** A new leader gives no backup while no node is up, or only one machine of three or more. After a cluster is made anew, its backups need another file. Until the first node
calls, a blank catalogue cannot be told from a new one, and [lists nothing](old-catalogue-is-listed.md).

**Attempt to break it.** On real processes, new clusters of one to three nodes started and worked while a stray called. One file took backups before and after a restore, after `--abandon-term`,
and after 35 more terms. Two regressions were found, and are mended:

- A new cluster of two machines that three strays had called stayed unavailable after they were stopped. One with enough machines now forgets a stranger that is silent for 30 s
  (`a_new_cluster_goes_on_once_the_strays_that_outnumbered_it_have_been_stopped`).
- `up` on a lost catalogue quoted only the coordinator's `leading`, where it had quoted a node's reason. The coordinator now logs the reason
  (`the_log_of_a_coordinator_that_has_lost_its_catalogue_says_so`).

A sound cluster whose snapshots and jobs have all been removed counts as blank too, so it is unavailable for as long as more machines of another cluster call it than it has.
