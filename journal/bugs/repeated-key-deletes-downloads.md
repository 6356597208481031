# A repeated `submit --out --key` deleted its own downloads

**State:** mended.

**How it showed.** One job had been removed from the cluster. The repeat emptied every folder, and was then refused.

**Cause.** The command cleared its folders before it knew whether it was a repeat.

**Fix.** With a key, the command first removes only tables of another snapshot. Once the batch is accepted it removes those that
are not its jobs'. If the cluster knows neither key nor snapshot, it removes those whose jobs the cluster does know. A first
version kept the key in the file's label; the audit showed that two downloads of one job then differed in their bytes.

**Test.** `tests/cluster/downloads.rs`, `a_repeated_key_keeps_its_own_downloads_and_a_new_key_does_not`, found the folder empty
with 9fc7536. The reproduction says `held`.

**Cost.** A keyed command that cannot reach the cluster, or is refused, leaves earlier tables on a snapshot of the same name. It
exits with an error. One with such tables in its folder submits twice.

**Attempt to break it.** Not yet made.
