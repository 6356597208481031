# One `rm --graph` took effect twice, and deleted the snapshot that was loaded after it

**State:** mended.

**How it showed.** The link to the leader dropped the packets of `rm --graph g` for 7 s. The client repeated it on a new connection and
exited 0, and `load g` succeeded. Then TCP delivered the first request, which removed the new snapshot (P41, P14). A repeat after a lost reply did
the same. So `cancel` struck a rerun, `cancel --load` another load, `token revoke` and `token issue` a newer token, `quota set` a later limit and `drain` a node
that had rejoined. A late `load` brought a removed snapshot back.

**Cause.** The client repeats every request, but these named only their target, and a name can come to mean something else.

**Fix.** The client sends one random `Idempotency-Key` on every try of a command. The leader commits a *receipt* in the same write as the
effect, and answers every other try from it (`tables/receipts.rs`). A refusal gets one too, since `rm --graph g; load g` is as exposed when there was
no `g`. A load's receipt is written at its end, so a new leader still starts an interrupted load again, but not a cancelled one. An export's is written before
its client is told. A token is now derived from a random salt and the operator's token, so a repeat gets the same one though the catalogue never holds it.

A condition on each request, as `rerun` has, was the other choice. It needs an identity for each kind of target and a read before each write, and
says nothing of a late `load` or `quota set`.

**Test.** `tests/api/repeats.rs` records the real client's requests, and delivers them again after later commands and a restart. All three fail
with the build before. `cluster/tests/commands.rs` in the coordinator holds the bounds, the full store and the cancelled load.

**Cost.** The catalogue is in format 6. A command adds about 200 bytes to its write, and a refusal or the end of an export now costs a write.
Receipts are bounded for each caller and subject, as [the API](../../docs/api.md#riding-through-failures) says; a try that arrives after its receipt has gone
[counted as a new command](late-try-outlives-receipt.md), which has been mended since. A repeat whose snapshot, batch or job somebody has removed meanwhile changes nothing, but fails as `not_found`.

**Attempt to break it.** It found four faults. Each is mended, and has a test in `cluster/tests/commands.rs` that failed before.

- 256 further removals by the same caller pushed the receipt out, and on a full store 32 did. A clean-up script makes those in seconds, and the late try then deleted the new snapshot.
  A removal's receipt now stays for 20 minutes, and a caller's 4,097th removal in that time waits. Loads, exports and administration keep as many recent ones.
- A refusal and the end of an export drew a stamp, where they used to write nothing. After etcd had forgotten writes that [only absent machines had](only-witness-is-away.md), a mere
  `export` or a refused `submit` so forked the catalogue. They now never draw a term's first stamp while a node is unheard.
- Receipts for jobs counted against no quota, so `cancel` let a user take several times the room of their jobs. A caller now keeps 8,192.
- Exports, and the receipts that refusals pushed out, spent the reserve that a full disk keeps for `rm`. They now write nothing there.

Reading found no way to reach another caller's receipt, whose name is a hash that covers the caller, the method and the path. A token follows from its salt only with the operator's token. But a backup that has such a receipt lets its reader test guesses of that token, so it must be a random one, as those that Phantom makes are.
A repeated `token issue` may return a token that has been revoked since, as its first answer would have been, and does not make it valid again.

A second attempt only read those four mends, and found no fault beyond [the one that was then open](late-try-outlives-receipt.md). That had one more case: a refused `rm` that was kept in memory, because a node
was unheard, is not written by the `load` that follows, so a late try that reaches a later term removes the new snapshot. The two tests that changed with the mends were less strict than before. Neither
filled another caller's pool of removals any more, nor held removals to 256, or 32 on a full store. `another_callers_removals_neither_hold_back_a_removal_nor_push_out_its_receipt` and
`few_receipts_of_removals_are_kept_once_they_are_no_longer_recent` now do, and pass.
