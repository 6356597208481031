# A repeated `submit --out --key` deleted its own downloads

**State:** mended.

**How it showed.** One job had been removed from the cluster. The repeat emptied every folder, and was then refused.

**Cause.** The command cleared its folders before it knew whether it was a repeat.

**Fix.** The command [removes nothing until the batch is accepted](refused-batch-deletes-downloads.md), and then leaves the tables
of the batch's own jobs. A first version kept the key in the file's label; the audit showed that two downloads of one job then
differed in their bytes.

**Test.** `tests/cluster/downloads.rs`, `a_repeated_key_keeps_its_own_downloads_and_a_new_key_does_not`, found the folder empty
with 9fc7536. The reproduction says `held`.

**Cost.** None beyond that fix's.

**Attempt to break it.** The first fix still lost tables to any refused command that had no key, or a key and a mistyped snapshot.
That is now mended, and the reproduction still says `held`.
