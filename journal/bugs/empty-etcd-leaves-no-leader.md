# An etcd that came back empty left running coordinators with no leader

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Each coordinator logged that the catalogue had gone back to write 0. None led and none exited until they were restarted (P18, P39).

**Cause.** A coordinator that has seen the store go back may lead while nodes are calling, but an empty store was left out of that rule. The exception dated from before nodes could give a whole catalogue back.

**Fix.** The exception is deleted.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_store_that_is_emptied_under_running_coordinators_gets_the_catalogue_back`.

**Cost.** None known.

**Attempt to break it.** None yet.
