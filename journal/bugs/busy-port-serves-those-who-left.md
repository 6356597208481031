# Nodes that restart together rejoin a very busy leader only slowly

**State:** open, with the causes below mended. **Found by** an independent test of overload.

**How it showed.** A leader with 2% of a core had 300 nodes, and 60 restarted together. After 50 s, 28 had not rejoined (P32). It may be why [197 of 1,000 nodes once stayed out](../unreleased-work.md#faults-that-it-recorded-and-did-not-mend).

| cause | fix | test |
|---|---|---|
| `Server::serve` accepted one connection for each round of a busy thread, and more only when one authenticated | It accepts four for each millisecond that it has waited | `a_busy_thread_answers_a_member_behind_callers_who_have_gone` |
| A caller hangs up after 8 s, and the port still made its handshake | The kernel is asked before each step whether the caller is there | `no_handshake_is_begun_for_a_caller_that_has_gone` |
| Each heartbeat was an event of the leader, under its lock. Those were what kept it busy | Heartbeats wait in a list, which the next event takes in | The simulation runs on it. No test counts the events |
| A step of a handshake stood in line for three rounds of the thread | Steps that a late thread owes are taken at once | None |
| The leader ticked every 100 ms whatever that cost, and dialled every voter that seemed silent twice a second | It rests eight times as long as a tick took, and looks at 32 running voters a second | None |
| A node whose greeting waited for the store hung up, and sent it again. Both were then let in | The leader sends it heartbeats meanwhile, and drops a greeting whose node has gone | `no_result_is_called_lost_while_its_holders_wait_for_the_leaders_store` |
| A standby hung up on each node, so one without a leader dialled it twice a second, with a list of all that it stores | A standby keeps the session, and hangs up when it takes over | `nodes_that_wait_for_a_leader_do_not_keep_dialling_the_standbys` |

**What is left.** With a debug build on a host that had six times as much work as cores, 41 and 50 of the 60 had still not rejoined after 50 s. Before the ticks and steps were mended it was 58.
The accept queue no longer grows, but handshakes still outlast their callers' 8 s. Before that last mend, ticks took about half of the leader's time, and the sessions' thread the rest. A release build has not been tried.
The fix to try is to serve the port on a thread that never takes the leader's lock, or to have a dial that has reached the port outlast its caller's timeout. No test in CI shows what is left.

**Wrong guess.** We first only dropped the greetings of nodes that had gone. A client whose question stood between a node's two greetings was then told that its result was lost, which the simulation found.

**Cost.** One system call for each step of a handshake. The leader learns a node's vitals up to 100 ms later. The wire has two more messages.
A port still serves the oldest first. So one that cannot get through its live callers in a timeout wastes some steps.
