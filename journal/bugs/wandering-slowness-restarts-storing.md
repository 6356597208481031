# Slowness that moved between machines kept groups from storing their answers

**State:** mended. **Found by** [the narrow night](../narrow-night.md).

**How it showed.** 111 of 200 jobs were still running after 14 minutes, in groups of one node that needed seconds to compute them. Their passes were rerouted every 5 s (B4, P38).
In another run on one group, nodes were shunned every few seconds for as long as links broke now and then.

**Cause.** A group stores on every node, and new routes make it begin again to store whatever is not committed, and to read its checkpoint and its inputs. [The price of shunning](../price-of-shunning.md) counted only the passes of which a node is a member, so any idle node was free.
And the leader forgot what shunning had thrown away whenever no attempt was running, which is so for a moment after every fault.

**Fix.** A read goes on by its old routes unless it fails. The price includes the time for which a pass has been storing on the node. Nothing is forgotten at once while a job or a load is open.

**Test.** `a_read_ends_although_its_routes_change_during_every_try`, `a_pass_gets_its_answers_stored_although_its_replicas_are_slow_in_turn` and `a_fault_does_not_make_the_leader_forget_what_shunning_has_thrown_away`.

**Cost.** A replica that becomes slow after a pass has stored on it for 20 s is borne for longer.

**Attempt to break it.** None yet.
