# A try that arrived after its receipt had gone counted as a new command

**State:** mended.

**How it showed.** In the attempt to break [the receipts](repeated-rm-deletes-new-snapshot.md). The network holds back a request for some minutes, and its client succeeds with a second try.
Meanwhile the same caller makes 256 submissions and removes the batch. The late request then queued it again. A late `cancel` struck a rerun after 8 more commands about that job, or 8,192 about
any. A load, an export or an operator's command took effect again after 4,096 of its kind within 20 minutes. A full store keeps an eighth of those numbers.

A refusal that [only its leader remembers](../../docs/api.md#riding-through-failures) is forgotten with that leader's term, and a restore forgets the receipts that are later than its backup.
So a refused `rm --graph` that arrived in a later term removed a snapshot that had been loaded under that name since. The tests below showed both ways.

Three more cases showed while this was mended. An export got its receipt only from its client's last poll, so if that client was gone, a late poll wrote the tables again.
The server's own refusals left none: a late `rm` of a job that did not exist yet removed the job that got its id,
and a load or an export that was refused for its path went ahead once that had changed. And `submit --await-load` took the answer that its batch had been accepted and removed for a missing snapshot, and submitted it again.

**Cause.** Receipts are bounded, so that no user can fill the catalogue with them, and a try without one was taken for new.

**Fix.** A try without a receipt is taken only if its leader can prove that the command never had one (`check_is_new` in `tables/receipts.rs`).
For that the leader's `/readyz` tells a *moment*: a name of its term, and the cluster's uptime by its own monotonic clock. Each try quotes two.

- **When it was sent.** Only that term takes it. So nothing that an earlier leader or a restored catalogue has forgotten matters to a try whose client has moved on. A client that still waits sends another.
- **Since when its command is in doubt,** which is its first unanswered try, or its last answered poll. If a receipt of that time or later may have gone, the answer is that the outcome is no longer known.
  A fresh moment alone would let a waiting client run its command twice.

A leader remembers the keys that it has dropped, 16,384 for each caller, so parallel commands cast no doubt on one another. For its successors it leaves a *trace* whenever it pushes out a receipt under
20 minutes old: that receipt's time, in one record for each caller and kind of subject. A command that was in doubt for longer than that is not taken by a later leader.
A load or an export is looked up before its client is told to wait for a mount, since that answer ends the doubt.

An export now gets its receipt when it succeeds, and a refusal of a path gets one too. A command that finds no job counts as one whose receipt has gone. `--await-load` tells the two answers apart.

Without traces, a new leader could only infer from a pool's size that something may have gone. A full store keeps 32 submissions, so a burst of that many would have failed at a change of leader.
Making every command wait sooner than push out a recent receipt, as removals do, would cap the rate of submissions and of `cancel --batch`.

**Test.** `crates/coordinator/src/cluster/tests/late_tries.rs`. Seven of its tests fail without the check, and the other two hold the traces' bound and that other commands cause no failure. It replaces the expected failure, which asked that
the receipt be kept, with a test of the same name which asks that the batch is not queued again. The last six in `tests/api/repeats.rs` deliver the real client's requests late, and all fail with the build before.
`each_try_says_when_it_was_sent_and_since_when_its_command_is_in_doubt` holds the client's part.

**Cost.** One `GET /readyz` before each try of a command, unless the client has just made one to find the leader. Up to about 1 MB of the leader's memory for each caller, and about 200 more bytes in a write that pushes out a recent receipt.
A trace is stored as a receipt, so the catalogue's format is the same. The API has two new headers, which are optional: a plain HTTP caller or an older client that does not send them is as exposed as before.

A command whose try was lost can now fail as a `conflict` though it never took effect. That takes a change of leader, and before it either 20 minutes of doubt, as for a client that was suspended,
or so many later commands of the same caller and kind that one of them was pushed out: 257 submissions, or 9 commands about one job. Within one term it takes more than 16,384.

**Attempt to break it.** No try was found to take effect twice, and no ordinary command to fail. For 100 s, 24 clients with one token submitted, loaded, removed, exported and cancelled while the coordinator was killed 16 times.
No command failed, and each of 20,300 batches was queued once. The client and the coordinator each worked with the other's build of 5903285b, and on its catalogue. That build opened a catalogue with traces,
set nothing aside and took commands, and this one opened it again. To it a trace is a receipt that nobody asks for, so `CATALOGUE` stays. Uptimes of 20 minutes and more were tried only on the state machine.

The test that replaced the expected failure asks more: that the batch is not queued again after any number of commands, or by the next leader. It holds only for tries that quote the clock. The counts of receipts that now leave traces out
keep their figures, and the traces have an exact count of their own. Reading found three faults, each of whose tests failed before its mend:

- `/readyz` had come to wait for the leader's state, so one long event could hide a leader from its clients. It now reads what the last event left (`a_leader_says_whether_its_catalogue_is_lost_while_an_event_holds_its_state`).
- A proxy was free to keep the answer of `/readyz`, which needs no token. The next leader would have refused every try with that moment. It is now marked `no-store` (`no_proxy_may_keep_a_moment_since_later_leaders_refuse_it`).
- `drain --wait` asks for its receipt at the end. If that had been pushed out, it said to see whether the drain took effect, which a node's absence seems to show. It now says to keep the disk (`a_drain_whose_receipt_has_gone_says_to_keep_the_disk`).

The keys that a leader remembers are bounded for each caller and not for all together, and are kept until its term ends. Only the operator can add callers.
