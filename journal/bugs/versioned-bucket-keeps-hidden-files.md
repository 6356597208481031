# A versioned bucket keeps each export three times, and `_SUCCESS` is made twice

**State:** the bytes are mended. The marker is mended in versioned buckets, and open in others. **Found by** a night on SeaweedFS.

**How it showed.** The bucket kept 91 MB for 30 MB published. Each replacement created `_SUCCESS` twice, which would fire a trigger before the table is whole.

**Cause.** A part is staged, copied into a turn, and copied out. A plain removal only hides the first two. The earlier marker is replaced with a
[tombstone](late-removal-takes-marker.md) before it is removed.

**Fix.** Hidden files and the marker are removed by their versions. Such a request cannot hit a later marker, so it needs no tombstone. If it is refused, the plain way follows.
The copies of a table that is set aside were at first spared, since they are named like a table's files. They go by their versions too.

| option for the marker in other buckets | |
|---|---|
| Give each marker other bytes, and so another tag | Programs that load every file under a prefix, and earlier releases, expect it to be empty |
| Remove it plainly, and have a successor wait | A frozen publisher could then take the marker of an export that has succeeded |
| Tell markers apart by their tags, and remove one by its own | Every empty object has the same tag, also if it is one part of an upload. S3 has a condition on time only for directory buckets |
| **Keep the tombstone** | It is never empty, so a trigger can tell it from a marker |

**Test.** The three tests of versioned buckets in `python/tests/test_s3_services.py` and `test_s3_late.py`.

**Cost.** Two more requests for each hidden file, in versioned buckets only. A bucket that is taken back to an earlier time has its tables without their markers.

**Attempt to break it.** None yet.

**Still open.** In a bucket without versions, an export that replaces a table creates `_SUCCESS` twice, first as a tombstone. No fix keeps both an empty marker and a true one. A removal that may come late must name something that a later marker lacks. S3 offers a version, which this bucket has not, or a tag, which all empty objects share.
So the name must first hold other bytes, and writing those is a second creation.
`test_a_replacement_creates_its_marker_once` in `python/tests/test_known_files.py` is expected to fail.
