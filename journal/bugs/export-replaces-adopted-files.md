# An export replaces files that an Iceberg table has adopted

**State:** open. It is what is left of [the same fault with Delta](export-breaks-delta-table.md).

**How it shows.** A job is exported, an Iceberg table elsewhere takes its files with `add_files`, and a later job of that name is exported to the same folder.
The table's readers then fail on a missing file. They never get the later job's rows, since an exported file is named after what decides its rows.
A download is always `result.parquet`, so there they would.

**Cause.** `add_files` reads the files and writes only in its own table's folder. The table needs the old paths to stay, and readers of `DIR/<name>/*.parquet` need them gone.

| option | why not |
|---|---|
| Never replace a table unless a flag says so | Every nightly export into the same folder, which release 0.1 documents, would fail on its second night. It would then be given the flag for good |
| Keep the old files under hidden names | The table still cannot be read, and every export takes twice the room |
| Publish links to files that stay | `add_files` records the path that it is given, and S3 has no links |
| Search the tables of a SQLite catalogue near the folder | It reads every manifest of every table on each export, and finds nothing in S3 or with a catalogue that is a service |

**To avoid it,** export each night to a folder of its own.

**Test.** `test_an_export_spares_files_that_a_table_elsewhere_has_adopted` in `python/tests/test_iceberg_commits.py` is expected to fail.
