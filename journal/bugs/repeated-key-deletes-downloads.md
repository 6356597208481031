# A repeated `submit --out --key` deleted its own downloads

**State:** mended.

**How it showed.** One job had been removed from the cluster. The repeat emptied every folder, and was then refused.

**Cause.** The command cleared its folders before it knew whether it was a repeat.

**Fix.** A download's label has its batch's key. Before it submits, the command removes only tables that it can show to be another
run's: those with another key, or with no key and another snapshot. Once the batch is accepted it removes those that are neither
its jobs' nor of its key and snapshot. The rest stay until they are replaced, or their job fails.

**Test.** `tests/cluster/downloads.rs`, `a_repeated_key_keeps_its_own_downloads_and_a_new_key_does_not`, found the folder empty
with 9fc7536. The reproduction says `held`.

**Cost.** Labels have new fields. A key that is wrongly used again on another night is refused as before, and now leaves the first
night's tables.

**Attempt to break it.** Not yet made.
