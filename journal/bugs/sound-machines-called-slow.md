# Machines that were cut from their peers were called slow

**State:** mended. **Found by** two independent checks of the promises.

**Cause.** A link is measured by the bytes that it carries while its node asks partners for padding. A node that could reach none of them reported its heartbeats as its speed (P38).

**Fix.** A measurement during which the node has had no more traffic than heartbeats gives no speed. A node that is cut from its partners alone, while it has a little traffic with others, can still be called slow.
Busy links that are called slow are a matter of [the price of shunning](../price-of-shunning.md).

**Test.** `a_node_that_is_cut_off_from_its_partners_has_no_speed`.

**Cost.** A link of under 30 kbit/s gets no verdict.

**Attempt to break it.** None yet.
