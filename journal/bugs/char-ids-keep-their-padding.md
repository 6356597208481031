# An id from a `char(n)` depended on how it was stored

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** Padded ids matched no literal, and ends of two widths made two vertices of one id. Reading ids as they were stored mended that only for writers that do not pad, and not in partitions.

**Cause.** [Padding](delta-char-not-padded.md) counted in an id, though not in a filter on the same column.

**Fix.** If any column of ids is a `char(n)`, all ids with its prefix lose their last spaces, in the one place where rows become ids. Other columns are included because a copy of a `char(n)` is a padded string.

**Test.** `test_the_padding_of_a_char_is_no_part_of_an_id` in `python/tests/test_lake_types.py`.

**Cost.** Such ids are copied once more. A program that gave them with their spaces must leave those out.

**Attempt to break it.** None yet.
