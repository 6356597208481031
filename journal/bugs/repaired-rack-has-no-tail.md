# A rack whose disk was freed got the results, but not the catalogue

**State:** mended. **Found by** an independent test of the core.

**How it showed.** The second rack's only disk was full during a batch. Once it was freed, `under_replicated` returned to 0. The loss of the first rack then lost a done job (P12, P16).

**Cause.** A keeper that had failed was tried again only for the next write, or after a minute.

**Fix.** It [asks for a base](freed-disks-keep-no-catalogue.md) once it has room, and the leader then appoints it anew.

**Test.** `crates/coordinator/src/history/keepers/tests.rs`, `a_keeper_that_has_failed_is_tried_again_as_soon_as_it_has_room`.

**Cost.** None known. `under_replicated` still does not count tails, so it may reach 0 a second early.

**Attempt to break it.** None yet.
