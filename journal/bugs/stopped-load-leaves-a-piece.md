# A stopped attempt at a load seemed to leave a piece on a disk

**State:** mended, in the simulation's check. The cluster was right. **Found by** a fresh seed: `phantom-simulation --segments --replay 2710100` at e7043591.

**How it showed.** The check at the end said that a piece of snapshot 4671058898.1 "was acknowledged, but is durable only on" one machine, and still said so 1,000 simulated seconds later. That number is of an attempt which was stopped, and never committed.

**Cause.** A log of every sweep and deletion shows it. Two nodes took a piece just after the order to delete the attempt's objects. Their next listings, 17 s later, showed it, and both deleted it.
A deletion is not synced, since a file that comes back is garbage again and goes with the next listing. One disk later synced its folder for another reason, and the other stayed idle.
The check looks at each disk as a power loss would leave it, and the simulated disk never syncs by itself. So it saw one copy for ever.

**Wrong guess.** That no sweep runs on an idle cluster. One runs every 20 s.

**Options.** A node could sync its folder after it deletes. That costs a commit of the file system's journal for each checkpoint that is replaced, and protects nothing. So the check was replaced.

**Fix.** It leaves out the files that a disk has deleted. That is also stricter: a needed copy that had been deleted, but not yet durably, used to count as one of the two.

**Test.** `a_piece_that_has_been_deleted_is_neither_a_copy_nor_short_of_one` in `testing/simulation/src/oracle.rs`.

**Also found.** The seed failed in four replays of seven. The catalogue holds hashes of each input file's path, inode and time of change, and a hash's encoding varies in length. So rot, which picks a bit by its position, strikes elsewhere.
Only `--nights` and `--segments` read files. A seed of theirs may have to be replayed a few times.
