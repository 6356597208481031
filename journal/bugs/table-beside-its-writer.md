# A table could not be loaded while its writer committed

**State:** mended.

**Found by** `test_a_spec_reads_one_version_of_a_table_that_it_names_twice`, which failed once in CI.

**How it showed.** A load of a Delta table failed with "`_delta_log/00000000000000000005.json`: it changed during the load". No answer was wrong.

**Cause.** delta-rs commits by linking `5.json#1` to `5.json` and then removing the first name, as `strace` shows. That moves the file's time of change, to which every read is held.
It was one of a kind: a load took for granted that a table stands still while its log is read.

| the writer | the load failed because |
|---|---|
| removes the draft's name of a commit | its time of change had moved |
| replaces `_last_checkpoint`, a checkpoint or `version-hint.text` | it was another file |
| is still writing or linking a data file, a manifest or metadata when the folder is listed, and commits before the log is read | the listing had the file's earlier length or time |
| renames a draft, or vacuums, between the reading of a folder and the look at one of its names | the name was missing. A node then tried once more, which mostly hid this |

**Fix.** On a disk, a file that a log names is looked at when it is first needed, which is after its commit. It is held to that version from then on. A listing only names what has gone meanwhile, and that
still fails the load of a folder with no log. A reading of a log that fails is repeated until the log is the same before and after it, at most eight times in all.

| rejected | why |
|---|---|
| leave the time of change out for a log's files, or allow it to move when the number of links does | It is the only thing that shows a rewrite which keeps the size and the time of modification. It would mend one row of four |
| read only the file that changed again | The kernel streams commits and checkpoints, and may have used part of it. A newer hint also needs a newer listing |

**Test.** `python/tests/test_lake_writers.py` takes a lease on a file, which holds the load between its look at that file and its opening. Ten cases failed before, and one more demands that a committed file
which changes still fails the load. The names that go during a listing have tests in `walk.rs` and `listing.rs`.

Beside a writer that committed, checkpointed and cleaned up without a pause, 2 of 291 loads of a Delta table failed before and none of 304 after. For Iceberg it was 1 of 264, and none of 280.

**Cost.** One more `stat` for each file of a table on a disk. A log that is really broken is read twice before it is refused.

**Still so.** An Iceberg folder is refused while a writer has written its metadata and has yet to commit it, since [nothing there shows](../iceberg-commits.md) whether it has. Its metadata's path always loads.
