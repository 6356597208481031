# A node on a blank or old folder was called drained while its own disk had the only copies

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Two partners lost power during their drains, and started before their disks were mounted. Both `drain --wait` said that they could be switched off, with a snapshot and a result on no other disk.
The real disks were then turned away as drained, with the advice to empty them (P22, P140).

**Cause.** A node that was up left as soon as its listing was empty. That holds of a blank folder, of a wrong `--dir`, and of an old image that lacks the latest results. It also let a blank node go while its partner had the one copy that was left.

**Fix.** A listing counts only if the folder is the node's latest (`membership/folders.rs`). When a node goes down, its record takes the stamp that its folder then has. A folder with an earlier stamp, or none, is a *stand-in*.
If no leader saw the node go down, its folder must have the stamp of the last job or load that ended before it was missed. The record says so until everything has two copies, through restarts, changes of leader and `give-up`.

Such a node, like one that is down or cannot read its disk, is drained only when everything is durable without it. If something has no copy, and 90 s have brought no other folder, it leaves as given up.
`drain --wait` then fails and says to keep the disk, and the drain goes on when that disk is started. A disk that fails reads no longer leaves after 90 s while something has one copy, either.

| option | outcome |
|---|---|
| Ask whether the node last joined blank | That is forgotten at its next restart, and says nothing of an old image |
| Use the mark by which a blank node is not yet ready | It ends once what is missing counts as lost, which is when the real disk matters most |
| Trust no listing, and drain only while everything is durable | The simplest. But one lost result would fail the drain of every sound machine until it was removed |
| Give each folder an id | An image has the same one |
| **Tell a folder's age by its stamp** | Chosen |

A silent node that work still waits for shows as `down`, but was accepted for a drain like one that is up. It is now refused while something lacks a copy (P136).

**Images from before a repair.** Repair drew no stamp, so an image from after the last job passed for a folder that had since been given copies. An independent test lost a snapshot that way, with an image from before another node's drain.
The end of a repair now draws a stamp, at most once a second, and counts as an end like a job's (`a_folder_from_before_a_repair_is_old`). To demand that stamp of a node which stops before it has it was rejected: its own folder would seem old, and stop a start in turn.
So an image still passes if its node goes down within a second of the first repair after it.

**Test.** `crates/coordinator/src/cluster/tests/folders.rs`, and `no_node_is_called_drained_while_its_own_disk_is_needed` in the simulation, which looks at the disks whenever `status` lists a node as drained.

**Cost.** Two fields in a node's record, and a small write when a node goes down. The drain of a node whose disk was replaced fails while anything that was lost then is still listed. [After a restore](replaced-node-undrainable-after-restore.md) it may be refused.
A node that loses power with its leader, within milliseconds of a job's end, may lack that stamp. It is then taken for a stand-in, and is ready only once the others are up.

**Attempt to break it.** An independent test found two holes, both where no leader had seen the node go down. The first attempt compared with the id of the last committed run, which is drawn when that begins, so a folder from the middle of a pass passed.
And a node that had died with its leader was held to the commits of the next, so its own disk seemed old and stopped a start in turn. The root now has the stamp of the last end, and a leader that ends work without a node first writes the one before into its record.
