# Nodes that restart together did not rejoin a leader that was busy

**State:** mended. **Found by** an independent test of overload.

**How it showed.** A leader with 2% of a core had 300 nodes, and 60 restarted together. After 50 s, 28 had not rejoined (P32). It may be why [197 of 1,000 nodes once stayed out](../unreleased-work.md#faults-that-it-recorded-and-did-not-mend).

| cause | fix | test |
|---|---|---|
| `Server::serve` accepted one connection for each round of a busy thread, and more only when one authenticated | It accepts four for each millisecond that it has waited | `a_busy_thread_answers_a_member_behind_callers_who_have_gone` |
| A caller hangs up after 8 s, and the port still made its handshake | The kernel is asked before each step whether the caller is there | `no_handshake_is_begun_for_a_caller_that_has_gone` |
| Each heartbeat was an event of the leader, under its lock. Those were what kept it busy | Heartbeats wait in a list, which the next event takes in | The simulation runs on it. No test counts the events |
| A node whose greeting waited for the store hung up, and sent it again. Both were then let in | The leader sends it heartbeats meanwhile, and drops a greeting whose node has gone | `no_result_is_called_lost_while_its_holders_wait_for_the_leaders_store` |
| A standby hung up on each node, so one without a leader dialled it twice a second, with a list of all that it stores | A standby keeps the session, and hangs up when it takes over | `nodes_that_wait_for_a_leader_do_not_keep_dialling_the_standbys` |

**Wrong guess.** We first only dropped the greetings of nodes that had gone. A client whose question stood between a node's two greetings was then told that its result was lost, which the simulation found.

**Cost.** One system call for each step of a handshake. The leader learns a node's vitals up to 100 ms later. The wire has two more messages.
A port still serves the oldest first. So one that cannot get through its live callers in a timeout wastes some steps.
