# Readiness ignores data that is kept for a newer backup

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After an older backup was restored, two hosts were replaced in turn, each once all nodes were ready. The newer backup's snapshot was then lost.

**Cause.** Readiness looked only at what the catalogue lists.

**Fix.** A node is not ready while repair may yet add a copy of something unlisted. What has no copy left does not hold it up.

**Test.** `a_blank_node_also_waits_for_what_the_catalogue_does_not_list_unless_that_is_lost` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** After a restore, a node is ready later.

**Attempt to break it.** It held while a holder of such data was frozen.
