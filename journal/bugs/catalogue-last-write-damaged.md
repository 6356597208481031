# Damage to the embedded catalogue's last write was taken for a torn write

**State:** mended.

**How it showed.** By reading: with the last entry damaged in both copies, or in the only one left, the store opened without
it and said nothing.

**Cause.** Only a later entry showed that an unreadable one had been acknowledged.

**Fix.** Once an entry is durable in both copies, and before it is acknowledged, a seal is synced at the end of each file,
beyond the reserve. An unreadable entry that has a seal is damage, which is refused and left as it is. Copies that are cut
short, seal and all, are an old catalogue, which the nodes' stamps reveal.

**Test.** `crates/catalogue/tests/embedded.rs`,
`damage_to_the_same_entry_in_both_copies_is_refused_and_not_taken_for_a_torn_write`, which now covers the last entry, and
`a_last_write_that_is_wiped_from_the_only_copy_is_not_taken_for_a_torn_one`. Both fail without the seal. Two tests that count
from the end of a file now skip the seal.

**Cost.** Four fsyncs for a commit of the embedded store instead of two.

**Attempt to break it.** The power was cut at each step of opening and writing a journal with no reserve, or with a copy
missing, on a disk with little room (`crates/catalogue/tests/full_disk.rs`). No torn write was called damage, and no
acknowledged one was lost. A journal and a backup that 9fc7536 wrote open. The changed tests are as strict: one covers more
bytes, and two aim at the same byte as before.
