# A restore under a clock that was ahead led to ids used twice, or to a cluster that could not form

**State:** mended.

**How it showed.** In the check of the promises (P20, P25). After a restore a day ahead and 30,000 jobs, a restore with the right clock gave out an id again. After one in 2200 no cluster formed,
and no other restore helped.

**Cause.** Ids went on only from the restore's term, which was then just one more than the store's. Nothing checked that a term fits in half of a run's id.

**Fix.** A restore keeps the counters of the catalogue that it replaces. It refuses a clock past 2093, as `--abandon-term` does such a term. Where an earlier build has left a term that
does not fit, it says to restore into an empty store.

**Test.** `a_restore_goes_on_from_the_ids_in_the_store_if_those_are_ahead_of_its_term` in `crates/coordinator/src/cluster/tests/history.rs`, and `a_restore_takes_no_term_that_does_not_fit` in
`crates/catalogue/tests/backup.rs`.

**Cost.** None.

**Attempt to break it.** Nothing broke. The steps of `docs/backup.md` were followed on real processes after the loss of the coordinator's folder, and the cluster took a batch and a backup afterwards.
