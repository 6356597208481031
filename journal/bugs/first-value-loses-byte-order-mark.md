# A row's first value loses a leading U+FEFF

**State:** mended where it split a vertex, and otherwise open.

**Found by** an independent test of the connectors.

**How it showed.** The mark was dropped at the start of a line and kept in any other column, so one id became two vertices.

**Cause.** A mark at the start of a line is taken for the start of a file that was joined to another.

**Fix.** An id that starts with a mark elsewhere is refused, unless it is in quotes, which keep the mark in any column.

**Why the rest stays.** A header that was put before a spreadsheet's file, as by `cat`, has the very same bytes as a first value with a mark. It is the commoner of the two, and loads rightly today.
Keeping the mark would change its first id, and refusing would stop it from loading.

**Test.** `an_id_does_not_lose_a_byte_order_mark_in_one_place_and_keep_it_in_another` in `crates/tables/tests/tables/guesses.rs`. The test after it is expected to fail.

**Cost.** One more byte is looked at for each id that is text.

**Attempt to break it.** None yet.
