# Versions, a catalogue that heals, and backups

All figures are from a shared, busy host.

## Another format was taken for damage

A pack that ended in `PHP2` failed the same check as a rotten one and was deleted, on every node at once. The opposite rule,
refusing to start on any unknown ending, would let one flipped bit stop a node for good: `1` is one bit from `0`, `3`, `5` and `9`.

So the authority is a number that has a checksum: the folder's format, in both slots of the file of values. That file needs
no new space, so a node with a full disk can still be upgraded. A pack's own version is a second line of defence. One pack
that is one bit off is left unused and repaired from its other holder. Any other mismatch refuses the start. Neither is deleted.

A blob carries its own version, because repair moves blobs between packs and clients read them alone. Existing blobs had no
room for one, but all begin with a shortest-form varint or a small tag. `0x80 0x00`, a zero in two bytes, is therefore free as a mark.

## Checkpoints belong to one executable

| option | why not |
|---|---|
| a version for each algorithm | Someone will forget it, and the result is a wrong answer. |
| a hash of the sources | It misses algorithms in other crates, and every edit would rebuild everything. |
| refusing other builds in the handshake | Machines that each compile the same release would not form a cluster. |
| **the linker's build id, after each part** | Chosen. It costs 16 bytes a part, and an upgrade restarts running jobs. |

**A wrong guess.** The node first read the id by itself. The simulation's tallies then differed between two builds that
differed only in names and comments, so a failing seed would not have replayed in another binary. The id is now a setting, which the
simulation fixes, and the tallies of 20 seeds were equal again.

## The embedded store

We took a stopped coordinator's folder from each fixture, flipped one random bit in a byte that was neither 0 nor 255, and started
`phantom coordinator` on it, 200 times each.

| store | size | leads | exits with "All roots are corrupted" |
|---|---|---|---|
| one redb file, at 32c87b2 | 111 kB | 37 | 163 |
| two copies of a journal | 2 × 27 kB | 200 | 0 |

Two redb files would have survived one flip too, but not one in each, and choosing between them means trusting a database's
recovery on damaged bytes. The catalogue already is a log that is read once, so it used none of redb's B-tree. The journal is
about 240 lines on the `Disk` trait that packs use, so its tests cut the power at every step and flip every bit. redb stays only to
read the old format. Damage to the *last* write in both copies cannot be told from a torn write; the nodes' stamps catch that.

It costs a second fsync. The median of 300 `POST /v1/tokens/u` was 3.1 to 8.0 ms in six runs, against 1.2 to 4.0 ms for 32c87b2
beside it. That compares a debug build with a release one. Passes do not wait for these commits. Syncing both copies at
once, on two threads, gave 6.1 to 7.2 ms against 4.0 to 4.3 ms: no gain that this host could show, so we removed it.

## Restoring an old backup

A leader deletes whatever its catalogue does not list, and a backup lists too little. It also does not know which terms came
after it, and stored data is named by its term.

- **Terms.** Adding a constant to the backup's term fails when one backup is restored twice. Asking the nodes fails for those that
  are down. The restore takes seconds since 2026, which rise faster than leaders change. Job ids go on from the same number,
  so a script that holds an old id gets "not found" and never another job's result.
- **Unlisted data** from before the restore is kept and logged until the operator abandons that term. We did not try to list it
  again: a blob does not say which job it answers.
- **A restore writes to the store directly.** Through the API it would need a leader, and it is needed when there is none.

## One checksum

Frames used `crc32fast` for its speed, and everything else `crc32c`. `crc-fast` computes CRC-32C as fast as the former, so stored
checksums did not change. Nanoseconds a call, the best of nine loops over one buffer in a release build:

| bytes | `crc32c` | `crc32fast` | `crc-fast` |
|---|---|---|---|
| 24 | 24 | 10 | 12 |
| 4,096 | 214 | 57 | 59 |
| 1,048,576 | 44,735 | 15,073 | 11,765 |
