# No standby takes the lead over a slow link to etcd

**State:** open. **Found by** an independent test of size and slowness.

**How it shows.** At 12 Mbit/s a cluster works, and takes 4 MB of batches. When its leader is killed, the standby does not lead for as long as the link is that slow (P28, P30).

**Cause.** The catalogue is read up to 4 MiB at a time (`RECORDS_PER_READ` in `crates/catalogue/src/log.rs`), and `store/etcd/gateway.rs` allows 2 s for a whole answer, however steadily it comes. The same read is then begun again.

**The fix to try.** Time out on silence between chunks, and read fewer records after a timeout.

**Test.** `tests/sandboxed/test_slow_etcd_link_leaves_no_leader.py`, which is expected to fail.
