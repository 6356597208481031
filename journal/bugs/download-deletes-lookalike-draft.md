# A download deleted a user's `.draft-report`

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** `result --out` and `export --join` deleted any file called `.draft-` and six letters or digits.

**Cause.** That was the name of a download's draft, and one that nobody had locked was taken to be left over.

**Fix.** A draft is called `.phantom-draft-` and sixteen random characters.

**Test.** `crates/publish/src/tests/rule.rs`, `a_users_file_is_not_taken_for_a_draft`.

**Cost.** A draft that a killed download of an earlier release left behind stays.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
