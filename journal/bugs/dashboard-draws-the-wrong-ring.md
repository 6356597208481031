# The dashboard drew the wrong ring, or none

**State:** mended.

**Found by** an independent test of the dashboard in a browser.

**How it showed.** For a member of a ring of two it drew one of three through other accounts, and for others it said that there
was none. Also: two ids were equal in a CSV, a small batch counted as the night before, an empty result had no download,
unreadable jobs counted as done, a cancelled batch hid the pace, and a path lost its arrows with its snapshot.

**Cause.** It asked each nearby source for one of its shortest rings, and drew the first that had the vertex, whatever its length.

**Fix.** It lists the rings of the row's own length through the vertex, from the payments between members, and draws one that
starts at a source whose shortest ring is that long. The others each had a small fix of their own.

**Test.** `tests/browser/test_rings.py`.

**Cost.** It fetches the payments of the members around the vertex, and gives up with a message beyond 500,000.

**Attempt to break it.** An independent test of the clients traced 347 rings in Chromium. Only a `time` in brackets failed, which is mended.
