# Congested links restarted a load again and again

**State:** mended for loads; [something is left](../narrow-night.md#what-is-left). **Found by** [the narrow night](../narrow-night.md).

**How it showed.** On 48 nodes with TLS and links of 1 Mbit/s, a load started 60 times in eight minutes. Peers "were silent" or reset their connections, though none had failed (B4, P39).

**Cause.** Four deadlines still counted more than silence, and two things made silence.

- TLS shows nothing of a record of 16 KiB until all of it has come, which took one connection among 47 many seconds.
- A link's handshake has four round trips, and none of them counted as progress.
- A port holds 64 handshakes, and evicts one after 2 s. Each new epoch has every node dial every other, so they evicted each other, which began another epoch.
- By reading: a node and its leader each allowed one timeout for a whole message, such as a greeting with its stock, a long order, or 4 MiB of the catalogue's tail.
- A blob that took over a second was asked of the other holder too, and a late excerpt had its whole shard fetched twice beside it. That tripled the traffic just when links were full.
- TCP can starve one connection for 8 s on a full link, and among a thousand some always is.

**Fix.** Reads are counted beneath TLS (`Arrivals` in `crates/transport/src/silence.rs`), and exchanges, calls, handshakes and sessions all go by that count. A coordinator sends heartbeats while a long message is arriving.
A member's address has eight places for handshakes from which nobody is evicted, and a slow handshake that is evicted is begun again. A holder is late only once it has taken four times as long as most lately have, and a fetch that times out
while others arrive is repeated. Last, once probes have found two links with no node in common sound that had stopped the same running work, nodes bear silence three times as long until that work has saved.

**Test.** In `crates/transport`: the two `one_record_of_tls_…`, `the_handshake_of_a_link_may_take_longer_than_the_timeout`, `a_members_host_keeps_a_handshake_that_strangers_would_evict` and `a_slow_handshake_that_is_evicted_is_begun_again`.
Also `a_holder_that_is_no_slower_than_the_others_have_just_been_is_not_late` and `false_alarms_between_several_pairs_make_nodes_patient_until_the_pass_has_saved`.

**Cost.** After such false alarms, a link that then dies is found in 24 s instead of 8. A dead node is found as soon as before. A node that has lost both holders of a blob, while it fetches others, may take four timeouts to say so.
Silences of over 24 s still restart work.

**Attempt to break it.** None yet.
