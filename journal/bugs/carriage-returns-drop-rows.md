# Lines that end in CR loaded as one row or none

**State:** mended.

**How it showed.** A file of three edges with the line ends of old Macintosh programs loaded with at most one, and no warning.

**Cause.** Only LF ended a line, so later rows became surplus columns.

**Fix.** CR, LF and CR LF each end a line, in any mixture, outside quotes. Line numbers in errors count them all.

**Test.** `crates/io/tests/tables/guesses.rs`, `a_carriage_return_ends_a_line_unless_it_is_in_quotes`. What is in
`crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A stray CR inside an unquoted field now ends its row, which is then usually refused for its width.

**Attempt to break it.** CR alone, `CR CR LF`, `LF CR`, comments and headers that end in CR, and files of 135 MiB with CR inside
and outside quotes all gave the right edges. A form feed or U+0085 is still no line end.
