# A folder loaded though its writer's record showed that it was not whole

**State:** mended.

**Found by** an independent test of the connectors.

| how it showed | cause |
|---|---|
| A part of a Databricks task that was run again doubled its payments | Only `removed` was read of `_committed_…` |
| A failed unload of Redshift's left parts of two nights, and they loaded | Only the names were read of the manifest |
| Stale parts beside Dask's `_metadata` loaded | It was not read |
| An export whose leader was killed loaded with most rows missing | Phantom's own `.publishing-…` was not known as a draft |

**Fix.** `listing/records.rs` holds a folder to all that each record says: every listed part is there with its size or its rows, and no part is there that the record should list and does not.
A glob that takes all of a folder is judged as the folder is. An empty `_committed_…` beside Databricks' parts is refused. A folder with Phantom's drafts and no `_SUCCESS` is refused, since the marker goes before any part changes.

Reading only the listed parts was not chosen. The record may be the stale one, as the manifest was here.

**Still so.** A part of Databricks' whose write has neither `_started_…` nor `_committed_…` loads, as it does in Databricks, which vacuums old records. An export does not record how many parts it has, so a copy of one that lacks some loads.

**Test.** `crates/tables/tests/tables/records.rs`, and `test_a_folder_that_differs_from_its_summary_is_refused`.

**Cost.** One read of `_metadata`. A folder whose part was renamed by hand is refused until its record is removed.
