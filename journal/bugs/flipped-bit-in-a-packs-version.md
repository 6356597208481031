# A flipped bit made a pack's magic another version's

**State:** cleared.

**How it showed.** Seed 8399 of the simulation, at an earlier commit, left such a pack behind.

**Cause.** No checksum covers a pack's version.

**Fix.** None was needed: edb2fb2 had mended it. Versions have an odd number of set bits, and a pack whose table passes this
version's checks is known to be damaged.

**Test.** `testing/simulation/tests/simulation.rs`, `a_pack_with_a_flipped_bit_in_its_version_is_not_left_behind`, and
`crates/storage/tests/versions.rs`, which flips each bit of the magic. Both pass.

**Cost.** None.

**Attempt to break it.** Both tests were run again and pass. The second has all 32 bits, each with a sound and a damaged table, so no case
was left to add. A seed's faults change with the code, so it is that test, and not the seed, which guards this.
