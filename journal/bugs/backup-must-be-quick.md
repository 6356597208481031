# A backup that took over 12 s to build was never received

**State:** mended.

**How it showed.** By reading, and then against a scripted coordinator: the client gave up on each try after 12 s, and on all
after 120 s.

**Cause.** A backup had the time limit of any small answer.

**Fix.** The client waits for up to an hour, for as long as the coordinator says that it leads when it is asked every 8 s.

**Test.** `crates/client/tests/failures.rs`, `a_backup_may_take_long_while_its_leader_lives`, which fails with the old limit.

**Cost.** None known.

**Attempt to break it.** By reading. The client's wait relies on `/readyz`, which could hang for 8 s under a new leader of a
restored catalogue, and now answers at once.
