# A node was ready, or drained, before the catalogue had a copy beside the coordinator's

**State:** mended. **Found by** an independent test of copies and membership.

**How it showed.** On two machines with slow links and a catalogue of tens of megabytes, one was replaced with its disk. Its `/readyz` was 200 and `under_replicated` 0 while it had only a part of the base, and no stamp.
The coordinator's machine was replaced next, as the manual allows, and everything was lost (P12, P14, P132, P137). A drain did the same if the new machine had room for the data and not for the catalogue (P22).

**Cause.** Readiness and drains looked only at shards and votes. A draining node stopped being a keeper at once, and nothing asked whether another had become one.

**Fix.** The keepers have one answer, `Custody`: a present keeper that would outlast the store has a base and the acknowledged writes, or that is on its way, or no disk can take it.
A drain ends only with the first. So does the readiness of a node on a blank or old folder, which must also have written down a stamp and have its vote. Any other node waits while a base is on its way.
`under_replicated` counts the catalogue while such a node waits.

| option | outcome |
|---|---|
| Ask whether any machine has ever had a base from this leader, as confirmations do | That remembers the very disk that has been replaced |
| Have every node wait for a base | On full disks a new leader cannot tell whether a keeper has one, so a rolling restart would never end |
| Always count a missing base in `under_replicated` | It would be 1 for a moment after every change of leader, with nothing missing |

**Test.** `crates/coordinator/src/cluster/tests/custody.rs`, and `the_catalogue_is_in_custody_only_while_a_keeper_apart_from_its_host_has_a_base`.

**Cost.** Readiness waits for the catalogue's transfer. A drain does not end while no other disk has room for it.
