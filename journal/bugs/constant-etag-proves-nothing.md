# An ETag that never changes kept last night's rows

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A gateway gave every object the ETag `000…0-1`. A watch list was rewritten with the same size, and `--like` kept its old rows.

**Cause.** An object's version was its ETag alone.

**Fix.** A tag that cannot be a digest, since it has under four different digits or is the MD5 of no bytes, counts only together with the object's time. That holds for `--like`, for a repeated load, and for each read.

Adding the time to every tag was not chosen. Snapshots have stored their objects' versions, and a file that is written again with the same bytes is meant to count as unchanged.
A server that kept a plausible digest for changed bytes would look just like that.

**Test.** `a_tag_that_every_object_may_have_is_no_version`.

**Cost.** The first `--like` on such a server reads everything again.
