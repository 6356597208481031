# A leader called results lost whose holders it kept waiting itself

**State:** mended.

**How it showed.** In the audit's `lose_power_under_groups` on 2c3c7b0a, one listing said "both copies of a part of its output are lost or down" of 241
done jobs, and one `submit` gave up its download. Six of the seven nodes had been running again for almost 6 s.

| seconds | in the record |
|---|---|
| 0 | All machines lose power but the leader's, whose node is down already. Two of etcd's three members go with them |
| 7.3 | Six nodes are back, and call the leader. It lets no node in before its store has confirmed a write, so they wait |
| 12.2 | The leader has now missed its nodes for long enough to speak of a loss |
| 12.9 | Clients ask. Their answers are worked out at once, and then wait for the store too |
| 13.1 | etcd is back. The nodes are let in, and 3 ms after the last of them the old answers go out |

**Cause.** Greetings and answers both wait for the store, but a greeting takes effect after that wait and an answer is read before it. So a request overtook nodes that had called
seconds earlier.

**A wrong guess.** The log shows each node join, fail and join again within 8 ms, so it seemed that the leader had answered between a node's joining and its inventory. There is no such
time, since the inventory is in the greeting. The first joins are calls that the nodes had given up after a failure timeout, and they do no harm: a node that has only just failed
is still named as a holder. The clue was that the refused downloads had taken 0.2 s, and so had begun before any join.

**Fix.** A request is read only once every node that called before it has been let in or turned away (`Leadership::greetings`). That holds for all that a client can be told of nodes:
`lost`, `stored_on`, `status`, and what `give-up` would lose. It waits for no later caller, so a node that is turned away again and again starves nobody.
The new test then showed the same mistake in one more place. The leader offered the lead for want of the nodes that were waiting, which held them up for 9 s more. It makes no such offer now while a greeting waits.

| other ways | why not |
|---|---|
| Call nothing lost while a greeting waits | `stored_on` would still be empty, and each call of a stray node would hide a true loss for a moment |
| Have the store confirm a write before each read, as well as after | Every request would take two round trips to etcd |

**Test.** The simulation's `no_result_is_called_lost_while_its_holders_wait_for_the_leaders_store`. Without the fix it failed with the audit's message.

**Cost.** A request that arrives while a node is joining waits for one more write of the store.

**Found by** the audit, in CI. **Since the fix** the reproduction holds, and the audit's `groups-and-power` passed 20 times of 20.

**Attempt to break it.** An independent test of the operator's tools tried power cuts at random times under downloads, and found nothing.
