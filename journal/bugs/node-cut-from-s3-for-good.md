# A machine that stayed cut off from S3 failed loads that the others could do

**State:** mended.

**How it showed.** In the check of the promises (P28). One machine of four could reach the cluster but not S3. A load failed as `invalid` after 129 s. On real processes such a machine
also failed exports to S3. One on which a shared folder was missing or gave errors failed loads at once, and one on which it hung held them up for good.

**Cause.** Every node read its share of the input and wrote its share of an export, in every attempt. An error in reading counted as the input's.

**Fix.** A failure to open or read a file is a fault of its own, which names the node (`io/src/tables/access.rs`). After that, or after a minute with no answer, the leader tries
the load again and deals that machine no splits. It still builds and stores its shards, so they lie where they would have. An export gives the machine's files to the other
holder of each shard. Each load and export keeps its own list of such machines (`coordinator/src/work/cut_off.rs`), so no bucket that a user names costs other work a machine.
If most machines are on the list, the store is at fault, and the work fails or waits as before. Once its failed attempts have taken 30 s, a load changes its readers twice at most. `phantom loads` and the leader's log
name the machines. `status` does not, since they are left out of nothing else.

**Test.** `coordinator/src/cluster/tests/cut_off.rs`, `a_node_that_cannot_open_a_file_is_named_and_the_others_can_read_its_share` in `ingest/tests/load/resuming.rs`, and on real
processes `tests/sandboxed/test_node_cut_from_s3_for_good.py`, whose three cases failed before.

**Cost.** `WIRE` is 8. While a machine is cut from S3 or its mount hangs, every load from there takes 90 s longer, and every export to a mount that hangs [a minute](hung-mount-costs-minutes.md).
With all three machines cut off, a load of text files failed after 246 s, in one attempt. A load of so few splits that most machines read none may take
three minutes longer to fail when S3 is down. A file that has gone, or credentials that S3 refuses on every node, take up to 30 s and two attempts longer to fail a load, and 30 s longer to
fail an export. A machine that lacks the shared folder by mistake is no longer shown by a failure.

**Attempt to break it.** It found no wrong snapshot or export. On real processes, reads were made to fail at random points on one or two machines in over 600 loads, some with a node killed
or the leader restarted as well. They had both kinds of id, Parquet and CSV, properties, and machines of two nodes, and each one's counts and exported rows were those of an undisturbed load.
Copies that differed among the readers were refused whichever machine was left out. So were files that were deleted, truncated or replaced between attempts. One reader in place of two
stayed within 96 MiB. A writer that woke after its export had ended changed nothing that readers see. It did find these, each now mended with a test in `cut_off.rs` or `node/src/load.rs`:

- After a mount had hung on all machines and come back on all but one, loads waited for good. Machines are now listed only when they are left out, and a node repeats every minute that its
  mount hangs. It first calls a mount silent even if that hung long ago, so that the first node to report is not taken for the only one.
- The 30 s pause after a hang began again whenever another load hung there. With a new load every 20 s, none ever started. A load with other readers now waits for its own pause only.
- Three machines of seven that failed at once still failed a load or an export. Attempts that find another machine are not counted for the first 30 s.
- A machine that had recovered stayed on the list. So a load on two machines failed if one hung for a minute and the other lacked the folder, where it used to wait. If the list would hold most
  machines, the earlier ones are now tried again, in exports too.

**What is left.** [The leader](leader-cut-from-input.md) must reach the store itself, or give way to a standby that does. Machines that take long to fail, one after another, failed a load or an export if there were three.
Such attempts no longer count if the store has served the others: for a load in the same attempt, and for an export if most machines have staged a file and this one has not. See `machines_that_slowly_lose_the_input_in_turn_are_all_left_out_while_the_others_read_it`
and `machines_that_are_slow_to_find_the_destination_gone_are_all_left_out_if_it_has_served_most`.
