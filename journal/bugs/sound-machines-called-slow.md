# Machines that were cut from their peers were called slow

**State:** mended. **Found by** two independent checks of the promises.

**Cause.** A link is measured by the bytes that it carries while its node asks partners for padding. A node that could reach none of them reported its heartbeats as its speed (P38).

**Fix.** A measurement in which under 128 KiB have passed gives no speed unless some partner has answered, if only a bare call that goes ahead of the padding. The first mend looked at the node's traffic instead, so one that talked a little with others could still be called slow.
Asking that of every measurement failed in the simulation: on a full link the answer comes too late. So a node that carries more than that with others is still judged by it.
Busy links that are called slow are a matter of [the price of shunning](../price-of-shunning.md).

**Test.** `a_node_that_is_cut_off_from_its_partners_has_no_speed`, and the test after it.

**Cost.** A link on which a bare call takes over 1.2 s gets no verdict.

**Attempt to break it.** None yet.
