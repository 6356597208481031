# A file without a header was cut at the wrong delimiter, with no warning

**State:** mended.

**How it showed.** `1;2;0,5;1,5`, with decimal commas, loaded as an edge from `1;2;0` to `5;1` (P61). So did the edge lists of NetworkX, whose attributes have commas.

**Cause.** The delimiter is the first of tab, comma, semicolon, bar and space that the first line has. That guess was not warned of.

**Fix.** It is warned of if there is no header and an id of the first line holds another delimiter, or a space and a number. The reading is as it was, since `1|2,3|4` may
well be an edge between two strings.

**Test.** `a_delimiter_that_may_be_the_wrong_one_is_warned_of` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** Such ids draw a needless warning, unless they are quoted or the file has a header.

**Attempt to break it.** The first cases are warned of on a cluster. Ids such as `acct 7` in a file without a header draw the needless warning that is named above.
`a b<TAB>5` with `--string-ids` is still cut at the tab in silence, since such ids have no number.
