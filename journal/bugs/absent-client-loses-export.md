# An export was refused because its client had been away

**State:** mended. **Found by** the simulation, with `--away --replay 900171`.

**How it showed.** Both holders of a part were away for 78 s. When they were back, the export's client was told that it "was given up".

**Cause.** The client was held in another request meanwhile, as a paused or cut-off one would be. An export that cannot run is dropped after a minute without a question, so that it does not hold its folder.
That was kept as the export's outcome, and then as its command's.

**Fix.** It is dropped with an error that passes, and such an error is not kept. The client's next request begins the export again, as it does under a new leader. If the holders are still away then, it is answered as any new export is.

**Test.** `an_export_that_was_given_up_while_its_client_and_holders_were_away_begins_again` in `crates/coordinator/src/cluster/tests/exports.rs`.

**Cost.** None.

**Attempt to break it.** None yet by anyone else.
