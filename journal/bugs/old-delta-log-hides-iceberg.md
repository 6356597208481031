# An old Delta log hid a live Iceberg table

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** After a migration in place, the folder loaded as on the day of the move, every night.

**Cause.** The first `_delta_log` decided, and no other log was looked for.

**Fix.** With two logs both are read, and must list the same columns and files. A log that cannot be read, such as Hudi's, refuses
the folder too. A path that ends in `_delta_log` or names Iceberg's metadata chooses.

**Test.** `python/tests/test_lake_layouts.py`, `test_a_folder_with_two_logs_loads_only_while_they_agree` and
`test_a_log_that_cannot_be_read_is_not_hidden_by_another`.

**Cost.** Both logs are read. A table whose second log lags, as UniForm's may, needs `/_delta_log`.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
