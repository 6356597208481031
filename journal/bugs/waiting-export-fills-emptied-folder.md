# An earlier export fills a folder that a later failure has left empty

**State:** open. **Found by** an attempt to break [the fix for `submit --out`](waiting-submit-fills-emptied-folder.md).

**How it shows.** Last night's `export` ends after tonight's job of the same name has failed. Its table then passes for tonight's, unless another of its jobs meets a later table.

**Cause.** An empty folder does not say who emptied it. Only `submit --out` leaves word that it waits, and only downloads answer.

**The fix to try.** Have exports leave and answer those notes too, or keep a lasting note of each failure beside its folder.

**Test.** `test_an_earlier_export_leaves_a_folder_that_a_later_failure_has_emptied` in `python/tests/test_export.py` is expected to fail.
