# etcd could forget an acknowledged write, and nobody noticed

**State:** mended.

**How it showed.** On three real members: one was down while a write was acknowledged, then a second was killed and the third came back
with an older disk. The two that were left elected a leader, and the write was gone. If no node had yet heard
of it, the next coordinator carried on without it.

**Cause.** Raft trusts a member's disk, and etcd lets a member vote with an old one. Phantom does not start etcd's members,
so it cannot stop that vote. Its nodes were told of a write only as its client was.

**Fix.** Two things. A leader keeps the catalogue in memory when its term ends, and writes it back if it finds a head
from which its own descends. And a client is answered only once two machines have synced
the write's stamp, which every request that changes something now draws. If the leader is lost too, its successor therefore
deletes nothing, and [gets the write back from the nodes](etcd-and-leader-lost-together.md).

**Test.** `crates/catalogue/tests/etcd.rs`, `a_write_that_etcd_forgets_when_a_member_votes_with_an_old_disk_is_written_back`;
`leadership.rs`, `a_leader_writes_back_what_the_store_has_forgotten_wherever_that_is_interrupted`, which never leads again
without the first; and `a_last_write_that_the_store_forgets_is_written_back_or_else_noticed` in the simulation, which loses
the batch unnoticed without the second. The test that a coordinator will not lead on a store that has gone back now asks that
of a standby.

**Cost.** With etcd, an answer after a write waits for a round trip and an fsync on two machines, or for 2 s once if too few
answer. There is one new report from each node for each stamp. A deposed leader holds its catalogue until it has read the
head again.

**Attempt to break it.** The write-back could itself lose data, because it took any head of a lower term for its own past.
On real machines, a leader that was paused while etcd was emptied and a new cluster started woke up and replaced the new
cluster's catalogue. A rival that had taken over in a lower term fared the same in a test. A head now has a mark of its
leader's process and names the eight terms that led to it, and only such a head is written over. A leader that finds any
other saves its catalogue as a backup in its folder; on real machines, a wiped etcd was restored from that. See
`leadership.rs`, `a_leader_does_not_write_over_a_rival_or_a_new_cluster_in_a_lower_term`, which failed before. It costs
about 200 bytes in etcd's head.

With one of four machines paused, commands took no longer. With three paused, the first took 2 s and the next ones did not.
The changed test is as strict, since it now asks of the last leader that nothing be lost, and of a standby that it refuse.

A second attempt ran three coordinators through random cuts, lost replies, restarts, restores and disowned terms, over a store
that comes back in any state that it ever had (`crates/catalogue/tests/model.rs`). On a sound store nothing was lost and a
leader was always found. On the other, 27 of 1,500 seeds had a write-back replace acknowledged writes. Two things were mended
together. A write-back that was cut short left a head that claimed writes which its log lacked, so its successor could take the
true catalogue for its own past; the head now names those terms only once the contents are written, which costs one more swap.
And a process had one mark for all its terms, so it took a term that it had led on another branch for an unfinished write-back;
it now has a new mark for each log that it reads. None of 4,000 seeds fails now. The model has no coordinator of an earlier
build. Such heads have no mark, so two of them with the same term cannot be told apart.

A third attempt added to the model writes of several records, compactions, swaps that arrive late, skipped terms and standbys that take over
an old store, and checked that no term begins with a mixture of two catalogues. It found [one more](write-back-reuses-its-mark.md).
