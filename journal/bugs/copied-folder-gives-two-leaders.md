# A coordinator on a copy of the embedded store led beside the original

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Two machines were cut apart, and a second coordinator was started on an up-to-date copy of the folder. Each side confirmed a job with the same id (P15, P20).

**Cause.** Half of the voters may vouch for a new leader if they have a lease, since taking over has deposed the last. Taking over a copy deposes nobody.

**Fix.** An embedded catalogue records the machine and the folder in which it is led. Anywhere else it counts as recovering, so no lease counts and it needs more than half.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `half_with_a_lease_cannot_vouch_for_an_embedded_catalogue_that_was_last_led_elsewhere`.

**Cost.** One more record. After a move, the first leader waits for as many machines as with etcd. A clone with the same `--machine` and path passes for a restart.

**Attempt to break it.** None yet.
