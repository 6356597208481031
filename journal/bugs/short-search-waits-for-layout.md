# A short search waits for minutes if its snapshot has no layout

**State:** open. **Found by** an independent check of clients' records.

**How it shows.** A user with long jobs running asks for a two-hop search on a snapshot that has not been used lately. It waits for its turn for over five minutes, with memory to spare.

**Cause.** `dispatch::express` takes only a layout that stands. Only the ordinary order builds one, and that skips a user who has no slot.

**The fix to try.** Let a short search have a layout built when there is room for it.

**Test.** `tests/sandboxed/test_short_search_waits_for_layout.py`, which is expected to fail.
