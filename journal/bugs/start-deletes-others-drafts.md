# A node deleted every `*.draft` in its data folder

**State:** mended, but for a file in a node's own folder with the very name that its next drafts have.

**How it showed.** A node was started with a `--dir` whose `data` folder also held a user's `thesis.draft`. The file was gone afterwards.

**Cause.** `PackStore::open` took every name that ends in `.draft` for an unfinished file of its own.

**Fix.** It deletes only the names that a node gives: a pack's number in eight digits or more, `scratch-N.draft` and `speed.draft`.

**Test.** `crates/storage/tests/versions.rs`, `a_start_deletes_only_the_drafts_that_a_node_makes`.

**Cost.** None. A user's file with exactly one of those names, such as `00000102.draft`, still cannot be told from a node's.

**Attempt to break it.** Every place where this build or 9fc7536 creates a file on a node's disk was read. Their drafts have just those three names, spelled in the same way, so none is left behind. Nothing was found.

**A date for a name.** A start still deleted `data/20270102.draft`. It now deletes only a draft whose number is less than a million past the last pack's.
New names for drafts would have told them all apart, but those that an earlier release left would have stayed for ever. `test_a_node_deletes_no_file_that_is_only_named_like_its_drafts` shows it.
