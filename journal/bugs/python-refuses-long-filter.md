# Python refused an `edge_where` of 600 KB

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** `load` and `edges_at` failed, though a list may run to a megabyte.

**Cause.** Linux takes 128 KiB in one argument.

**Fix.** A long command line goes through standard input.

**Test.** `test_arguments_may_be_longer_than_a_command_line` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** None yet.
