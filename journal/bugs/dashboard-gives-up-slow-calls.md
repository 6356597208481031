# The dashboard gave up a lookup or a download after 120 s

**State:** mended.

**Found by** reading the code.

**How it showed.** It said that the coordinator does not answer, however well the call went.

**Cause.** The limit was on the whole call.

**Fix.** It is on silence. Each byte renews it, and so does word that [the nodes are at work](slow-lookup-never-answers.md).

**Test.** `tests/browser/test_patience.py`.

**Cost.** A small request every 30 s during a long one.

**Attempt to break it.** None yet.
