# `gs://` and `s3a://` were written as local folders

**State:** mended.

**How it showed.** `result`, `submit --out` and `export` exited with 0, and made a folder called `gs:`.

**Cause.** All that did not begin with `s3://` was taken for a path.

**Fix.** A destination that begins with a scheme and `:/` is refused, unless it is `s3://`. `generate` refuses that too.

**Test.** `tests/cluster/downloads.rs`, `no_url_is_taken_for_a_local_folder`. With 9fc7536 the first command succeeded. The
reproduction says `held`.

**Cost.** A folder whose name ends with a colon must be written `./name:/`.

**Attempt to break it.** The check was read, and its test and the reproduction were run again. Nothing was found.
