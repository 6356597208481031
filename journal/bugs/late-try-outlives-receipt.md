# A try that arrives after its receipt has been pushed out counts as a new command

**State:** open.

**How it showed.** In the attempt to break [the receipts](repeated-rm-deletes-new-snapshot.md). The network holds back a request for some minutes, and its client succeeds with a second try.
Meanwhile the same caller makes 256 submissions and removes the batch. The late request then queues it again. A late `cancel` strikes a rerun after 8 more commands about that job, or 8,192 about
any. A load, an export or an operator's command takes effect again after 4,096 of its kind within 20 minutes. A full store keeps an eighth of those numbers.

A refusal that [only its leader remembers](../../docs/api.md#riding-through-failures) is forgotten with that leader's term, and a restore forgets the receipts that are later than its backup.
So a refused `rm --graph` that arrives late, in a later term, can remove a snapshot that has been loaded under that name since. That was found by reading, and has not been shown.

**Cause.** Receipts are bounded, so that no user can fill the catalogue with them.

**What was tried.** Removals of snapshots, where data would be lost, now wait sooner than push out a receipt that is under 20 minutes old. That rule would cap the rate of submissions and of
`cancel --batch`, whose late tries cost only time, so it was not applied to the others. Refusing every try that is older than the last receipt to go would end the rest, but needs the client to fetch a number from the leader before each command.

**Test.** `a_late_submission_is_known_however_many_its_caller_has_made_since` in `crates/coordinator/src/cluster/tests/commands.rs`, which is expected to fail.

**Cost.** None.
