# An object that was overwritten during a load gave a mixed snapshot

**State:** mended.

**How it showed.** The load succeeded with some vertices of each version.

**Cause.** The plan recorded each entity tag, and no read looked at it.

**Fix.** Every answer from S3 must have the tag and the size that were listed. Checking the answer works even on a server that
ignores `If-Match`. See also [input-replaced-mixes-rows](input-replaced-mixes-rows.md).

**Test.** `crates/io/src/tables/s3.rs`, `an_object_is_read_only_in_the_version_that_was_listed`. It failed with the check taken
out. The reproduction now says `held`.

**Cost.** None known.

**Attempt to break it.** A Parquet vertex table was replaced by one of the same length, with its rows reversed, before each of a
load's requests in turn. Every such load failed and said that the object had changed.
