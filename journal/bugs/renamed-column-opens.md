# A closed column opens when a later snapshot renames it

**State:** open. **Found by** an independent test of access.

**How it shows.** A grant of `night-*` closes `salary`. The next night's table calls it `salary_eur`. The load gives no warning, `grants` still shows the exception, and the user reads the values.

**Cause.** `granted` in `crates/coordinator/src/rights.rs` keeps only the closed names.

**The fix to try.** Have a grant with `--except` record the columns that it opens, so that a new one stays closed until it is granted. Until then, name it beforehand with `--allow-unknown-columns`.

**Test.** `test_a_closed_column_stays_closed_under_another_name` in `python/tests/test_known_access.py` is expected to fail.
