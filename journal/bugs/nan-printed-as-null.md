# `result` printed NaN and infinity as null

**State:** mended.

**How it showed.** A property that was NaN or infinite looked missing in `result --top … --with`.

**Cause.** JSON has no such numbers, and the library writes null for them. The table is made from the same values.

**Fix.** They are printed as `NaN`, `Infinity` and `-Infinity`, which are strings under `--json`.

**Test.** `a_number_that_is_not_finite_is_not_printed_as_missing` in `src/commands/result.rs`.

**Cost.** A reader of `--json` may meet a string in a column of floats.

**Attempt to break it.** NaN, infinity and NULL stay apart in the rows that the Python client fetches with `top`. Nothing was
found.
