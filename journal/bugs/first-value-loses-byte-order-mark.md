# A row's first value loses a leading U+FEFF

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** The mark was dropped at the start of a line and kept in any other column, so one id became two vertices.

**Cause.** A mark at the start of a line is taken for the start of a file that was joined to another.

**Fix.** A mark before any field without quotes counts as a space. Quotes keep it in any column. The first fix refused a marked id in a later column, and left a first value to lose its mark.

**Why it is not kept.** A header that was put before a spreadsheet's file, as by `cat`, has the very same bytes as a first value with a mark. It is the commoner of the two, and loads rightly today.
Keeping the mark would change its first id, and refusing would stop it from loading.

**Test.** `an_id_does_not_lose_a_byte_order_mark_in_one_place_and_keep_it_in_another` in `crates/tables/tests/tables/guesses.rs`.

**Cost.** The start of each field that is not a plain integer is looked at.

**Attempt to break it.** It found a mark after a space that was not refused, and now is.
