# A matrix of over 1 GiB loaded though it was cut short

**State:** mended.

**Found by** the work on damaged input.

**How it showed.** Its entries were not counted.

**Cause.** Only the survey counted them, and that must be short.

**Fix.** The reader counts those that the survey has not.

**Test.** `a_matrix_that_is_too_long_for_a_survey_must_be_whole_too` in `crates/tables/tests/tables/damage.rs`.

**Cost.** One thread reads such a file.

**Attempt to break it.** None yet.
