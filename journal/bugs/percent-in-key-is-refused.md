# A user could not name a path with `%` in a bucket

**State:** mended. **Found by** an independent check of the promises.

**How it showed.** Spark and Hive write a partition such as `hour=10%3A00`. A user could load its table, but naming that folder was refused as "missing or outside the roots". So was an export to such a path, and any path under a root with `%`.

**Cause.** To keep `%2e%2e` from leading out of a root, every `%` was refused. But Phantom takes a key literally, and escapes the `%` in each request.

**Fix.** A path is refused only if it would hold `..` once decoded, which a proxy before the store might do a second time (`holds_object` in `crates/delegate/src/roots.rs`). The root is still compared with the path as it is spelled.

**Test.** `a_key_may_have_escapes_that_lead_nowhere_else`, and `test_a_user_loads_from_and_exports_to_keys_with_percent_signs` in `python/tests/test_s3.py`, which failed before.

**Cost.** A partition whose value has `/../` in it still cannot be named by a user.

**Attempt to break it.** None yet by anyone else.
