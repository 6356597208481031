# A leader that had no file descriptors for a moment failed a load

**State:** mended.

**How it showed.** In a test that lowers the limit on descriptors for half a second. The survey of the input ended with `Too many open files`, which a client is given as `invalid`.

**Cause.** Every error of a survey was taken for the user's.

**Fix.** A survey that fails while the process lacks descriptors is made again each second, for up to two minutes (`crates/io/src/tables/outage.rs`). The client is told meanwhile that the input is being surveyed.

**Test.** `crates/io/tests/no_descriptors.rs`, which failed before.

**Cost.** A load whose leader never has enough descriptors takes two minutes to fail.

**Attempt to break it.** The first mend went by the end of the error's text, which a user's file can supply. On real processes a load of two lines, with a column called `Too many open files (os error 24)`,
kept its survey for 120 s. The want is now counted where a file or a folder is opened, and no text is looked at. That load fails at once, and `crates/io/tests/forged_errors.rs` checks it.
By the code, this also covers an error that the Parquet reader wraps in its own words, which the first mend missed.
