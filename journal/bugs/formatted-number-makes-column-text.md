# One formatted number made its whole column text

**State:** mended.

**Found by** loading one small table as spreadsheets save it.

**How it showed.** Amounts with a `(0.25)`, a `0.25-` or a `−0.25` among them loaded as text in silence, and two such columns compared by their letters.

**Cause.** Words among numbers were refused only if they were fewer than one in ten.

**Fix.** A column that has plain numbers, and otherwise only formatted ones, is refused however many those are.

**Test.** `a_formatted_number_does_not_make_text_of_the_others_in_silence` in `crates/tables/tests/tables/numbers.rs`.

**Cost.** Such a column needs `--type COLUMN=text`, even if no job reads it.

**Attempt to break it.** Versions such as `17.1.2` and addresses were taken for numbers, and refused. Inner groups must now have three digits.
