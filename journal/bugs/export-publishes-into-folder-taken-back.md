# An export published into a folder that had been given to another user

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** While Ann's export was staging, the operator took her folder back and gave it to Bob, who saved a table there. Her export then replaced that table with her own (P57).

**Cause.** The folder's mark was read only when the export began.

**Fix.** It is read again once each turn has been taken, as the lead and the token are. A new owner who publishes after that look ends the turn, and the next one is refused.

**Test.** `test_an_export_does_not_publish_into_a_folder_that_was_taken_back` in `python/tests/test_known_files.py`.

**Cost.** One more look at the mark for each 16 tables of a user's export.
