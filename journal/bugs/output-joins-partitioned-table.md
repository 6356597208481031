# Output landed inside another program's table

**State:** mended.

**How it showed.** A joined export or a download was written beside Spark's `day=1/` or Hive's `000000_0`. In S3 it took over or
deleted that table's `_SUCCESS`.

**Cause.** Only files directly in the folder were looked at, and only by their suffix.

**Fix.** The survey reads what readers read: every file that is not hidden, at any depth, judged by its last bytes. Partitions, a
lake's log and a marker with contents refuse the folder too. So does a parent that is a table, and for `submit --out` and a plain
export a `DIR` with another program's partitions.

**Test.** `crates/io/src/tables/publish/tests.rs`, `no_table_is_written_into_another_nor_takes_its_marker`. It fails if the search
for other tables finds nothing. The reproduction says `held`.

**Cost.** One read for each of the user's other files. A folder with any Parquet file below it, a link to a folder, or over 10,000
entries of the user's is refused.

**Attempt to break it.** Ordinary uses were tried for false refusals: `--out .`, a folder for each job beside the input or in
`generate`'s folder, `day=N` as a destination, and a marker of the user's in `DIR`. All were accepted. Three that 9fc7536 accepted
are refused: a result inside another result's folder, one beside a link to a folder, and a second night in a `DIR` that has a job
called `_temporary`.
