# A node that was behind was dialled the more, the later it was

**State:** mended in its first steps, which only move the limit. [One connection to a peer](every-node-dials-every-other.md) would end the kind. **Found by** an independent test of overload (B9, P29, P56).

**How it showed.** On 300 nodes the first filtered batch restarted its passes with no fault, and a node with a third of a core stayed out after its cut had healed.

| cause | fix | test |
|---|---|---|
| `ring`'s provider offers P-384 first, at 1.2 ms a handshake against 0.3. Nodes [had changed already](../thousand-nodes.md), but not the HTTP ports, their clients, etcd's or the object stores' | All use `aws-lc`, which offers X25519 with ML-KEM | none: it is a choice of library |
| A call that lost a hedge closed every idle connection to its peer, so the next calls all dialled | Only a call that fails closes them | `a_call_that_is_given_up_closes_no_connection_but_its_own` |
| A cut was probed every second on a new connection, whether or not the last probe had ended. A fault and a silence each began their own | A node has one probe in flight for a peer, whoever asks | `a_peer_has_one_probe_at_a_time…` |

**Cost.** A probe that began during a cut may run for a failure timeout, and no other starts meanwhile. So a link that has healed can be seen some seconds later, when TCP next repeats its first packet.
A caller that gives up early on a dead link may meet up to eight dead connections, where it met one.
