# A dead Iceberg writer's rows were loaded

**State:** mended.

**Found by** an independent check of the known issues.

**How it showed.** A writer was killed between writing its metadata and committing it. With no catalogue near, the folder loaded
with only the uncommitted rows, and with the warning that a sound table got too.

**Cause.** A single sound head was taken for committed. Such a folder equals a committed one byte for byte.

**Fix.** A folder is read only at a file that a catalogue, a hint or a commit by renaming confirms. The refusal says how to get
the path from the catalogue, and names no unconfirmed file. The rules that weighed unconfirmed files against each other are gone.

**Test.** `python/tests/test_iceberg_commits.py`, `test_a_dead_writers_file_is_neither_loaded_nor_suggested`.

**Cost.** A table whose catalogue is a service must be named by its metadata's path, or with `@V`.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
