# A catalogue of over 4 GiB could not be read after its compaction

**State:** mended.

**How it showed.** `catalogue_over_4_gib.rs`: every write was acknowledged, and then the log was called damaged. Backups had
the same encoder.

**Cause.** A compaction was one LZ4 frame, whose size is stored in 32 bits.

**Fix.** A write is any number of frames of about 1 MiB, in the log and in a backup. It still counts only once the head has
moved past its last record. A frame that an earlier build wrote with a truncated size is read by trying each size with those
low bits.

**Test.** `crates/catalogue/src/change.rs`, `no_frame_grows_with_the_catalogue`, which fails when a frame has no limit. The
reproduction passes. One frame of 4.3 GB from the old encoder was read back once by hand, since that takes too much memory
for CI.

**Cost.** A backup of format 4 may have several frames. Nothing else is known.

**Attempt to break it.** A backup and a journal that 9fc7536 wrote were read back on a running cluster. Reading the encoder
found no other size that is cut to 32 bits. The large reproduction was not run again.
