# A copy of a cluster's folder acted on the original

**State:** mended. **Found by** a review of the known limits, and shown by an independent test.

**How it showed.** `rm` in a copy of an `up --etcd` folder removed the original's job. So did an `rm` that was waiting for a stopped copy when the original started (P12, P20).

**Cause.** A copy has the original's place in etcd, its ports and its token. Who listens was checked once.

**Fix.** `up` and `restore` refuse a catalogue in etcd whose nodes last ran in another folder that still holds this cluster. A command sends nothing until one of its folder's own processes runs. A copy gets other ports when it is first started. A copy passes for a move if it cannot see the original, which is on another host or has been renamed since it last ran.

**Test.** `tests/cluster/local.rs`, the two tests of copies.

**Cost.** `up` of a stopped cluster reads its catalogue in etcd once more.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
