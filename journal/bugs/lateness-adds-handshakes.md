# A node that was behind was dialled the more, the later it was

**State:** mended. The first steps below only moved the limit, and [one connection to a peer](../one-connection.md#what-has-been-built) ended the kind. **Found by** an independent test of overload (B9, P29, P56).

**How it showed.** On 300 nodes the first filtered batch restarted its passes with no fault, and a node with a third of a core stayed out after its cut had healed.

| cause | fix | test |
|---|---|---|
| `ring`'s provider offers P-384 first, at 1.2 ms a handshake against 0.3. Nodes [had changed already](../thousand-nodes.md), but not the HTTP ports, their clients, etcd's or the object stores' | All use `aws-lc`, which offers X25519 with ML-KEM | none: it is a choice of library |
| A call that lost a hedge closed every idle connection to its peer, so the next calls all dialled | Only a call that fails closes them | now `a_thousand_calls_of_which_half_are_given_up_dial_once` |
| A cut was probed every second on a new connection, whether or not the last probe had ended. A fault and a silence each began their own | A node has one probe in flight for a peer, whoever asks | `a_peer_has_one_probe_at_a_time…` |

**Cost.** A probe that began during a cut may run for a failure timeout, and no other starts meanwhile. So a link that has healed can be seen some seconds later, when TCP next repeats its first packet.

## On the shared connection

| cause | fix | test |
|---|---|---|
| Where all holders were late, hedges doubled their load | A hedge or a repeat takes one of its target's ten tokens, and gets it back if it is answered. Ten answers earn one, and so does a second (`crates/runtime/src/budget.rs`) | `holders_that_are_all_slow_get_a_tenth_more_requests` |
| Each probe dialled | It does only while a link of the mesh has not got through | `a_probe_dials_only_while_a_link_has_not_got_through` |
| Both ends dialled their link of the mesh in the same instant: 1.9 dials for each ordered pair of 8 nodes | The end with the greater address waits 20 ms for the other's. It is now 1.5 at 8 nodes, and 1.4 at 32 | `a_night_with_filters_dials_one_and_a_half_times_for_each_pair` |

**Cost.** The first superstep of an epoch may wait 20 ms for each hop. At most ten hedges from one process are under way at a target, and one more each second.
