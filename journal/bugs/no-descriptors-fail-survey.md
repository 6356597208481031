# A leader that had no file descriptors for a moment failed a load

**State:** mended.

**How it showed.** In a test that lowers the limit on descriptors for half a second. The survey of the input ended with `Too many open files`, which a client is given as `invalid`.

**Cause.** Every error of a survey was taken for the user's.

**Fix.** A survey that ends for want of descriptors is made again each second, for up to two minutes (`crates/io/src/tables/outage.rs`). The client is told meanwhile that the input is being surveyed.

**Test.** `crates/io/tests/no_descriptors.rs`, which failed before.

**Cost.** A load whose leader never has enough descriptors takes two minutes to fail.
