# A power cut that killed one machine of four stopped the cluster

**State:** mended for four machines; impossible for three. **Found by** a review of the known limits, and shown by an independent test.

**How it showed.** With etcd, three machines of four came back. Nothing was answered until `accept-loss` (B3, P28).

**Cause.** One of the three may have an old disk, which leaves exactly half. The other half might have gone on alone, and confirmed a write.

**Fix.** A set of voters is *indivisible* if that is just what is left of it, and no one machine or rack has half. Its halves never go on alone, so either may vouch. The catalogue records that with the set, since a set from an earlier build may have been halved.

That first stopped a leader for good which was cut off from two machines of four. A leader now also offers the lead when it lacks voters that may reach a standby.

**Three voters cannot go on safely.** A and C confirm a write, C dies, A returns with an old disk, and the store forgets. A and B then look exactly as they would had nothing been written. Nor can two, or two racks of which either may go on alone.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_power_cut_may_kill_one_machine_unless_the_rest_could_hide_a_forgotten_write`. The model holds with the new rule.

**Cost.** If two machines of four are lost at once and are no rack, writes wait for one of them or for the operator, where they used to wait 16 s. Under a new leader reads wait too. Three scenarios of the simulation that lose two of four now label those as a rack, and a fourth has its operator step in.

**Attempt to break it.** An independent test of the operator's tools tried three voters of four on both stores, and found nothing.
