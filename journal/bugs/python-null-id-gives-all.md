# `ids=[None]` returned every row

**State:** mended.

**How it showed.** Asking for the parents of a search's sources gave the whole result.

**Cause.** `None` and `False` leave a flag out, and with no flag the command fetches everything.

**Fix.** A missing id, from Python, Arrow or pandas, matches no row. An id that is neither an integer nor a string is refused, and
so is a boolean for `top` or `path_to`.

**Test.** `test_an_id_that_is_missing_matches_no_row` in `python/tests/test_client.py`, which fails without the fix. The
reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** `ids=[None]` with `top` still gave the leading rows of the whole result, and `path_to=[None]` or `top=[]`
gave every row. These are now refused. A missing string in pandas is NaN, which was refused as a float, and now matches no row.
The test has these cases, and failed before.
