# The metrics failed just when the leader waited

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** `/metrics` was 503 once a write waited, and for a user's token on any catalogue that had ever been restored. So the alert for a waiting leader could not fire (P64, P120).

**Cause.** Only one of the scrape's three listings was allowed to fail. And tokens were doubted for ever after a restore.

**Fix.** A leader that waits reports that and its nodes, within 2 s, whichever listing is held up. Tokens are doubted only until the nodes have first vouched for the restore. One that cannot be checked is told only that the coordinator leads and waits. `status` is answered on a catalogue that has gone back, too.

**Test.** `tests/cluster/lost_catalogue.rs`, `the_metrics_show_a_wait_whether_the_catalogue_is_old_restored_or_blank`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
