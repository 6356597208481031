# `up` ignored some changed settings, and could not take one back

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** `up --machines 1` on two existing nodes succeeded and changed nothing. So did a smaller `--coordinators`. Once `--keep-results` had been given, no flag stopped the removal of results.

**Cause.** `--machines` was applied only to added nodes, and the larger number of coordinators was taken. A flag that is left out keeps its stored value, and the default of `--keep-results` had no spelling.

**Fix.** Both numbers are refused if they cannot be applied, before anything is stopped or saved. `--keep-results never` removes the stored time. A smaller `--nodes` gives a warning, as before.

**Test.** `a_number_that_cannot_be_applied_is_refused` and `results_can_be_kept_for_ever_again` in `src/local/plan.rs`.

**Cost.** A script that gives a number that the cluster does not have must leave it out.

**Attempt to break it.** It found nothing.
