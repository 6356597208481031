# Fault tests that changed with voters, racks and the one rule for turns

**Problem.** Four designs withdrew behaviour that fault tests had encoded: [voters](voters.md), [racks](racks.md), [one rule for turns](one-rule-for-turns.md) and
[one store](one-store.md). A test that is changed by the author of the change can hide a fault. So each was checked apart from that work, from the whole diff since 4da87425
and from a list of the tests' names that had gone. The questions were whether the change is forced, and whether the replacement is as strict.

No seed or number of seeds was changed. Seven replacements were weaker than they need be, and one of those hid a fault.

## Weaker than need be

| test | what had been lost | now |
|---|---|---|
| `yielding`: a load that keeps nothing | It used to yield to visitors. Its replacement asserts that they wait for its end, with a load of 500 s | **A fault.** With a load that has no end, another user's job that needs over half of the memory had not started after an hour. A user's load now yields with doubling turns, as an export does, and `a_users_load_that_has_no_end_starves_nobody…` holds it to that |
| `yielding`: a suspended pass beside the operator's load | It was removed, although the wait that it guards against is still ruled out | Restored with the new times. It holds |
| `holdups`: newcomers never stop coming | They came every 3 to 22 s, and then only every 20 to 100 s | A second test has them every 3, 6 and 22 s, and bounds the wait by the deadlines ahead. It holds |
| the 5% in `crowd` and `nights` | It came to count only the checkpoints of passes that the scheduler itself said it was suspending | Until a test's first fault every checkpoint counts. It holds |
| the audit's `replace_snapshot` | Three machines of five went one at a time, and no longer together | Both, in turn. When they go together the load may be left undecided, but not accepted. It holds |
| the simulation's `store_keeps_forgetting` and `store_wanders` | The operator ran `accept-loss` with four voters of five back, which would have hidden a needless wait | The operator is off duty there. It holds |
| the simulation's `keepers_on_bad_disks` | The operator was on duty when a living leader lost exactly half, and acted after 10 s, before the leases had ended | The operator is off duty there. It holds |

## Forced, and as strict as the new promise allows

| tests | why |
|---|---|
| `PROMISED`, from 62 to 64 s | The minute is withdrawn. Work now shows itself to be long in a minute, and the rig adds two seconds. Beside work that is declared endless the manual says 30 s, which no test held it to. One does now |
| lines and streams of users within a minute, and a batch's last user | Withdrawn. Twenty users still get their turns in order and one turn apart, and a user with ten suspended passes costs a visitor one turn |
| `crowd`: a turn for each user ahead | The bound is loose, since it counts a waiting visitor twice. The exact one is held by the tests above |
| two more minutes for work that never saves; slow savers; loads under changing leaders | These are the manual's times, and the 5% win over a turn |
| `backfill`, `narrowing`, `contest`, `dealing` | New times, or a pass that is no longer started thin. The nights that were removed from `waits` have tighter bounds in `nights` |
| `doubt` and `history`: longer waits | Each now asserts a wait where it asserted going on, and then that the wait ends. Two expected failures pass. The tests of two witnesses went with that rule |
| `commands`: no refusal forks a catalogue | It had lost its premise, which is stated again: writes wait |
| `only_witness_is_away`, `cluster_goes_on_without_a_restore`, `every_keeper_hangs` | Stricter: they first check that the leader lists nothing, takes nothing and says why |
| the audit's `lose_power_under_checkpoints` | Three of four voters return after a power cut. The fourth and one old disk could alone have a confirmed write, so the wait is needed. The audit accepts the loss only with under five voters, and its checks of checkpoints are the same |
| `absences`, `copies`, `identity`, `outages`, `LeaderCutFromPartners`, `kill_and_cut` | Only the victims changed. For three to five machines each new pair was worked out from the circle, and is a pair of partners |
| `outages`: a failure that became a wait | The job still fails, after six hours or once the machines are given up |
| the leader that is cut from its input | Stricter: the first load must succeed, and the leader must stay |
| removals in S3, and a link planted in an export root | The same faults, on the calls that are now made |
| doubts that a load warned of | Each is a refusal now, on every attempt |
| the API's fuzzer | Two fields got plausible values, without which no request reached a result. They are still hostile one time in twelve, and the seed, the rounds and the assertions are the same |
| a mount that nothing announced | An expected failure, which is now a stated limit. The message that names blank folders has a test |
| `scripts/stages.py` | It has all twelve audits with their flags, and one more. A sandboxed test that is inconclusive now fails |

## Tests that did not change, and lost their aim

A test that strikes the first two machines no longer strikes partners, and may pass without reaching its case. A search of the project's tests found none.
Three reproductions of older defects did: a cut that strands a last copy, a leader that is cut from two machines, and a load over a snapshot that is down.
Each was run again on a real pair of partners, and held.

The audit's planted bugs all still fit the source. They were not built and run.
