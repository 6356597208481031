# An etcd member that came back empty and alone gave a second leader

**State:** mended.

**How it showed.** In the check of the promises (P15, P31). One member of three lost its disk, and started as a cluster of one at the same URL. A coordinator that was then restarted led a blank
catalogue there, and for a minute some clients were told that no job or snapshot existed. Nothing was lost.

**Cause.** The first member that answered was believed. Nodes that have a leader call no other, so they could not show that the catalogue was wrong.

**Fix.** That there is no head is believed only if no member has one. The coordinator goes on with a member that has. If all the others are out of reach at that moment, only
[the rule for a blank catalogue](backup-of-blank-catalogue.md) is left, since a new cluster looks the same.

**Test.** `a_member_that_has_come_back_as_an_empty_cluster_of_its_own_hides_no_catalogue` in `crates/catalogue/tests/etcd.rs`.

**Cost.** While the store is blank, each read of the head asks every member, and waits up to 2 s for one that hangs.

**Attempt to break it.** Nothing broke. With one member of three paused, `up` of a new cluster took 3.3 s instead of 0.2 s. With one killed, and at every later start, it took as long as before.
