# No standby takes the lead over a slow link to etcd

**State:** mended. **Found by** an independent test of size and slowness.

**How it shows.** At 12 Mbit/s a cluster works, and takes 4 MB of batches. When its leader is killed, the standby does not lead for as long as the link is that slow (P28, P30).

**Cause.** The catalogue is read up to 4 MiB at a time (`RECORDS_PER_READ` in `crates/catalogue/src/log.rs`), and `store/etcd/gateway.rs` allows 2 s for a whole answer, however steadily it comes. The same read is then begun again.

**Fix.** The 2 s count silence between the pieces of an answer, and no outer limit cuts a call short. Heartbeats go on during a read, so that standbys do not depose each other.

Writes had the same fault. A long request is now waited for while its member answers small reads, for up to 16 s. Records begin at 16 KiB and double only while they are written quickly, so the head keeps changing.

**Test.** `crates/catalogue/tests/catalogue/slow_link.rs`, at 100 kB/s on a real etcd.

The first case gives the standby 60 s, which is less than its bytes need. With more time it led after 35 s and answered after 66 s, at `d96e0161` and at `f427a203`. The one link of 12 Mbit/s, which all
processes share, carried 93 MB meanwhile, so it was full. etcd held 18 MB for the 4 MB of batches.

Those were not all bytes that it needed. The new leader sent each keeper the log that it had inherited, and a base besides, and its first answer waited for both. A keeper that has a tail is now sent only the writes that it lacks, and
counts once it has the base. Only keepers with little room were spared before. `a_keeper_that_carries_on_under_a_new_leader_is_sent_the_catalogue_and_not_its_history` counts the bytes.

**Cost.** A leader's first large write takes up to four more round trips. A member that hangs during a long request is passed over after 3 s, not 2 s.

**Attempt to break it.** None yet.
