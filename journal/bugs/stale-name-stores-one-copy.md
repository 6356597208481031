# A stale host name put both copies of an output on one machine

**State:** mended.

**How it showed.** With one node's host name leading to another node, jobs in groups of one node were done with `under_replicated` 0. After
one machine was killed their results could not be fetched.

**Cause.** A connection proved only that its other end was some member. The wrong node stored and acknowledged the parts, and the leader
credited the one that was meant.

**Fix.** The first frame of a connection has the address that was dialled, and a node refuses calls and links that were meant for any but
its own. The probe is refused too, so one end sits out as for a cut. A node that starts answers nobody until a leader has welcomed it,
because it may have taken over the very address of a node that the leader still counts on.

**Test.** `testing/simulation/tests/links.rs`, `outputs_are_on_two_machines_while_an_address_leads_to_another_node`, in a scenario of its
own. Without the fix a part "was acknowledged, but is durable only on machines {2}". Also `crates/transport/tests/calls.rs`,
`a_server_carries_out_no_call_that_was_meant_for_another_address`. The reproduction says `held`. No test covers the wait for the welcome.

**Cost.** The protocol changed: a connection's first frame is longer by an address.

**Attempt to break it.** Nodes that advertise a host name, a second address or one that is translated still work. Two live nodes that
advertised the same address evicted each other over 3,000 times in a minute, and no job ended. Each also answered for the other. A node's
address now stands for its name too (`Address::owned_by`), so the one that the address does not lead to sits out as for a cut, and the same
jobs ended in 3 s. `tests/cluster/addresses.rs` shows it. With that, a node that takes over another's address refuses its calls whether or
not it waits for the welcome. Two nodes that shared their name as well still evicted each other, which is [mended](clones-evict-each-other.md).
