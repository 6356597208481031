# A restore brought revoked tokens back

**State:** mended.

**How it showed.** `docs/backup.md` said so, and a test confirmed it.

**Cause.** Tokens are records like any other, and nothing outside the catalogue knew of a revocation.

**Fix.** The root has the position of the last revocation, and the nodes keep it beside their stamp before the operator is
answered. A restore over a readable store that has a later revocation takes that store's tokens. If the store is lost, the
first node that knows of a later revocation has all users' tokens revoked, since nobody can tell which it was. No user's
token is accepted before the nodes have been heard.

**Test.** `tests/cluster/backups.rs`, `a_restore_brings_no_revoked_token_back`, in which the revoked token worked without the
fix.

**Cost.** After the loss of the store, tokens may have to be issued again. Issuing a token or setting a quota waits for a new
leader's nodes. There is a new field in the root, in a node's values and in two messages. A revocation by an earlier build
left no trace.

**Attempt to break it.** A restored coordinator whose nodes were all down accepted a revoked token once it had waited 8 s
for them, and `/readyz` hung for as long. Users are now told to try again until a node has joined, and `/readyz` never
waits. See `a_restored_catalogue_takes_no_token_until_it_has_heard_a_node` in the same file; the same steps by hand showed
both faults before. If the only nodes that have joined have old or empty disks, the token still works until another joins.
No token was revoked by mistake when a node came back with an old disk during a failover, or by two restores over a readable
etcd.
