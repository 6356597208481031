# A coordinator whose clock was behind failed every download

**State:** mended.

**How it showed.** By reading: a coordinator signed each blob's name for an hour by its own clock, and the node checked that
by its own.

**Cause.** Two clocks were compared.

**Fix.** A leader tells each node that joins its time, and from then on both count by their monotonic clocks. A name that
expires over two hours ahead, from an earlier leader whose clock was ahead, is refused.

**Test.** `crates/server/src/blobs.rs`, `a_name_is_good_for_an_hour_by_the_leaders_clock_however_wrong_that_is`, which fails
when the signer uses the machine's clock.
By hand, with a real coordinator a day behind its nodes, `result --out` failed before and works now.

**Cost.** One new order. After a failover between clocks that differ by an hour or more, a download fetches its manifest
again.

**Attempt to break it.** By reading only. Nothing was found.
