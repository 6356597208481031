# A sample that began inside a quoted field turned integer ids into strings

**State:** mended.

**How it showed.** A valid CSV file of over 32 MB had addresses of several lines, one of them `020, 7946, London`. Its ids became strings, so components were named by
other vertices (P61). In the same way a column of numbers became text.

**Cause.** A large file is sampled in 16 places, each from the next line break, and any line of the right width was believed.

**Fix.** Such a sample forgets what it has seen whenever it meets what may be the end of a quoted field: a row of another width, a malformed one, or a field that ends in
a quote and does not begin with one. A sample that lies wholly inside one field is still believed.

**Test.** `a_sample_that_starts_inside_quotes_does_not_decide_a_kind` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** A file whose unquoted fields often end in a quote has fewer rows sampled.

**Attempt to break it.** The first cases load rightly on a cluster. But if every row ended in an inch mark, all samples but the first were forgotten, and a column of
numbers that began with NULLs became text. A sample now forgets only up to the first single quote, after which it is outside any field
(`a_sample_is_believed_though_all_its_rows_end_in_a_quote`, which failed before).
