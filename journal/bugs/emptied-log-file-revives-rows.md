# A Delta commit of no bytes brought deleted rows back

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A power cut left a commit's file empty. The table loaded at its latest version, with the rows that this commit had deleted.

**Cause.** An empty file has no actions, so the kernel takes it for a commit that changes nothing. An Iceberg list of manifests that ended after its header likewise gave a table without rows.

**Fix.** Both are refused as cut short, the list only if its snapshot's summary counts some files. Comparing those counts exactly was not chosen: they are optional, no reader checks them, and a writer's wrong total would refuse a sound table for good.
So a long list that is cut exactly between two blocks goes unnoticed, as does a commit that is cut exactly at the end of a line.

**Test.** `test_a_delta_commit_of_no_bytes_is_refused` and `test_a_list_of_manifests_that_has_only_its_header_is_refused`.

**Cost.** None.
