# A spoilt copy cost the earlier table

**State:** mended. **Found by** a test on SeaweedFS 4.18, whose `UploadPartCopy` spoils the objects of an encrypted bucket.

**How it showed.** `--replace` left the folder empty, and blamed other downloads.

**Cause.** A turn copied over the earlier table or removed it, and only then read the new footers.

**Fix.** Before it touches anything, a turn reads the footers of its own copies, and copies a few known bytes by an upload. If those come out wrong, it copies its files plainly, as on a server
without uploads. The footers under the final names are now read before the earlier table's files go.

A trial with the first real file would cover a server that spoils only large objects, and would copy up to 5 GB once more. Such a server costs an export only its marker, but still costs a download the earlier file, whose name is the same.

**Cost.** About ten small requests for each table, and two for each file.

**Test.** `test_a_server_that_spoils_copies_costs_no_table`.
